package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.sql.schema.EntryPlacement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries under {@link CatalogKeys} that a restore has read from its source cluster, and which
 * of them the target cluster lacks. Named locks, job checkpoints, the binlog and recovery epochs
 * are not restored, so a schema job that was running starts again. Not thread-safe.
 */
public final class RestoredCatalog {
  /** Holds how far a restore has come whose tables are visible already. */
  static final byte[] PROGRESS_KEY = {0x00, 'y'};

  private static final int COUNTER_KEY_LENGTH = 2 + Long.BYTES;

  /** Receives a write to one shard of the target cluster. A null value deletes the key. */
  @FunctionalInterface
  public interface EntrySink {
    void addEntry(int shard, byte[] key, byte @Nullable [] value);
  }

  private final int sourceShardCount;
  private final int targetShardCount;
  private final EntryPlacement placement;
  private final NavigableMap<byte[], byte @Nullable []> unpublished =
      new TreeMap<>(KeyRange.KEY_ORDER);

  /** The keys of the target's own catalog, which the first published catalog replaces. */
  private final List<byte[]> replacedKeys = new ArrayList<>();

  private long targetGeneration;
  private boolean isPublished;

  /** {@code placement} receives every version of every table. */
  public RestoredCatalog(int sourceShardCount, int targetShardCount, EntryPlacement placement) {
    this.sourceShardCount = sourceShardCount;
    this.targetShardCount = targetShardCount;
    this.placement = placement;
  }

  /** Starts from {@code target}, which is an earlier catalog of the source if {@code isResumed}. */
  public void setTargetCatalog(Catalog target, boolean isResumed) {
    targetGeneration = target.getGeneration();
    isPublished = isResumed;
    if (isResumed) {
      CatalogObjects objects = target.copyObjects();
      objects.tables.values().forEach(this::addTable);
      placement.setNextTableId(objects.nextTableId);
    } else {
      replacedKeys.addAll(target.copyObjects().toEntries().keySet());
    }
  }

  public static boolean isCatalogKey(byte[] key) {
    return key[0] == 0x00;
  }

  /** Returns a key at or below every key that a restore writes before its first publication. */
  public static byte[] getFirstLoadedKey() {
    return CatalogKeys.OBJECT_RANGE.start();
  }

  /**
   * Returns whether {@code key} describes a table, view or account. An empty cluster has none, and
   * {@link CatalogReader} hides them until the first publication, so they can precede it.
   */
  static boolean isStagedKey(byte[] key) {
    return isCatalogKey(key)
        && (isKeyOf(key, CatalogKeys::getVersionKey)
            || IntStream.of(
                    CatalogKeys.TABLE,
                    CatalogKeys.VIEW,
                    CatalogKeys.STATISTICS,
                    CatalogKeys.ACCOUNT)
                .anyMatch(objectType -> isObjectKey(key, objectType)));
  }

  /** Returns whether the target has a catalog of the source already. */
  public boolean isPublished() {
    return isPublished;
  }

  /**
   * Removes and returns the entries that every shard must store before the first {@link
   * #publishEntries}. On many shards, they are too large for one transaction.
   */
  public NavigableMap<byte[], byte[]> takeStagedEntries() {
    NavigableMap<byte[], byte[]> staged = new TreeMap<>(KeyRange.KEY_ORDER);
    unpublished.forEach((key, value) -> {
      if (!isPublished && value != null && isStagedKey(key)) {
        staged.put(key, value);
      }
    });
    staged.keySet().forEach(unpublished::remove);
    return staged;
  }

  static boolean isCounterResetKey(byte[] key) {
    return isCatalogKey(key) && isKeyOf(key, CatalogKeys::getCounterResetKey);
  }

  /**
   * Takes a write of {@code sourceShard} to a key for which {@link #isCatalogKey} holds. Throws if
   * this release does not know the key or the format of an object.
   */
  public void addEntry(int sourceShard, byte[] key, byte @Nullable [] value) {
    if (isClusterStateKey(key)) {
      return;
    }
    if (isCounterKey(key)) {
      if (sourceShard == IdCounter.getShard(readTableId(key), sourceShardCount)) {
        addUnpublished(key, value);
      }
    } else if (!isReplicatedKey(key)) {
      throw ClusterError.INTERNAL.toException("unknown catalog key");
    } else if (sourceShard == 0) {
      if (value != null && CatalogKeys.OBJECT_RANGE.contains(key)) {
        addObject(key, value);
      } else if (value == null && isObjectKey(key, CatalogKeys.TABLE)) {
        placement.markTableDropped(
            new ByteReader(key, key.length - Long.BYTES, Long.BYTES).readLong());
      }
      addUnpublished(key, value);
    }
  }

  private void addUnpublished(byte[] key, byte @Nullable [] value) {
    if (value == null && !isPublished) {
      // The target lacks the key, unless it is one of replacedKeys.
      unpublished.remove(key);
    } else {
      unpublished.put(key, value);
    }
  }

  private void addObject(byte[] key, byte[] value) {
    CatalogObjects objects = new CatalogObjects();
    objects.addEntry(key, value, Catalog.createInitial());
    objects.tables.values().forEach(this::addTable);
    if (isObjectKey(key, CatalogKeys.NEXT_TABLE_ID)) {
      placement.setNextTableId(objects.nextTableId);
    }
  }

  private void addTable(CatalogTable table) {
    placement.addTable(table.definition(), table.nextIndexId());
  }

  /** Passes the writes since the last call, and {@code progress}, to {@code sink}. */
  public void publishEntries(byte[] progress, EntrySink sink) {
    long sourceGeneration =
        CatalogKeys.decodeNumber(unpublished.remove(CatalogKeys.GENERATION_KEY));
    if (sourceGeneration > 0) {
      // Routers ignore a catalog whose generation is not above that of their cached one.
      targetGeneration = Math.max(targetGeneration + 1, sourceGeneration);
      unpublished.put(CatalogKeys.GENERATION_KEY, CatalogKeys.encodeNumber(targetGeneration));
      unpublished.put(CatalogKeys.READ_ONLY_KEY, CatalogKeys.startValue().toByteArray());
      replacedKeys.forEach(key -> unpublished.putIfAbsent(key, null));
      replacedKeys.clear();
    }
    unpublished.put(PROGRESS_KEY, progress);
    unpublished.forEach((key, value) -> {
      if (isCounterKey(key)) {
        sink.addEntry(IdCounter.getShard(readTableId(key), targetShardCount), key, value);
      } else {
        IntStream.range(0, targetShardCount).forEach(shard -> sink.addEntry(shard, key, value));
      }
    });
    unpublished.clear();
    isPublished = true;
  }

  private static boolean isReplicatedKey(byte[] key) {
    return Arrays.equals(key, CatalogKeys.GENERATION_KEY)
        || isKeyOf(key, CatalogKeys::getVersionKey)
        || CatalogKeys.OBJECT_RANGE.contains(key);
  }

  /** Returns whether the entry has a meaning only in the cluster that stored it. */
  private static boolean isClusterStateKey(byte[] key) {
    return CatalogKeys.NAMED_LOCK_RANGE.contains(key)
        || CatalogKeys.LOADED_RANGE.contains(key)
        || CatalogKeys.WORKER_RANGE.contains(key)
        || CatalogKeys.CHECKPOINT_RANGE.contains(key)
        || CatalogKeys.BINLOG_FILE_RANGE.contains(key)
        || Stream.of(
                CatalogKeys.BINLOG_KEY,
                CatalogKeys.LOGGED_DDL_KEY,
                CatalogKeys.STOPPED_WRITES_KEY,
                CatalogKeys.REPAIRED_EPOCH_KEY,
                CatalogKeys.RESTORE_KEY,
                CatalogKeys.READ_ONLY_KEY,
                PROGRESS_KEY)
            .anyMatch(stateKey -> Arrays.equals(key, stateKey));
  }

  private static boolean isObjectKey(byte[] key, int objectType) {
    return CatalogKeys.OBJECT_RANGE.contains(key) && CatalogKeys.getObjectType(key) == objectType;
  }

  private static boolean isCounterKey(byte[] key) {
    return isKeyOf(key, CatalogKeys::getCounterKey)
        || isKeyOf(key, CatalogKeys::getFenceKey)
        || isCounterResetKey(key);
  }

  private static boolean isKeyOf(byte[] key, LongFunction<byte[]> getTableKey) {
    return key.length == COUNTER_KEY_LENGTH
        && Arrays.equals(key, getTableKey.apply(readTableId(key)));
  }

  private static long readTableId(byte[] key) {
    return new ByteReader(key, 2, Long.BYTES).readLong();
  }
}
