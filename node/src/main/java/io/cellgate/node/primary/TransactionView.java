package io.cellgate.node.primary;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardView;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.service.ProgramRunner;
import io.cellgate.node.state.ForwardingCursor;
import io.cellgate.node.state.IntentIndex;
import io.cellgate.node.state.Suspension;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.storage.MergeCursor;
import io.cellgate.storage.Version;
import io.cellgate.storage.VersionChain;
import io.cellgate.storage.VersionStore;
import io.cellgate.storage.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a program inside a transaction. Its reads and writes join the transaction only by
 * {@link #keepReads} and {@link #keepWrites}, so a run that is suspended leaves only its locks.
 */
final class TransactionView implements ShardView {
  /** A transaction larger than this waits for memory before small ones do. */
  private static final long BULK_BYTES = 32 << 10;

  private final NodeContext context;
  private final CommitParticipant commits;
  private final LockTable locks;
  private final OpenTransaction transaction;
  private final VersionStore versions;
  private final long snapshot;

  /** Intents up to here block: they are in the snapshot, or may have been acknowledged already. */
  private final long blockingPosition;

  private final NavigableMap<byte[], Write> writes = new TreeMap<>(KeyRange.KEY_ORDER);
  private final List<KeyRange> discardedRanges = new ArrayList<>(0);
  private final List<Supplier<KeyRange>> reads = new ArrayList<>();

  private long writeBytes;
  private long requiredSnapshot;

  TransactionView(
      NodeContext context,
      CommitParticipant commits,
      LockTable locks,
      OpenTransaction transaction) {
    this.context = context;
    this.commits = commits;
    this.locks = locks;
    this.transaction = transaction;
    this.versions = context.state().getVersions();
    this.snapshot = transaction.snapshot;
    this.blockingPosition = Math.max(snapshot, transaction.uncertaintyLimit);
    this.requiredSnapshot = snapshot;
  }

  /**
   * Returns the lowest snapshot for which this run's result holds. If it is above the snapshot the
   * result is void. The run still continues to its end, to take all its locks in one pass.
   */
  long getRequiredSnapshot() {
    return requiredSnapshot;
  }

  void keepReads(int batch) {
    reads.forEach(read -> transaction.addRead(batch, read.get()));
  }

  void keepWrites(int batch) {
    writes.values().forEach(write -> transaction.addWrite(batch, write));
    discardedRanges.forEach(range -> transaction.addDiscardedRange(batch, range));
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Write own = findOwnWrite(key);
    if (own != null) {

      return own.value();
    }
    reads.add(() -> KeyRange.ofKey(key));
    return readAtSnapshot(key);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    Cursor committed = versions.scan(range, descending, snapshot, this::checkUncertainty);
    Cursor withEarlierBatches = MergeCursor.merge(committed, transaction.writes, range, descending);
    Cursor merged =
        MergeCursor.merge(
            withEarlierBatches, new TreeMap<>(range.selectFrom(writes)), range, descending);
    Cursor decided =
        context.state().getInDoubt().guard(merged, range, descending, blockingPosition);
    var cursor =
        new RecordingCursor(
            commits.getUnapplied().guard(decided, range, descending, blockingPosition),
            range,
            descending);
    reads.add(cursor::getVisitedRange);
    return cursor;
  }

  @Override
  public void requireValue(byte[] key, byte[] expectedValue) {
    Write own = findOwnWrite(key);
    if (Arrays.equals(own == null ? readAtSnapshot(key) : own.value(), expectedValue)) {
      if (own == null) {
        transaction.guards.putIfAbsent(new ByteKey(key), expectedValue);
      }
      return;
    }
    VersionChain chain = versions.findChain(key);
    if (own == null
        && chain != null
        && Arrays.equals(chain.getNewest().write().value(), expectedValue)) {
      requireSnapshot(chain.getNewest().commitPosition());
    }
    throw ProgramRunner.createGuardError();
  }

  @Override
  public byte @Nullable [] getForUpdate(byte[] key) {

    Write newest = lockKey(key);
    return newest == null ? versions.get(key, Long.MAX_VALUE) : newest.value();
  }

  @Override
  public byte @Nullable [] getLatest(byte[] key) {
    IntentIndex.Entry unapplied = commits.getUnapplied().findNewestDecided(key);
    return unapplied == null ? versions.get(key, Long.MAX_VALUE) : unapplied.write().value();
  }

  @Override
  public long getRecoveryEpoch() {
    return RecoveryEpoch.fromTerm(context.state().getApplied().term());
  }

  @Override
  public void put(byte[] key, byte[] value) {
    addWrite(new Write(key, value));
  }

  @Override
  public void delete(byte[] key) {
    addWrite(new Write(key, null));
  }

  @Override
  public void discardRange(KeyRange range) {
    discardedRanges.add(range);
  }

  private void addWrite(Write write) {
    writeBytes += write.getMemoryBytes();
    long transactionBytes = transaction.getMemoryBytes() + writeBytes;
    long usedBytes = versions.getMemoryBytes() + commits.getUnappliedBytes();
    if (usedBytes > context.limits().historyBytes() * (transactionBytes > BULK_BYTES ? 1 : 2)) {
      throw new Suspension.OnMemory();
    }
    lockKey(write.key());
    writes.put(write.key(), write);
  }

  /** Locks {@code key} and returns its newest write, or null if only the engine has it. */
  private @Nullable Write lockKey(byte[] key) {
    if (transaction.getMemoryBytes() + writeBytes > context.limits().maxTransactionBytes()) {
      throw ClusterError.TRANSACTION_TOO_LARGE.toException(
          "The transaction's writes and locks on shard %d exceed %d bytes; split it"
              .formatted(context.spec().shard(), context.limits().maxTransactionBytes()));
    }
    if (!locks.tryAcquire(key, transaction.owner)) {
      throw new Suspension.OnLock(key);
    }
    Write own = findOwnWrite(key);
    if (own != null) {
      return own;
    }
    IntentIndex.Entry unapplied = commits.getUnapplied().findNewestDecided(key);
    if (unapplied != null) {
      requireSnapshot(unapplied.intent().getCommitPosition());
      transaction.dependencyIndex =
          Math.max(transaction.dependencyIndex, unapplied.intent().getDependencyIndex());
      return unapplied.write();
    }
    VersionChain chain = versions.findChain(key);
    if (chain == null) {
      return null;
    }
    requireSnapshot(chain.getNewest().commitPosition());
    return chain.getNewest().write();
  }

  private @Nullable Write findOwnWrite(byte[] key) {
    Write write = writes.get(key);
    return write == null ? transaction.writes.get(key) : write;
  }

  private byte @Nullable [] readAtSnapshot(byte[] key) {
    context.state().getInDoubt().check(key, blockingPosition);
    commits.getUnapplied().check(key, blockingPosition);
    VersionChain chain = versions.findChain(key);
    if (chain != null) {
      checkUncertainty(chain);
    }
    return versions.get(key, snapshot);
  }

  private void checkUncertainty(VersionChain chain) {
    for (Version version = chain.findAbove(snapshot);
        version != null && version.localPosition() <= transaction.uncertaintyLimit;
        version = chain.findAbove(version.commitPosition())) {
      requireSnapshot(version.commitPosition());
    }
  }

  private void requireSnapshot(long position) {
    requiredSnapshot = Math.max(requiredSnapshot, position);
  }

  /** Remembers how far a scan went, so that only that part joins the read set. */
  private static final class RecordingCursor extends ForwardingCursor {
    private final KeyRange range;
    private final boolean descending;
    private byte @Nullable [] lastKey;

    RecordingCursor(Cursor delegate, KeyRange range, boolean descending) {
      super(delegate);
      this.range = range;
      this.descending = descending;
    }

    @Override
    public boolean advance() {
      lastKey = super.advance() ? getKey() : null;
      return lastKey != null;
    }

    KeyRange getVisitedRange() {
      return lastKey == null ? range : range.getPartThrough(lastKey, descending);
    }
  }
}
