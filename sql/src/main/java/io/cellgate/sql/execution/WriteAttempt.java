package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.catalog.IdCounter;
import io.cellgate.sql.program.EntryProgram;
import io.cellgate.sql.program.EntryProgram.KeyLock;
import io.cellgate.sql.program.EntryProgram.KeyWrite;
import io.cellgate.sql.program.EntryStore;
import io.cellgate.sql.program.ShardSet;
import io.cellgate.sql.schema.ShardHash;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One computation of a write in the router. It assumes that each key whose value the router has not
 * locked and read yet is absent, and collects those keys and the writes for each shard.
 */
final class WriteAttempt implements ShardSet {
  /** The same key of a global index can have ordinary entries on several shards. */
  record ShardKey(int shard, ByteKey key) {}

  private final int shardCount;
  private final Map<Integer, ShardChanges> changesByShard = new TreeMap<>();
  private final Map<ShardKey, Optional<byte[]>> lockedValues;
  private long idCheckPosition = IdCounter.NO_RANGE_USED;
  private boolean isIncomplete;

  /** {@code lockedValues} are the results of earlier attempts. */
  WriteAttempt(int shardCount, Map<ShardKey, Optional<byte[]>> lockedValues) {
    this.shardCount = shardCount;
    this.lockedValues = lockedValues;
  }

  @Override
  public boolean hasAllShards() {
    return true;
  }

  @Override
  public EntryStore getStore(long shardHash) {
    return changesByShard.computeIfAbsent(
        ShardHash.getShard(shardHash, shardCount), ShardChanges::new);
  }

  @Override
  public void requireCheckedRange(long idCheckPosition) {
    this.idCheckPosition = idCheckPosition;
  }

  boolean hasAssumptions() {
    return changesByShard.values().stream().anyMatch(changes -> !changes.locks.isEmpty());
  }

  /** Returns whether the writes are void even if all assumptions hold. */
  boolean isIncomplete() {
    return isIncomplete;
  }

  void markIncomplete() {
    isIncomplete = true;
  }

  List<ShardRequest> createRequests(byte[] program) {
    List<ShardRequest> requests = new ArrayList<>();
    changesByShard.forEach((shard, changes) -> {
      Collection<KeyWrite> writes = isIncomplete ? List.of() : changes.writes.values();
      long lowestId = isIncomplete ? 0 : changes.lowestGeneratedId;
      if (!changes.locks.isEmpty() || !writes.isEmpty()) {
        requests.add(
            new ShardRequest(
                shard,
                program,
                EntryProgram.encodeArguments(
                    idCheckPosition, lowestId, changes.locks.values(), writes),
                null));
      }
    });
    return requests;
  }

  /** Records the values that {@code shard} has locked, and returns whether all were absent. */
  boolean addLockedValues(int shard, byte[] output) {
    ByteReader reader = new ByteReader(output);
    boolean areAbsent = true;
    for (ByteKey key : requireNonNull(changesByShard.get(shard)).locks.keySet()) {
      byte[] value = reader.readNullableBytes();
      lockedValues.put(new ShardKey(shard, key), Optional.ofNullable(value));
      areAbsent &= value == null;
    }
    return areAbsent;
  }

  private final class ShardChanges implements EntryStore {
    private final Map<ByteKey, KeyLock> locks = new LinkedHashMap<>();
    private final Map<ByteKey, KeyWrite> writes = new LinkedHashMap<>();
    private final int shard;
    private long lowestGeneratedId;

    ShardChanges(int shard) {
      this.shard = shard;
    }

    @Override
    public byte @Nullable [] lockKey(byte[] key, boolean isExclusive) {
      ByteKey byteKey = new ByteKey(key);
      KeyWrite write = writes.get(byteKey);
      if (write != null) {
        return write.value();
      }
      Optional<byte[]> locked = lockedValues.get(new ShardKey(shard, byteKey));
      if (locked == null) {
        locks.putIfAbsent(byteKey, new KeyLock(key, isExclusive));
        return null;
      }
      return locked.orElse(null);
    }

    @Override
    public byte @Nullable [] lockIndexedRow(byte[] primaryKey, boolean isExclusive) {
      byte[] rowBytes = lockKey(primaryKey, isExclusive);
      if (rowBytes == null && !hasAssumptions()) {
        throw ClusterError.INTERNAL.toException("A unique index has an entry without a row");
      }
      isIncomplete |= rowBytes == null;
      return rowBytes;
    }

    @Override
    public void put(byte[] key, byte[] value) {
      writes.put(new ByteKey(key), new KeyWrite(key, value));
    }

    @Override
    public void delete(byte[] key) {
      writes.put(new ByteKey(key), new KeyWrite(key, null));
    }

    @Override
    public void requireUnfencedId(long id) {
      lowestGeneratedId = lowestGeneratedId == 0 ? id : Math.min(lowestGeneratedId, id);
    }
  }
}
