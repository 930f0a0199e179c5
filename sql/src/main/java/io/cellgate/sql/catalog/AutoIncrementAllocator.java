package io.cellgate.sql.catalog;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.sql.schema.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hands out AUTO_INCREMENT values from ranges that this router reserves in each table's {@link
 * IdCounter}. Values are unique across routers and ascending within one. Thread-safe.
 */
public final class AutoIncrementAllocator {
  private final CatalogCache catalogs;
  private final Map<Long, IdSequence> sequences = new ConcurrentHashMap<>();

  public AutoIncrementAllocator(CatalogCache catalogs) {
    this.catalogs = catalogs;
  }

  /** Starts one statement's use of a table that has an AUTO_INCREMENT column. */
  public StatementIds beginStatement(Cluster cluster, EventLoop loop, TableDefinition definition) {
    CatalogTable table = catalogs.getCatalog().findTableById(definition.id());
    if (table == null || table.definition().findAutoIncrementColumn() < 0) {
      throw ClusterError.SCHEMA_CHANGED.toException(
          "Table '" + definition.name() + "' was dropped, truncated or altered");
    }
    if (!sequences.containsKey(definition.id())) {
      sequences.keySet().removeIf(tableId -> catalogs.getCatalog().findTableById(tableId) == null);
    }
    IdSequence sequence = sequences.computeIfAbsent(definition.id(), _ -> new IdSequence(catalogs));
    return new StatementIds(cluster, loop, table, sequence);
  }

  /** Makes every table check its counter before its next value, as a forced recovery requires. */
  public void invalidateRanges() {
    sequences.values().forEach(sequence -> sequence.invalidate(0));
  }

  /**
   * Completes an {@code ALTER TABLE ... AUTO_INCREMENT} of the current {@code table}, so that rows
   * which are deleted later still count. If this fails, the table's next insert completes it.
   */
  public void completeReset(
      Cluster cluster, EventLoop loop, TableDefinition table, Callback<Long> callback) {
    beginStatement(cluster, loop, table).claim(List.of(), callback);
  }

  /**
   * Returns {@code catalog} with an AUTO_INCREMENT option for each of {@code shownTables} that is
   * above all values used at a cut at or above {@code minPosition}. It is the next value if this
   * router has the highest range.
   *
   * @param snapshot if not null, the open session from which {@code catalog} was read. A newer cut
   *     could lack the counters of its tables.
   */
  public void readNextIds(
      Cluster cluster,
      Catalog catalog,
      List<TableDefinition> shownTables,
      long minPosition,
      @Nullable ShardSession snapshot,
      Callback<Catalog> callback) {
    List<TableDefinition> tables =
        shownTables.stream().filter(table -> table.findAutoIncrementColumn() >= 0).toList();
    if (tables.isEmpty()) {
      callback.onSuccess(catalog);
      return;
    }
    long position = Math.max(minPosition, catalog.getPosition());
    ShardSession session =
        snapshot == null
            ? cluster.openCut(new CutOptions(position, Cluster.MAX_STALENESS_NANOS))
            : snapshot;
    Consumer<List<Page>> respond =
        pages -> {
          Map<Long, Long> nextIds = new HashMap<>();
          for (int index = 0; index < tables.size(); index++) {
            TableDefinition table = tables.get(index);
            IdCounter counter = IdCounter.decode(pages.get(index).output());
            IdSequence sequence = sequences.get(table.id());
            long used =
                sequence == null ? counter.highestReserved() : sequence.getHighestUsed(counter);
            nextIds.put(
                table.id(),
                Math.max(IdCounter.getSuccessor(used), catalog.getAutoIncrementStart(table)));
          }
          callback.onSuccess(catalog.withAutoIncrementStarts(nextIds));
        };
    Callback<List<Page>> onPages = Callback.of(respond, callback::onFailure);
    session.execute(
        tables.stream()
            .map(table -> IdCounter.createReadRequest(table.id(), cluster.getShardCount()))
            .toList(),
        snapshot == null ? Sessions.closeBefore(session, onPages) : onPages);
  }
}
