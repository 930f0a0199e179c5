package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.sql.schema.GlobalEntry;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** An estimate for one copy of a table. Bytes are those of its keys and values, uncompressed. */
public record TableSize(long rowCount, long rowBytes, long indexBytes) {
  private static final int MIN_SAMPLES_PER_RANGE = 64;

  /** With many tables, each gets fewer samples. */
  private static final int MAX_SAMPLE_COUNT = 4096;

  private record TableRange(long tableId, byte[] prefix, boolean hasRows) {}

  private record Sample(TableRange range, ShardRequest request) {}

  /** Sums the samples of one statement. */
  private record Estimation(
      ShardSession session,
      Map<Long, TableSize> sumsByTableId,
      Runnable onCompletion,
      Runnable onFailure) {
    void fetchPages(List<Sample> samples) {
      if (samples.isEmpty()) {
        onCompletion.run();
        return;
      }
      Consumer<List<Page>> addPages =
          pages -> {
            List<Sample> unfinished = new ArrayList<>();
            for (int index = 0; index < pages.size(); index++) {
              Sample sample = samples.get(index);
              byte[] continuation = pages.get(index).continuation();
              if (continuation == null) {
                addSample(sample.range, new ByteReader(pages.get(index).output()));
              } else {
                unfinished.add(
                    new Sample(sample.range, sample.request.withContinuation(continuation)));
              }
            }
            fetchPages(unfinished);
          };
      session.execute(
          samples.stream().map(Sample::request).toList(),
          Callback.of(addPages, _ -> onFailure.run()));
    }

    private void addSample(TableRange range, ByteReader output) {
      long entryCount = output.readVarLong();
      long byteCount = output.readVarLong();
      sumsByTableId.merge(
          range.tableId,
          range.hasRows ? new TableSize(entryCount, byteCount, 0) : new TableSize(0, 0, byteCount),
          (sum, size) ->
              new TableSize(
                  sum.rowCount + size.rowCount,
                  sum.rowBytes + size.rowBytes,
                  sum.indexBytes + size.indexBytes));
    }
  }

  /**
   * Samples {@code tables} on replicas, and returns {@code catalog} with their sizes. If that
   * fails, or needs a later cluster version, it returns {@code catalog} itself.
   */
  public static void estimateSizes(
      Cluster cluster,
      EventLoop loop,
      Catalog catalog,
      List<TableDefinition> tables,
      long minPosition,
      Consumer<Catalog> onCatalog) {
    List<TableRange> ranges = listRanges(tables);
    int maxPerRange = Math.max(1, MAX_SAMPLE_COUNT / Math.max(1, ranges.size()));
    List<Integer> shards = CatalogCache.chooseShards(cluster, loop, false, maxPerRange);
    if (ranges.isEmpty()
        || shards.isEmpty()
        || !ClusterVersion.PROCESS.isActive(ClusterVersion.VERSION_9)) {
      onCatalog.accept(catalog);
      return;
    }
    int samplesPerRange =
        shards.size() * Math.max(1, Math.min(MIN_SAMPLES_PER_RANGE, maxPerRange) / shards.size());
    List<Sample> samples = new ArrayList<>();
    for (TableRange range : ranges) {
      for (int index = 0; index < samplesPerRange; index++) {
        byte[] arguments = RangeSample.encodeArguments(KeyRange.ofPrefix(range.prefix), 1, index);
        samples.add(
            new Sample(
                range,
                CatalogPrograms.Kind.SAMPLE_RANGE.createRequest(
                    shards.get(index % shards.size()), arguments)));
      }
    }
    ShardSession session =
        cluster.openCut(
            new CutOptions(
                Math.max(minPosition, catalog.getPosition()), Cluster.MAX_STALENESS_NANOS));
    Map<Long, TableSize> sizes = new HashMap<>();
    double factor = (double) cluster.getShardCount() / samplesPerRange;
    Runnable onCompletion =
        () -> {
          session.close();
          sizes.replaceAll((_, sum) -> sum.multiply(factor));
          onCatalog.accept(catalog.withSizes(sizes));
        };
    Runnable onFailure =
        () -> {
          session.close();
          onCatalog.accept(catalog);
        };
    new Estimation(session, sizes, onCompletion, onFailure).fetchPages(samples);
  }

  private static List<TableRange> listRanges(List<TableDefinition> tables) {
    List<TableRange> ranges = new ArrayList<>();
    for (TableDefinition table : tables) {
      for (IndexDefinition index : table.indexes()) {
        ranges.add(
            new TableRange(
                table.id(), Keys.getIndexPrefix(table.id(), index.id()), index.isPrimary()));
        if (index.isGlobal(table)) {
          ranges.add(new TableRange(table.id(), GlobalEntry.getPrefix(table, index), false));
        }
      }
    }
    return ranges;
  }

  private TableSize multiply(double factor) {
    return new TableSize(
        Math.round(rowCount * factor),
        Math.round(rowBytes * factor),
        Math.round(indexBytes * factor));
  }
}
