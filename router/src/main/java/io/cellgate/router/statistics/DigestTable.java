package io.cellgate.router.statistics;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The totals of the digests that one event loop has run most recently. Not thread-safe. */
public final class DigestTable {
  static final int MAX_DIGESTS = 1000;

  /** The totals of one digest. */
  public record Row(Digest digest, long count, long errorCount, long totalNanos, long maxNanos) {
    private Row addRow(Row other) {
      return new Row(
          digest,
          count + other.count,
          errorCount + other.errorCount,
          totalNanos + other.totalNanos,
          Math.max(maxNanos, other.maxNanos));
    }
  }

  private static final class Totals {
    long count;
    long errorCount;
    long totalNanos;
    long maxNanos;
  }

  /** In access order. */
  private final SequencedMap<Digest, Totals> totalsByDigest = new LinkedHashMap<>(16, 0.75f, true);

  public void recordStatement(Digest digest, long nanos, boolean hasFailed) {
    Totals totals = totalsByDigest.get(digest);
    if (totals == null) {
      totals = new Totals();
      totalsByDigest.put(digest, totals);
      if (totalsByDigest.size() > MAX_DIGESTS) {
        totalsByDigest.pollFirstEntry();
      }
    }
    totals.count++;
    totals.errorCount += hasFailed ? 1 : 0;
    totals.totalNanos += nanos;
    totals.maxNanos = Math.max(totals.maxNanos, nanos);
  }

  public List<Row> listRows() {
    List<Row> rows = new ArrayList<>();
    totalsByDigest.forEach((digest, totals) ->
        rows.add(
            new Row(digest, totals.count, totals.errorCount, totals.totalNanos, totals.maxNanos)));
    return rows;
  }

  /** Sums the rows of several tables by digest, and puts the highest total time first. */
  public static List<Row> mergeRows(List<Row> rows) {
    return rows.stream().collect(toMap(Row::digest, row -> row, Row::addRow)).values().stream()
        .sorted(Comparator.comparingLong(Row::totalNanos).reversed())
        .toList();
  }
}
