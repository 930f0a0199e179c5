package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes one page of a {@link Projection}, less the rows that the router would discard. */
final class ProjectionPage implements PageWriter {
  private final Projection projection;
  private final ScanArguments arguments;
  private final PageBudget budget;
  private final ByteWriter output;
  private final ByteWriter scratch = new ByteWriter(256);
  private final Set<ByteBuffer> distinctKeys = new HashSet<>();

  /** Null unless the router sorts and has a limit, so that a page needs only its first rows. */
  private final @Nullable RowSorter topRows;

  /** The rows that this and earlier pages wrote. */
  private long rowCount;

  /** An earlier page wrote {@code rowLimit} rows at or below this key. */
  private byte @Nullable [] cutoffKey;

  private byte @Nullable [] scanSortKey;

  ProjectionPage(
      Projection projection, ScanArguments arguments, PageBudget budget, ByteWriter output) {
    this.projection = projection;
    this.arguments = arguments;
    this.budget = budget;
    this.output = output;
    boolean isTopN = !projection.sorted() && arguments.rowLimit() < Long.MAX_VALUE;
    topRows = isTopN ? new RowSorter(arguments.rowLimit()) : null;
  }

  @Override
  public void restoreState(ByteReader continuation) {
    rowCount = continuation.readVarLong();
    cutoffKey = continuation.readNullableBytes();
  }

  @Override
  public void saveState(ByteWriter continuation) {
    // A later page can repeat a distinct row, so such rows do not count towards its limit.
    continuation.writeVarLong(projection.distinct() ? 0 : rowCount).writeNullableBytes(cutoffKey);
  }

  @Override
  public void setSortKey(byte[] sortKey) {
    scanSortKey = sortKey;
  }

  @Override
  public boolean addRow(JoinedRow row) {
    byte[] sortKey =
        scanSortKey != null
            ? scanSortKey
            : projection.encodeSortKey(row, arguments.parameters(), scratch);
    if (cutoffKey != null && Arrays.compareUnsigned(sortKey, cutoffKey) >= 0) {
      return true;
    }
    EncodedRow encoded = projection.encodeRow(sortKey, row, arguments.parameters(), scratch);
    if (projection.distinct() && !distinctKeys.add(ByteBuffer.wrap(encoded.distinctKey()))) {
      return true;
    }
    budget.chargeOutput(encoded.length() + sortKey.length + encoded.distinctKey().length);
    if (topRows == null) {
      encoded.writeTo(output);
      if (++rowCount == arguments.firstPageRowCount()) {
        budget.endPage();
      }
      return rowCount < arguments.rowLimit();
    }
    topRows.addRow(encoded);
    byte[] pageCutoffKey = topRows.getCutoffKey();
    cutoffKey = pageCutoffKey == null ? cutoffKey : pageCutoffKey;
    return true;
  }

  @Override
  public void finishPage() {
    if (topRows != null) {
      topRows.drainTo(row -> row.writeTo(output));
    }
  }
}
