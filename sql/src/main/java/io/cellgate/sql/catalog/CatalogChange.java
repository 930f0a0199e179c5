package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.GlobalEntry;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.PendingDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The writes that turn one catalog into a later one, on a shard that stores the first. */
final class CatalogChange {
  /** Every router holds the decoded catalog, which can be 11 times as large as its entries. */
  private static final int HEAP_BYTES_PER_ENTRY_BYTE = 32;

  /** Read once, because the parallel collector changes maxMemory() with its survivor spaces. */
  private static final long MAX_BYTES =
      Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ENTRY_BYTE;

  /** A null value deletes the key. */
  private final NavigableMap<byte[], byte @Nullable []> writes = new TreeMap<>(KeyRange.KEY_ORDER);

  private final List<KeyRange> discardedRanges = new ArrayList<>();

  /** The keys of {@link JobViolations} for the jobs that complete. */
  private final List<byte[]> violationKeys = new ArrayList<>();

  private final List<byte[]> counterResets;
  private final long expectedGeneration;

  private final boolean isEmpty;
  private @Nullable LoggedDdl loggedDdl;

  CatalogChange(Catalog before, CatalogEditor editor) {
    expectedGeneration = before.getGeneration();

    counterResets = editor.encodeCounterResets();
    CatalogObjects after = editor.getObjects();
    CatalogObjects previous = before.copyObjects();
    NavigableMap<byte[], byte[]> oldEntries = previous.toEntries();
    NavigableMap<byte[], byte[]> newEntries = after.toEntries();
    if (editor.isGrowthLimited()) {
      checkGrowth(countBytes(oldEntries), countBytes(newEntries));
    }
    newEntries.forEach((key, value) -> {
      if (!Arrays.equals(value, oldEntries.remove(key))) {
        writes.put(key, value);
      }
    });
    oldEntries.keySet().forEach(key -> writes.put(key, null));
    isEmpty = writes.isEmpty();
    if (before.getGeneration() == 0) {
      // The initial catalog is implicit, so its unchanged entries are not stored yet.
      writes.putAll(newEntries);
    }
    writes.put(CatalogKeys.GENERATION_KEY, CatalogKeys.encodeNumber(editor.getGeneration()));
    previous.tables.forEach((id, table) -> compareTable(table.definition(), after));
    // A deletion of this key would mean a publication.
    previous.locks.values().stream()
        .filter(lock -> lock.isImport() && !after.tables.containsKey(lock.tableId()))
        .forEach(
            lock -> discardedRanges.add(KeyRange.ofKey(CatalogKeys.getLoadedKey(lock.tableId()))));
  }

  static long countBytes(NavigableMap<byte[], byte[]> entries) {
    return entries.values().stream().mapToLong(value -> value.length).sum();
  }

  private static void checkGrowth(long oldBytes, long newBytes) {
    if (newBytes > Math.max(oldBytes, MAX_BYTES)) {
      throw SqlError.unsupported(
          "a catalog larger than %d bytes (1/%d of this router's heap)"
              .formatted(MAX_BYTES, HEAP_BYTES_PER_ENTRY_BYTE));
    }
  }

  boolean isEmpty() {
    return isEmpty;
  }

  /** Overrides the counter that the reset of table {@code tableId} leaves. */
  void setCounter(long tableId, long highestReserved) {
    writes.put(CatalogKeys.getCounterKey(tableId), CatalogKeys.encodeNumber(highestReserved));
  }

  void setLoggedDdl(@Nullable LoggedDdl loggedDdl) {
    this.loggedDdl = loggedDdl;
  }

  List<ShardRequest> createRequests(IntStream shards) {
    byte[] arguments = encodeArguments(writes);
    return shards
        .mapToObj(shard ->
            CatalogPrograms.Kind.WRITE.createRequest(
                shard,
                shard == LoggedTables.SHARD && loggedDdl != null
                    ? encodeArgumentsWith(loggedDdl)
                    : arguments))
        .toList();
  }

  private byte[] encodeArgumentsWith(LoggedDdl ddl) {
    NavigableMap<byte[], byte @Nullable []> allWrites = new TreeMap<>(writes);
    ByteWriter value = CatalogKeys.startValue();
    ddl.writeTo(value);
    allWrites.put(CatalogKeys.LOGGED_DDL_KEY, value.toByteArray());
    return encodeArguments(allWrites);
  }

  private byte[] encodeArguments(NavigableMap<byte[], byte @Nullable []> shardWrites) {
    return new ByteWriter()
        .writeVarLong(expectedGeneration)
        .writeList(violationKeys, (key, writer) -> writer.writeBytes(key))
        .writeList(counterResets, (reset, writer) -> writer.writeBytes(reset))
        .writeList(
            shardWrites.entrySet(),
            (write, writer) ->
                writer.writeBytes(write.getKey()).writeNullableBytes(write.getValue()))
        .writeList(discardedRanges, KeyRange::writeTo)
        .toByteArray();
  }

  /** The shard program. */
  static byte @Nullable [] applyChange(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    if (CatalogKeys.decodeNumber(view.getForUpdate(CatalogKeys.GENERATION_KEY))
        != reader.readVarLong()) {
      throw CatalogRepair.createMismatchError();
    }
    reader.readList(ByteReader::readBytes).forEach(key -> JobViolations.requireNone(view, key));
    reader.readList(ByteReader::readBytes).forEach(reset -> IdCounter.reset(view, reset));
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      byte[] key = reader.readBytes();
      byte[] value = reader.readNullableBytes();
      if (value == null) {
        view.delete(key);
      } else {
        view.put(key, value);
      }
    }
    reader.readList(KeyRange::readFrom).forEach(view::discardRange);

    return null;
  }

  private void compareTable(TableDefinition table, CatalogObjects after) {
    CatalogTable successor = after.tables.get(table.id());
    PendingDefinition pending = table.pending();
    CatalogTable copy =
        pending == null || table.findCopy() == null
            ? null
            : after.tables.get(pending.target().id());
    CatalogTable jobTable = copy == null ? successor : copy;
    StatementJob job =
        pending == null || jobTable == null ? null : jobTable.findJob(pending.jobId());
    if (pending != null && (job == null || !job.isRunning())) {
      writes.put(CatalogKeys.getCheckpointKey(table.id(), pending.jobId()), null);
      discardedRanges.add(KeyRange.ofPrefix(Keys.getIndexPrefix(table.id(), pending.jobId())));
      if (copy == null && table.findCopy() != null) {
        discardedRanges.add(KeyRange.ofPrefix(Keys.getTablePrefix(pending.target().id())));
      }
      if (job != null && job.state() == StatementJob.State.COMPLETED) {
        violationKeys.add(JobViolations.getKey(table.id(), pending.jobId()));
      }
    }
    if (successor == null) {
      writes.put(CatalogKeys.getCounterKey(table.id()), null);
      writes.put(CatalogKeys.getCounterResetKey(table.id()), null);
      writes.put(CatalogKeys.getFenceKey(table.id()), null);
      table.indexes().forEach(index -> removeCheckpoint(table, index));
      discardedRanges.add(KeyRange.ofPrefix(Keys.getTablePrefix(table.id())));
      return;
    }
    for (IndexDefinition index : table.indexes()) {
      IndexDefinition kept = successor.findIndex(index.id());
      if (kept == null || kept.readable()) {
        removeCheckpoint(table, index);
      }
      if (kept == null) {

        discardedRanges.add(KeyRange.ofPrefix(Keys.getIndexPrefix(table.id(), index.id())));
        if (index.isGlobal(table)) {
          discardedRanges.add(KeyRange.ofPrefix(GlobalEntry.getPrefix(table, index)));
        }
      } else if (index.unique() && !index.readable() && kept.readable()) {
        violationKeys.add(JobViolations.getKey(table.id(), index.id()));
      }
    }
  }

  private void removeCheckpoint(TableDefinition table, IndexDefinition index) {
    if (!index.readable()) {
      writes.put(CatalogKeys.getCheckpointKey(table.id(), index.id()), null);
    }
  }
}
