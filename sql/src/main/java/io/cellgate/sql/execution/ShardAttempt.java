package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.sql.catalog.TableGuard;
import io.cellgate.sql.program.EntryProgram;
import io.cellgate.sql.program.EntryProgram.KeyLock;
import io.cellgate.sql.program.EntryProgram.KeyWrite;
import io.cellgate.sql.program.EntryProgram.ParentLock;
import io.cellgate.sql.program.EntryProgram.RangePage;
import io.cellgate.sql.program.EntryProgram.RangeRead;
import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.program.RemoteStore;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The reads that one {@link WriteAttempt} still needs from one shard, and its writes there. */
final class ShardAttempt implements RemoteStore {
  private static final byte[] UNKNOWN_VALUE = {};

  private final WriteAttempt attempt;
  private final ShardReads reads;
  private final Map<Long, TableGuard> guardsByTableId = new TreeMap<>();
  private final Map<ByteKey, KeyLock> locks = new LinkedHashMap<>();
  private final Map<ByteKey, ParentLock> parentLocks = new LinkedHashMap<>();

  /** The unread part of each range, by the start of the whole range. */
  private final Map<ByteKey, RangeRead> rangeReads = new LinkedHashMap<>();

  private final IdentityHashMap<RangeRead, ByteKey> rangeStartsByRead = new IdentityHashMap<>(1);

  private final Map<ByteKey, KeyWrite> writes = new LinkedHashMap<>();

  /** The same as {@link #writes}, once a range has been read. */
  private @Nullable NavigableMap<byte[], KeyWrite> sortedWrites;

  private long lowestGeneratedId;

  ShardAttempt(WriteAttempt attempt, ShardReads reads) {
    this.attempt = attempt;
    this.reads = reads;
  }

  int getReadCount() {
    return locks.size() + parentLocks.size() + rangeReads.size();
  }

  int getWriteCount() {
    return writes.size();
  }

  /** Parents come first, so that a writer which waits for a parent holds no lock on its row yet. */
  List<EntryProgram.Step> listSteps() {
    List<EntryProgram.Step> steps = new ArrayList<>(parentLocks.values());
    steps.addAll(locks.values());
    steps.addAll(rangeReads.values());
    if (!attempt.isIncomplete()) {
      steps.addAll(writes.values());
    }
    return steps;
  }

  byte[] encodeArguments(long idCheckPosition, List<EntryProgram.Step> steps) {
    return EntryProgram.encodeArguments(
        idCheckPosition,
        attempt.isIncomplete() ? 0 : lowestGeneratedId,
        guardsByTableId.values(),
        steps);
  }

  /** Records for later attempts the results that {@code output} has, of the first {@code steps}. */
  void addResults(List<EntryProgram.Step> steps, ByteReader output) {
    for (int index = 0; output.getRemaining() > 0; index++) {
      switch (steps.get(index)) {
        case ParentLock lock -> reads.addParent(lock.key(), lock.readResult(output));
        case KeyLock lock -> reads.addValue(lock, output.readNullableBytes());
        case RangeRead read ->
            reads.addRangePage(
                requireNonNull(rangeStartsByRead.get(read)), RangePage.readFrom(output));
        case KeyWrite _ -> throw new IllegalStateException("a write step has no output");
      }
    }
  }

  @Override
  public void requireVersion(GuardedTable table) {
    attempt.checkRelatedTableLock(table.definition());
    guardsByTableId.put(table.definition().id(), table.guard());
  }

  @Override
  public byte @Nullable [] lockKey(byte[] key, boolean isExclusive) {
    ByteKey byteKey = new ByteKey(key);
    KeyWrite write = writes.get(byteKey);
    if (write != null) {
      return write.value();
    }
    ShardReads.LockedValue locked = reads.findValue(byteKey);
    if (locked == null) {
      locks.putIfAbsent(byteKey, new KeyLock(key, isExclusive));
      return null;
    }
    return locked.value();
  }

  @Override
  public byte @Nullable [] lockIndexedRow(byte[] primaryKey, boolean isExclusive) {
    byte[] rowBytes = lockKey(primaryKey, isExclusive);
    if (rowBytes == null) {
      if (!attempt.hasAssumptions()) {
        throw ClusterError.INTERNAL.toException("A unique index has an entry without a row");
      }
      attempt.markIncomplete();
    }
    return rowBytes;
  }

  @Override
  public boolean ensureExclusiveLock(byte[] key) {
    ByteKey byteKey = new ByteKey(key);
    ShardReads.LockedValue locked = reads.findValue(byteKey);
    if (locked != null && locked.isExclusive()) {
      return true;
    }
    locks.put(byteKey, new KeyLock(key, true));
    attempt.markIncomplete();
    return false;
  }

  @Override
  public byte @Nullable [] lockParentEntry(byte[] key, boolean needsValue) {
    ByteKey byteKey = new ByteKey(key);
    KeyWrite write = writes.get(byteKey);
    if (write != null) {
      return write.value();
    }
    ShardReads.LockedValue parent = reads.findParent(byteKey);
    if (parent != null) {
      return parent.value();
    }
    parentLocks.putIfAbsent(byteKey, new ParentLock(key, needsValue));
    if (needsValue) {
      attempt.markIncomplete();
    }
    return UNKNOWN_VALUE;
  }

  @Override
  public NavigableMap<byte[], byte[]> readRange(RangeRead read, Predicate<byte[]> isOrphaned) {
    KeyRange range = read.range();
    ByteKey start = new ByteKey(range.start());
    RangePage known = reads.findRange(start);
    byte[] nextKey = known == null ? range.start() : known.nextKey();
    boolean isPartlyRead = known != null && nextKey != null;
    NavigableMap<byte[], byte[]> entries = new TreeMap<>(KeyRange.KEY_ORDER);
    // Acting on each partial result of a long range would take quadratic time.
    if (!isPartlyRead || !read.needsAll()) {
      if (known != null) {
        known.entries().stream()
            .filter(entry -> !isOrphaned.test(entry.getKey()))
            .forEach(entry -> entries.put(entry.getKey(), entry.getValue()));
      }
      range
          .selectFrom(getSortedWrites())
          .forEach((key, write) -> entries.compute(key, (_, _) -> write.value()));
    }
    if (nextKey != null && (read.needsAll() || entries.isEmpty())) {
      RangeRead rest =
          new RangeRead(new KeyRange(nextKey, range.end()), read.needsAll(), read.needsValues());
      rangeReads.put(start, rest);
      rangeStartsByRead.put(rest, start);
      if (isPartlyRead) {
        attempt.markIncomplete();
      }
    }
    return entries;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    addWrite(new KeyWrite(key, value));
  }

  @Override
  public void delete(byte[] key) {
    addWrite(new KeyWrite(key, null));
  }

  @Override
  public void requireUnfencedId(long id) {
    lowestGeneratedId = lowestGeneratedId == 0 ? id : Math.min(lowestGeneratedId, id);
  }

  private void addWrite(KeyWrite write) {
    writes.put(new ByteKey(write.key()), write);
    if (sortedWrites != null) {
      sortedWrites.put(write.key(), write);
    }
  }

  private NavigableMap<byte[], KeyWrite> getSortedWrites() {
    if (sortedWrites == null) {
      sortedWrites = new TreeMap<>(KeyRange.KEY_ORDER);
      for (KeyWrite write : writes.values()) {
        sortedWrites.put(write.key(), write);
      }
    }
    return sortedWrites;
  }
}
