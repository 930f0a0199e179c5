package io.cellgate.backup.restore;

import io.cellgate.backup.BackupException;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.catalog.RestoredCatalog;
import io.cellgate.sql.schema.EntryPlacement;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.storage.Write;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Maps the source cluster's writes to table entries to the shards of the target. Thread-safe. */
record EntryRouter(EntryPlacement placement, int sourceShardCount, int targetShardCount) {
  /** Passes each target shard that needs {@code write} to {@code onShard}. */
  void routeWrite(int sourceShard, Write write, IntConsumer onShard) {
    try {
      findShards(sourceShard, write, onShard);
    } catch (DatabaseException | IndexOutOfBoundsException e) {
      throw createEntryError(sourceShard, write, e);
    }
  }

  static void addCatalogEntry(RestoredCatalog catalog, int sourceShard, Write write) {
    try {
      catalog.addEntry(sourceShard, write.key(), write.value());
    } catch (DatabaseException e) {
      throw createEntryError(sourceShard, write, e);
    }
  }

  /** Returns the error for an entry that this release cannot decode, and so must not skip. */
  static BackupException createEntryError(int sourceShard, Write write, RuntimeException cause) {
    return new BackupException(
        "cannot restore key %s of shard %d: %s"
            .formatted(HexFormat.of().formatHex(write.key()), sourceShard, cause.getMessage()),
        cause);
  }

  private void findShards(int sourceShard, Write write, IntConsumer onShard) {
    if (placement.isDropped(write.key())) {
      // A cut has the entries of a dropped table or index for some seconds.
      return;
    }
    if (sourceShardCount == targetShardCount) {
      onShard.accept(sourceShard);
      return;
    }
    // Each shard owns one range of hashes, so only these shards share any with the source shard.
    int firstShard = sourceShard * targetShardCount / sourceShardCount;
    int lastShard = ((sourceShard + 1) * targetShardCount - 1) / sourceShardCount;
    OptionalLong hash = placement.computeHash(write.key(), write.value());
    if (hash.isEmpty() && write.value() == null) {
      // The key of a unique index does not always have the shard key.
      IntStream.rangeClosed(firstShard, lastShard).forEach(onShard);
    } else if (hash.isEmpty()) {
      onShard.accept(firstShard);
    } else if (ShardHash.getShard(hash.getAsLong(), sourceShardCount) == sourceShard) {
      onShard.accept(ShardHash.getShard(hash.getAsLong(), targetShardCount));
    } else {
      throw new BackupException(
          "key %s does not hash to shard %d, which stored it; restore into %d shards"
              .formatted(HexFormat.of().formatHex(write.key()), sourceShard, sourceShardCount));
    }
  }
}
