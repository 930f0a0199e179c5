package io.cellgate.node.primary;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.LockMode;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.LockingReader;
import io.cellgate.core.shard.ShardView;
import io.cellgate.core.shard.TableFileOptions;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.service.ProgramRunner;
import io.cellgate.node.state.ForwardingCursor;
import io.cellgate.node.state.Suspension;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.replication.consensus.RateLimiter;
import io.cellgate.storage.Version;
import io.cellgate.storage.VersionChain;
import io.cellgate.storage.VersionStore;
import io.cellgate.storage.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a program inside a transaction. Its reads and writes join the transaction only by
 * {@link #keepReads} and {@link #keepWrites}, so a run that is suspended leaves only its locks.
 */
final class TransactionView implements ShardView {
  private final NodeContext context;
  private final PrimaryTerm term;
  private final CommitParticipant commits;
  private final OpenTransaction transaction;
  private final VersionStore versions;
  private final long snapshot;
  private final PendingWrites writes;
  private final CurrentReader current;
  private final List<Supplier<KeyRange>> reads = new ArrayList<>();
  private final Map<ByteKey, byte[]> guards = new LinkedHashMap<>(2);
  private List<byte[]> imagePrefixes = List.of();
  private long requiredSnapshot;

  /** Whether only plain reads of keys without an evicted change can be served. */
  private final boolean isBelowFloor;

  TransactionView(NodeContext context, PrimaryTerm term, OpenTransaction transaction) {
    this.context = context;
    this.term = term;
    this.commits = term.getCommits();
    this.transaction = transaction;
    this.versions = context.state().getVersions();
    this.snapshot = transaction.snapshot;
    this.requiredSnapshot = snapshot;
    this.isBelowFloor = snapshot < versions.getFloorPosition();
    this.writes = new PendingWrites(transaction);
    this.current = new CurrentReader(context, term, transaction, writes);
  }

  /**
   * Returns the lowest snapshot for which this run's result holds. If it is above the snapshot the
   * result is void. The run still continues to its end, to take all its locks in one pass.
   */
  long getRequiredSnapshot() {
    long required =
        transaction.statement.defersMove() && reads.isEmpty()
            ? requiredSnapshot
            : Math.max(requiredSnapshot, current.getRequiredSnapshot());
    // As in InnoDB, a statement that locks and reads takes its snapshot after it has the locks.
    boolean usesSnapshot =
        !reads.isEmpty() || transaction.statement.isolation() == IsolationLevel.REPEATABLE_READ;
    return transaction.takesSnapshot && usesSnapshot
        ? Math.max(required, transaction.previousHolderPosition)
        : required;
  }

  /** Returns the position of the newest current row that was read. */
  long getCurrentPosition() {
    return current.getRequiredSnapshot();
  }

  /** Returns whether a later cut can change the result although the transaction keeps its locks. */
  boolean hasUnlockedReads() {
    return !reads.isEmpty() || current.hasUnlockedReads();
  }

  void keepReads(int batch) {
    reads.forEach(read -> transaction.addRead(batch, read.get()));
  }

  /** Keeps the guards too, which the commit of these writes depends on. */
  void keepWrites(int batch) {
    writes.addToTransaction(batch);
    keepGuards();
  }

  void keepGuards() {
    guards.forEach((key, value) -> transaction.addGuard(key, value, snapshot));
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    if (isSerializable()) {
      return getCurrentReader().get(key, Locking.SHARED);
    }
    Write own = writes.find(key);
    if (own != null) {
      return own.value();
    }
    reads.add(() -> KeyRange.ofKey(key));
    return readAtSnapshot(key, transaction.uncertaintyLimit);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    if (isSerializable()) {
      return getCurrentReader().scan(range, descending, Locking.SHARED);
    }
    requireReadable(range);
    Cursor committed =
        versions.scan(
            range,
            descending,
            snapshot,
            chain -> checkUncertainty(chain, transaction.uncertaintyLimit));
    Cursor merged = writes.mergeInto(committed, range, descending);
    long blockingPosition = getBlockingPosition(transaction.uncertaintyLimit);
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
    Write own = writes.find(key);
    // Current rows belong to the table version of the statement's start, however old the snapshot.
    long limit =
        transaction.statement.needsCurrentGuards()
            ? transaction.statementLimit
            : transaction.uncertaintyLimit;
    if (Arrays.equals(own == null ? readAtSnapshot(key, limit) : own.value(), expectedValue)) {
      if (own == null) {
        guards.putIfAbsent(new ByteKey(key), expectedValue);
      }
      return;
    }
    VersionChain chain = versions.findChain(key);
    if (own == null
        && !transaction.statement.repeatsSnapshot()
        && chain != null
        && Arrays.equals(chain.getNewest().write().value(), expectedValue)) {
      requireSnapshot(chain.getNewest().commitPosition());
    }
    throw ProgramRunner.createGuardError();
  }

  @Override
  public LockingReader getLockingReader() {
    return getCurrentReader();
  }

  @Override
  public byte @Nullable [] getForUpdate(byte[] key) {
    return getCurrentReader().getForUpdate(key);
  }

  @Override
  public byte @Nullable [] getLatest(byte[] key) {
    return getCurrentReader().getLatest(key);
  }

  @Override
  public long getClockPosition() {
    return context.clock().getPosition();
  }

  @Override
  public long getProcessStartPosition() {
    return context.clock().getStartPosition();
  }

  @Override
  public long getRecoveryEpoch() {
    return RecoveryEpoch.fromTerm(context.state().getApplied().term());
  }

  @Override
  public void keepBeforeImages(byte[] keyPrefix) {
    if (!needsBeforeImage(keyPrefix)) {
      imagePrefixes = new ArrayList<>(imagePrefixes);
      imagePrefixes.add(keyPrefix);
    }
  }

  private boolean needsBeforeImage(byte[] key) {
    for (byte[] prefix : imagePrefixes) {
      if (key.length >= prefix.length
          && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)) {
        return true;
      }
    }
    return false;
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
    writes.discardRange(range);
  }

  @Override
  public void ingestFile(KeyRange range, byte[] file) {
    if (file.length > context.limits().maxTransactionBytes()) {
      throw ClusterError.TRANSACTION_TOO_LARGE.toException(
          "A table file of %d bytes exceeds the limit of shard %d, which is %d"
              .formatted(
                  file.length, context.spec().shard(), context.limits().maxTransactionBytes()));
    }
    if (term.getAdmission(/* isBulk= */ true).isBlocked(transaction.owner.id)) {
      throw new Suspension.OnMemory(/* isBulk= */ true);
    }
    writes.setFile(new OpenTransaction.IngestedFile(range, file));
  }

  @Override
  public TableFileOptions getTableFileOptions() {
    return new TableFileOptions(
        context.limits().maxTransactionBytes() / 4, context.state().hasWholeIndexMemory());
  }

  /** A lock takes a key without a version in memory for unchanged since the snapshot. */
  private CurrentReader getCurrentReader() {
    if (isBelowFloor) {
      throw voidExpiredRun();
    }
    return current;
  }

  private void requireReadable(KeyRange range) {
    if (!versions.isReadable(range, snapshot)) {
      throw voidExpiredRun();
    }
  }

  /** Returns an error that only ends the program, since the run is repeated at a later snapshot. */
  private DatabaseException voidExpiredRun() {
    requireSnapshot(Math.max(context.state().getClosedPosition(), versions.getFloorPosition()));
    return ClusterError.CONFLICT.toException("The snapshot has expired");
  }

  private boolean isSerializable() {
    return transaction.statement.isolation() == IsolationLevel.SERIALIZABLE;
  }

  private void addWrite(Write write) {
    boolean needsImage = needsBeforeImage(write.key()) && writes.find(write.key()) == null;
    writes.add(write);
    long transactionBytes = writes.getTransactionBytes();
    boolean isBulk = transactionBytes > WriteAdmission.BULK_BYTES;
    if (term.getAdmission(isBulk).isBlocked(transaction.owner.id)
        && !tryOvertakeBulkWrites(write, transactionBytes)) {
      throw new Suspension.OnMemory(isBulk);
    }
    getCurrentReader()
        .lockKey(new LockRequest(write.key(), LockMode.EXCLUSIVE, write.value() != null));
    if (needsImage) {
      // The lock keeps this value current. After a rollback, the next write records it again.
      transaction.setBeforeImage(new Write(write.key(), current.getLatest(write.key())));
    }
  }

  /** A medium transaction counts as small, at a rate that cannot starve large ones. */
  private boolean tryOvertakeBulkWrites(Write write, long transactionBytes) {
    RateLimiter rate = context.loop().getBudgets().mediumWriteRate();
    if (transactionBytes > WriteAdmission.MAX_MEDIUM_BYTES
        || term.getAdmission(/* isBulk= */ false).isBlocked(transaction.owner.id)
        || !rate.hasCapacity(context.loop().nanoTime())) {
      return false;
    }
    rate.consume(write.getMemoryBytes());
    return true;
  }

  private byte @Nullable [] readAtSnapshot(byte[] key, long uncertaintyLimit) {
    if (isBelowFloor) {
      requireReadable(KeyRange.ofKey(key));
    }
    long blockingPosition = getBlockingPosition(uncertaintyLimit);
    context.state().getInDoubt().check(key, blockingPosition);
    commits.getUnapplied().check(key, blockingPosition);
    VersionChain chain = versions.findChain(key);
    if (chain != null) {
      checkUncertainty(chain, uncertaintyLimit);
    }
    return versions.get(key, snapshot);
  }

  /** Intents up to here block: they are in the snapshot, or may have been acknowledged already. */
  private long getBlockingPosition(long uncertaintyLimit) {
    return Math.max(snapshot, uncertaintyLimit);
  }

  private void checkUncertainty(VersionChain chain, long uncertaintyLimit) {
    for (Version version = chain.findAbove(snapshot);
        version != null && version.localPosition() <= uncertaintyLimit;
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
