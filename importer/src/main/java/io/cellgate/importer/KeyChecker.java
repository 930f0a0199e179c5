package io.cellgate.importer;

import io.cellgate.backup.load.TargetCluster;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.importer.sort.MergedEntries;
import io.cellgate.importer.sort.RunDirectory;
import io.cellgate.importer.sort.SortEntry;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.RestorePrograms;
import io.cellgate.sql.schema.ForeignKey;
import io.cellgate.sql.schema.GlobalEntry;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.TableDefinition;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds duplicates and orphans among the sorted entries, where equal keys are adjacent.
 * Thread-safe.
 */
final class KeyChecker {
  private static final int KEYS_PER_LOOKUP = 256;

  /** Receives an entry that is to be stored. */
  @FunctionalInterface
  interface EntrySink {
    void addEntry(byte[] key, byte[] value) throws InterruptedException;
  }

  private final Catalog catalog;
  private final List<TableDefinition> tablesByFile;
  private final RunDirectory runs;
  private final InputErrors errors;

  KeyChecker(
      Catalog catalog, List<TableDefinition> tablesByFile, RunDirectory runs, InputErrors errors) {
    this.catalog = catalog;
    this.tablesByFile = tablesByFile;
    this.runs = runs;
    this.errors = errors;
  }

  /** Passes the entries of an imported table's {@code partition} to {@code sink}, each key once. */
  void checkPartition(int partition, EntrySink sink) throws InterruptedException {
    try (MergedEntries entries = runs.readPartition(partition)) {
      SortEntry stored = null;
      while (entries.hasNext()) {
        SortEntry entry = entries.next();
        if (stored == null || !Arrays.equals(stored.key(), entry.key())) {
          if (entry.kind() == SortEntry.Kind.REFERENCE) {
            reportOrphan(entry);
          } else {
            stored = entry;
            sink.addEntry(entry.key(), entry.value());
          }
        } else if (entry.kind() == SortEntry.Kind.UNIQUE) {
          reportDuplicate(entry, stored);
        }
      }
    }
  }

  /**
   * Looks up the references in {@code partition}. The lock of their table keeps parents from
   * changing.
   */
  void checkParents(int partition, TargetCluster target) throws InterruptedException {
    int shard = partition % target.getShardCount();
    try (MergedEntries entries = runs.readPartition(partition)) {
      NavigableMap<byte[], SortEntry> references = new TreeMap<>(KeyRange.KEY_ORDER);
      while (entries.hasNext()) {
        SortEntry entry = entries.next();
        references.putIfAbsent(entry.key(), entry);
        if (references.size() == KEYS_PER_LOOKUP || !entries.hasNext()) {
          ShardRequest request =
              RestorePrograms.createFindRequest(shard, List.copyOf(references.keySet()));
          RestorePrograms.decodeKeys(
                  target.executeAndRollBack(List.of(request)).getFirst().output())
              .forEach(references::remove);
          references.values().forEach(this::reportOrphan);
          references.clear();
        }
      }
    }
  }

  private void reportOrphan(SortEntry reference) {
    TableDefinition table = tablesByFile.get(reference.fileIndex());
    ForeignKey key =
        catalog
            .getForeignKeys()
            .getEdgesToParents(table)
            .get(new ByteReader(reference.value()).readVarInt())
            .link()
            .key();
    errors.addProblem(
        reference.fileIndex(),
        reference.recordNumber(),
        "no row of table '%s' has its %s (foreign key '%s')"
            .formatted(key.parentTable(), String.join(", ", key.columns()), key.name()));
  }

  private void reportDuplicate(SortEntry entry, SortEntry first) {
    TableDefinition table = tablesByFile.get(entry.fileIndex());
    IndexDefinition violated =
        table.indexes().stream()
            .filter(index ->
                Stream.of(
                        Keys.getIndexPrefix(table.id(), index.id()),
                        GlobalEntry.getPrefix(table, index))
                    .anyMatch(prefix -> KeyRange.ofPrefix(prefix).contains(entry.key())))
            .findFirst()
            .orElseThrow();
    errors.addProblem(
        entry.fileIndex(),
        entry.recordNumber(),
        "duplicate of %s in key '%s.%s'"
            .formatted(
                errors.describeRecord(first.fileIndex(), first.recordNumber()),
                table.name(),
                (violated.isHidden() ? table.getDeclaredPrimaryKey() : violated).name()));
  }
}
