package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the highest AUTO_INCREMENT value that any row of a table has, or 0. */
final class MaxIdScan {
  private final ShardSession session;
  private final Callback<Long> callback;
  private long maximum;

  private MaxIdScan(ShardSession session, Callback<Long> callback) {
    this.session = session;
    this.callback = Sessions.closeBefore(session, callback);
  }

  /** Reads replicas at or above {@code minPosition}. */
  static void start(
      Cluster cluster, CatalogTable table, long minPosition, Callback<Long> callback) {
    ByteWriter writer = new ByteWriter();
    table.writeTo(writer);
    byte[] arguments = writer.toByteArray();
    new MaxIdScan(
            cluster.openCut(new CutOptions(minPosition, Cluster.MAX_STALENESS_NANOS)), callback)
        .fetchPages(
            IntStream.range(0, cluster.getShardCount())
                .mapToObj(shard -> CatalogPrograms.Kind.SCAN_MAX_ID.createRequest(shard, arguments))
                .toList());
  }

  private void fetchPages(List<ShardRequest> requests) {
    if (requests.isEmpty()) {
      callback.onSuccess(maximum);
    } else {
      session.execute(
          requests, Callback.of(pages -> addPages(requests, pages), callback::onFailure));
    }
  }

  private void addPages(List<ShardRequest> requests, List<Page> pages) {
    List<ShardRequest> nextRequests = new ArrayList<>();
    for (int index = 0; index < pages.size(); index++) {
      Page page = pages.get(index);
      maximum = Math.max(maximum, new ByteReader(page.output()).readLong());
      if (page.continuation() != null) {
        nextRequests.add(requests.get(index).withContinuation(page.continuation()));
      }
    }
    fetchPages(nextRequests);
  }

  /** The shard program. It reads one row if an index starts with the column, and else all. */
  static byte @Nullable [] scanPage(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    CatalogTable catalogTable = CatalogTable.readFrom(new ByteReader(arguments));
    catalogTable.getGuard().require(view);
    TableDefinition table = catalogTable.definition();
    int column = table.findAutoIncrementColumn();
    IndexDefinition index =
        table.indexes().stream()
            .filter(candidate -> candidate.readable() && candidate.columns().getFirst() == column)
            .findFirst()
            .orElse(table.getPrimaryKey());
    boolean isSorted = index.columns().getFirst() == column;
    KeyRange range = KeyRange.ofPrefix(Keys.getIndexPrefix(table.id(), index.id()));
    StoredRow row = new StoredRow(table);
    long maximum = 0;
    byte[] nextEnd = null;
    try (Cursor cursor =
        view.scan(continuation == null ? range : new KeyRange(range.start(), continuation), true)) {
      cursor.stopAtTombstones();
      for (int cost = 0; nextEnd == null && cursor.advance(); ) {
        if (cursor.isTombstone()) {
          cost += Cursor.TOMBSTONE_COST;
        } else {
          byte[] rowBytes =
              index.isPrimary() ? cursor.getValue() : requireNonNull(view.get(cursor.getValue()));
          cost += 1 + rowBytes.length / Cursor.VALUE_BYTES_PER_COST;
          row.reset(rowBytes);
          // A value above 2^63 - 1 is not a Long, and is never generated.
          if (row.getValue(column) instanceof Long id) {
            maximum = Math.max(maximum, id);
            if (isSorted) {
              break;
            }
          }
        }
        nextEnd = cost >= ShardProgram.MAX_KEYS_PER_PAGE ? cursor.getKey() : null;
      }
    }
    output.writeLong(maximum);
    return nextEnd;
  }
}
