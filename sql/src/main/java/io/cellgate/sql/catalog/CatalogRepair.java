package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One transaction that gives every shard the newest catalog that any shard has. Catalogs differ
 * only after a forced recovery has lost the end of a shard's log. DDL commits only on equal
 * catalogs, so the older ones are all predecessors of the newest. The result has a new generation,
 * which also replaces a catalog that only the routers' caches still have. A shard that lost any
 * writes can also lack rows or global entries whose counterparts other shards have, so every global
 * index is built again.
 */
final class CatalogRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogRepair.class);

  /**
   * @param jobs build the indexes that lack entries on a shard, and are now write-only
   * @param lostCopies unless this is empty, nothing was repaired, because they must run first
   */
  record Result(Catalog catalog, List<SchemaJob> jobs, List<LostCopy> lostCopies) {}

  private final Transaction transaction;
  private final int shardCount;
  private final Catalog cached;
  private final boolean hasRepeatedCopies;
  private final Callback<Result> callback;
  private final List<Integer> shardsWithDataLoss = new ArrayList<>();
  private final NavigableMap<Long, Catalog> catalogsByGeneration = new TreeMap<>();

  /** The snapshot of {@code transaction} includes {@code cached}. */
  CatalogRepair(
      Transaction transaction,
      int shardCount,
      Catalog cached,
      boolean hasRepeatedCopies,
      Callback<Result> callback) {
    this.transaction = transaction;
    this.shardCount = shardCount;
    this.cached = cached;
    this.hasRepeatedCopies = hasRepeatedCopies;
    this.callback = callback;
  }

  static DatabaseException createMismatchError() {
    return ClusterError.SCHEMA_CHANGED.toException(
        "A shard has lost a schema change in a forced recovery; retry the statement");
  }

  static DatabaseException createDataLossError() {
    return ClusterError.INTERRUPTED.toException(
        "A forced recovery may have discarded work of the schema job; repeat the statement");
  }

  void start() {
    CatalogReader.readStoredCatalog(
        transaction,
        DdlExecutor.LOCK_SHARD,
        true,
        cached,
        continueWith(locked ->
            findDataLoss(() ->
                CatalogReader.readGenerations(
                    transaction,
                    shardCount,
                    continueWith(
                        generations -> compareGenerations(locked.newest(), generations))))));
  }

  /**
   * The shard program. It outputs whether the shard has had a forced recovery since the last
   * repair.
   */
  static byte @Nullable [] readDataLoss(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    output.writeBoolean(hasDataLoss(view));
    return null;
  }

  /**
   * Returns requests that fail on a shard whose forced recovery no repair has handled. That repair
   * would end every running job.
   */
  static List<ShardRequest> createDataLossGuards(int shardCount) {
    return createRequests(CatalogPrograms.Kind.REQUIRE_NO_DATA_LOSS, shardCount);
  }

  /** The shard program of {@link #createDataLossGuards}. */
  static byte @Nullable [] requireNoDataLoss(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    if (hasDataLoss(view)) {
      throw createDataLossError();
    }
    return null;
  }

  static boolean hasDataLoss(ShardView view) {
    return CatalogKeys.decodeNumber(view.get(CatalogKeys.REPAIRED_EPOCH_KEY))
        != view.getRecoveryEpoch();
  }

  private static List<ShardRequest> createRequests(CatalogPrograms.Kind kind, int shardCount) {
    return IntStream.range(0, shardCount)
        .mapToObj(shard -> kind.createRequest(shard, new byte[0]))
        .toList();
  }

  /** The shard program. */
  static byte @Nullable [] acknowledgeDataLoss(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    view.put(CatalogKeys.REPAIRED_EPOCH_KEY, CatalogKeys.encodeNumber(view.getRecoveryEpoch()));
    return null;
  }

  private void findDataLoss(Runnable next) {
    transaction.execute(
        createRequests(CatalogPrograms.Kind.READ_DATA_LOSS, shardCount),
        continueWith(pages -> {
          IntStream.range(0, shardCount)
              .filter(shard -> new ByteReader(pages.get(shard).output()).readBoolean())
              .forEach(shardsWithDataLoss::add);
          next.run();
        }));
  }

  private void compareGenerations(Catalog expected, List<Long> generations) {
    if (shardsWithDataLoss.isEmpty()
        && generations.stream().allMatch(generation -> generation == expected.getGeneration())) {
      callback.onSuccess(new Result(expected, List.of(), List.of()));
    } else {
      readCatalogs(generations);
    }
  }

  /** Reads each distinct catalog from the first shard that has it, and then commits. */
  private void readCatalogs(List<Long> generations) {
    for (int shard = 0; shard < shardCount; shard++) {
      long generation = generations.get(shard);
      if (!catalogsByGeneration.containsKey(generation)) {
        CatalogReader.readCatalog(
            transaction,
            shard,
            continueWith(catalog -> {
              catalogsByGeneration.put(generation, catalog);
              readCatalogs(generations);
            }));
        return;
      }
    }
    commitNewestCatalog(generations);
  }

  private void commitNewestCatalog(List<Long> generations) {
    Catalog newest = catalogsByGeneration.lastEntry().getValue();
    List<LostCopy> lostCopies = listLostCopies(newest, generations);
    if (!lostCopies.isEmpty() && !hasRepeatedCopies) {
      callback.onSuccess(new Result(newest, List.of(), lostCopies));
      return;
    }
    CatalogEditor editor =
        new CatalogEditor(
            newest,
            Math.max(cached.getGeneration(), newest.getGeneration()),
            transaction.getPosition(),
            shardCount);
    List<SchemaJob> jobs = new ArrayList<>();
    for (CatalogTable table : List.copyOf(editor.getObjects().tables.values())) {
      TableBuilder builder = new TableBuilder(table);
      // A running job would not notice that its work on a shard was lost.
      table.getRunningJobs().forEach(job -> builder.endJob(job, createDataLossError()));
      listOlderVersions(table).forEach(older -> builder.admitRowsOf(older, Set.of()));
      List<LostCopy> copies =
          lostCopies.stream()
              .filter(copy -> copy.target().id() == table.definition().id())
              .toList();
      copies.forEach(copy -> builder.admitRowsOf(copy.source(), copy.findKeyColumns()));
      builder.resetIndexes(index ->
          index.damaged()
              || (!copies.isEmpty() && !index.isPrimary())
              || lacksEntries(table, index)
              || (!shardsWithDataLoss.isEmpty() && index.isGlobal(table.definition())));
      editor.putTable(builder);
      if (newest.isImporting(table.definition().id())) {
        // A load would not notice that its files on a shard were lost.
        editor.raiseVersion(table.definition().id());
      }
      List<IndexDefinition> reset = builder.build(editor.getGeneration()).findIndexesAddedTo(table);
      // A duplicate fails its whole job, so each unique index has its own.
      reset.stream()
          .collect(
              Collectors.groupingBy(
                  index -> index.unique() ? index.id() : -1, TreeMap::new, Collectors.toList()))
          .values()
          .forEach(indexes -> jobs.add(SchemaJob.ofIndexes(table.definition().id(), indexes)));
    }
    List<ShardRequest> requests = new ArrayList<>();
    catalogsByGeneration.forEach((generation, catalog) ->
        requests.addAll(
            new CatalogChange(catalog, editor)
                .createRequests(
                    IntStream.range(0, shardCount)
                        .filter(shard -> generations.get(shard).equals(generation)))));
    shardsWithDataLoss.forEach(shard ->
        requests.add(CatalogPrograms.Kind.ACKNOWLEDGE_DATA_LOSS.createRequest(shard, new byte[0])));
    transaction.executeAndCommit(
        requests,
        continueWith(_ -> {
          LOGGER.warn(
              "Repaired the catalog after a forced recovery. The shards had generations {}, and this router {}",
              generations,
              cached.getGeneration());
          lostCopies.forEach(copy ->
              LOGGER.warn(
                  "Shard {} had lost a key change of table {}.{}, and may lack the rows that it moved there from other shards",
                  copy.shard(),
                  copy.target().database(),
                  copy.target().name()));
          Catalog repaired =
              new Catalog(editor.getGeneration(), transaction.getPosition(), editor.getObjects());
          callback.onSuccess(new Result(repaired, jobs, List.of()));
        }));
  }

  private List<LostCopy> listLostCopies(Catalog newest, List<Long> generations) {
    List<LostCopy> copies = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      Catalog stored = requireNonNull(catalogsByGeneration.get(generations.get(shard)));
      if (stored.getGeneration() < newest.getGeneration()) {
        for (CatalogTable table : newest.copyObjects().tables.values()) {
          copies.addAll(LostCopy.listLostCopies(shard, stored, table));
        }
      }
    }
    return copies;
  }

  /** Returns the definitions that the shards have of {@code table}, newest first. */
  private Stream<TableDefinition> listOlderVersions(CatalogTable table) {
    return catalogsByGeneration.reversed().values().stream()
        .flatMap(catalog -> Stream.ofNullable(findTableOrCopy(catalog, table.definition().id())));
  }

  /** A shard that lacks the table has none of its rows, and so needs no entries. */
  private boolean lacksEntries(CatalogTable table, IndexDefinition index) {
    return listOlderVersions(table)
        .anyMatch(older ->
            older.indexes().stream().noneMatch(kept -> kept.id() == index.id() && kept.readable()));
  }

  /** A shard that has lost the completion of a key change has the rows of its copy. */
  static @Nullable TableDefinition findTableOrCopy(Catalog catalog, long tableId) {
    CatalogTable table = catalog.findTableById(tableId);
    return table != null
        ? table.definition()
        : catalog.getRunningJobs().stream()
            .map(
                job -> requireNonNull(catalog.findTableById(job.tableId())).definition().findCopy())
            .filter(copy -> copy != null && copy.id() == tableId)
            .findFirst()
            .orElse(null);
  }

  private <T> Callback<T> continueWith(Consumer<T> step) {
    return Callback.of(step, callback::onFailure);
  }
}
