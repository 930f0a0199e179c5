package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs a catalog program over a table on all shards, page by page. */
final class TableScans {
  private TableScans() {}

  /** Reads replicas at or above {@code minPosition}. The program's argument is {@code table}. */
  static Cancellable scanAllShards(
      Cluster cluster,
      CatalogPrograms.Kind program,
      CatalogTable table,
      long minPosition,
      Consumer<ByteReader> onPage,
      Callback<Boolean> callback) {
    ByteWriter writer = new ByteWriter();
    table.writeTo(writer);
    byte[] arguments = writer.toByteArray();
    ShardSession session =
        cluster.openCut(new CutOptions(minPosition, Cluster.MAX_STALENESS_NANOS));
    fetchPages(
        session,
        IntStream.range(0, cluster.getShardCount())
            .mapToObj(shard -> program.createRequest(shard, arguments))
            .toList(),
        onPage,
        Sessions.closeBefore(session, callback));
    return session::close;
  }

  private static void fetchPages(
      ShardSession session,
      List<ShardRequest> requests,
      Consumer<ByteReader> onPage,
      Callback<Boolean> callback) {
    if (requests.isEmpty()) {
      callback.onSuccess(true);
      return;
    }
    Consumer<List<Page>> addPages =
        pages -> {
          List<ShardRequest> nextRequests = new ArrayList<>();
          for (int index = 0; index < pages.size(); index++) {
            Page page = pages.get(index);
            onPage.accept(new ByteReader(page.output()));
            if (page.continuation() != null) {
              nextRequests.add(requests.get(index).withContinuation(page.continuation()));
            }
          }
          fetchPages(session, nextRequests, onPage, callback);
        };
    session.execute(requests, Callback.of(addPages, callback::onFailure));
  }
}
