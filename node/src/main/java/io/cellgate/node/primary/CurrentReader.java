package io.cellgate.node.primary;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.LockMode;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.Locking.WaitPolicy;
import io.cellgate.core.shard.LockingReader;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.Intent;
import io.cellgate.node.state.IntentIndex;
import io.cellgate.node.state.RangeLock;
import io.cellgate.node.state.Suspension;
import io.cellgate.storage.MergeCursor;
import io.cellgate.storage.VersionChain;
import io.cellgate.storage.VersionStore;
import io.cellgate.storage.Write;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The locks and the current rows of one {@link TransactionView}. A current row can be appended and
 * not yet committed, since a commit passes its locks on when it is appended.
 */
final class CurrentReader implements LockingReader {
  private final NodeContext context;
  private final PrimaryTerm term;
  private final CommitParticipant commits;
  private final LockTable locks;
  private final OpenTransaction transaction;
  private final PendingWrites writes;
  private final VersionStore versions;
  private final boolean isReadCommitted;
  private byte @Nullable [] scanKey;
  private long requiredSnapshot;
  private boolean hasUnlockedReads;
  private boolean hasWaitingReads;
  private boolean ignoresPreviousHolders;

  /** The lock that the last {@link #get} took for the statement, until a row lock replaces it. */
  private @Nullable RangeLock lastKeyRange;

  CurrentReader(
      NodeContext context, PrimaryTerm term, OpenTransaction transaction, PendingWrites writes) {
    this.context = context;
    this.term = term;
    this.commits = term.getCommits();
    this.locks = term.getLocks();
    this.transaction = transaction;
    this.writes = writes;
    this.versions = context.state().getVersions();
    this.isReadCommitted = transaction.statement.isolation() == IsolationLevel.READ_COMMITTED;
  }

  /** Returns the lowest snapshot that has all the rows that were returned. */
  long getRequiredSnapshot() {
    return requiredSnapshot;
  }

  /** Returns whether the result needs one cut, and depends on keys that are not locked. */
  boolean hasUnlockedReads() {
    return hasUnlockedReads;
  }

  /** Locks {@code key} for a write that may create it, and returns its current value. */
  byte @Nullable [] getForUpdate(byte[] key) {
    byte[] value = readValue(key);
    lockKey(new LockRequest(key, LockMode.EXCLUSIVE, value == null));
    return value;
  }

  /** Takes a key lock or suspends, and makes the snapshot cover the key's current version. */
  void lockKey(LockRequest request) {
    checkMemory();
    byte[] key = request.key();
    if (!locks.findBlockers(request, transaction.owner).isEmpty()) {
      // Only a blocked write pays for the read that tells an update from an insert.
      if (request.inserts() && (transaction.writes.containsKey(key) || getLatest(key) != null)) {
        lockKey(new LockRequest(key, request.mode()));
        return;
      }
      throw createSuspension(request);
    }
    if (locks.grant(key, request.mode(), transaction.owner) || transaction.claimKey(key)) {
      coverPreviousHolders();
      if (scanKey != null) {
        transaction.scanLocks.addLock(scanKey, key);
      }
    } else {
      transaction.scanLocks.recordUse(scanKey, key);
    }
    coverVersion(key);
  }

  @Override
  public byte @Nullable [] get(byte[] key, Locking locking) {
    startRead(locking);
    transaction.scanLocks.recordUse(scanKey, key);
    byte[] value = readValue(key);
    LockMode mode = value == null ? LockMode.GAP : locking.mode();
    List<LockOwner> blockers = checkConflict(key, mode, locking, false);
    if (!blockers.isEmpty() && locking.waitPolicy() == WaitPolicy.SKIP_LOCKED) {
      return predictValue(key, value, blockers);
    }
    if (!locksRanges(locking) || (value != null && mode == LockMode.GAP)) {
      coverVersion(key);
      if (value != null) {
        lockCheckedRange(KeyRange.ofKey(key), locking);
      }
    } else if (value == null) {
      coverRange(KeyRange.ofKey(key), locking.toGapLocking());
    } else {
      lockVisitedRow(key, locking);
    }
    return value;
  }

  /** At READ COMMITTED, a row that does not match stays locked only until the statement ends. */
  private void lockVisitedRow(byte[] key, Locking locking) {
    if (!isReadCommitted) {
      lockKey(new LockRequest(key, locking.mode()));
      return;
    }
    coverVersion(key);
    if (locks.hasExclusiveLock(key, transaction.owner) && !transaction.hasUnclaimedKeys()) {
      return;
    }
    RangeLock lock = new RangeLock(KeyRange.ofKey(key), locking.mode());
    if (locks.grant(lock, transaction.owner)) {
      lastKeyRange = lock;
      coverPreviousHolders();
    }
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending, Locking locking) {
    return scan(range, descending, locking, _ -> true);
  }

  @Override
  public Cursor scan(
      KeyRange range, boolean descending, Locking locking, Predicate<byte[]> mayMatch) {
    startRead(locking);
    transaction.unreportedKeys.addAllKeys();
    if (transaction.blocksInserts) {
      locks.grant(new RangeLock(range, LockMode.GAP), transaction.owner);
    }
    Cursor applied = versions.scan(range, descending, Long.MAX_VALUE, _ -> {});
    IntentIndex unapplied = commits.getUnapplied();
    Iterable<Write> unappliedWrites =
        () ->
            unapplied.findNewestDecided(range, descending).map(IntentIndex.Entry::write).iterator();
    Cursor appended = MergeCursor.merge(applied, unappliedWrites, descending);
    return new LockingCursor(
        writes.mergeInto(appended, range, descending), range, descending, locking, mayMatch, this);
  }

  @Override
  public boolean lockRow(byte[] key, Locking locking) {
    LockRequest request = new LockRequest(key, locking.mode());
    if (locking.waitPolicy() == WaitPolicy.SKIP_LOCKED) {
      List<LockOwner> blockers = locks.findBlockers(request, transaction.owner);
      if (!blockers.isEmpty()) {
        awaitAcknowledged(blockers);
        return false;
      }
    }
    if (isReadCommitted) {
      lockKey(request);
      if (lastKeyRange != null
          && lastKeyRange.range().contains(key)
          && locking.mode().covers(lastKeyRange.mode())) {
        locks.removeRangeIfLast(transaction.owner, lastKeyRange);
      }
    }
    return true;
  }

  @Override
  public void ignorePreviousHolders() {
    ignoresPreviousHolders = true;
  }

  @Override
  public void setScanKey(byte[] key) {
    scanKey = key;
  }

  @Override
  public void unlockSurplus(KeyRange range) {
    locks.releaseKeys(transaction.owner, transaction.scanLocks.removeLocks(range));
    locks.releaseRanges(transaction.owner, transaction.getStatementRangeIndex(), range);
  }

  /**
   * The semi-consistent read of a scan that locks ranges. Its range lock keeps the holders of
   * {@code key} from writing it again before the statement ends. So if neither the current value
   * nor one that they can commit matches, the row matches at no cut of the statement.
   */
  boolean canPassLockedKey(byte[] key, LockMode mode, Locking locking, Predicate<byte[]> mayMatch) {
    if (!isReadCommitted
        || !locksRanges(locking)
        || locking.waitPolicy() != WaitPolicy.WAIT_IF_MATCHING) {
      return false;
    }
    List<LockOwner> holders =
        locks.findConflictingHolders(new LockRequest(key, mode), transaction.owner);
    for (LockOwner holder : holders) {
      OpenTransaction other = term.findTransaction(holder);
      if (other == null || !canBlockRewrite(other, key) || other.mayCommitValue(key, mayMatch)) {
        return false;
      }
    }
    if (holders.isEmpty()) {
      return false;
    }
    byte[] value = readValue(key);
    return value == null || !mayMatch.test(value);
  }

  /**
   * A holder that has only locked {@code key} is about to write it, and would deadlock with a scan
   * that then waits for another of its rows. Another scan that locks ranges waits for this one
   * anyway, and has discarded the writes of the page that it repeats.
   */
  private boolean canBlockRewrite(OpenTransaction holder, byte[] key) {
    if (holder.statement.locksRanges() && locks.hasRangeLock(key, holder.owner)) {
      // That scan is ahead of this one, and asks for the key again if it repeats its page.
      return false;
    }
    return holder.writes.containsKey(key)
        || (holder.running != null
            && holder.statement.locksRanges()
            && locks.hasKeyLock(key, holder.owner));
  }

  /**
   * Returns the owners that block {@code key}, if the program is to see the row before {@link
   * #lockRow} decides. Any other conflict suspends or fails the program.
   */
  List<LockOwner> checkConflict(byte[] key, LockMode mode, Locking locking, boolean isScannedRow) {
    if (locking.waitPolicy() == WaitPolicy.NOWAIT
        || locking.waitPolicy() == WaitPolicy.SKIP_LOCKED) {
      // A reservation may only delay others. No transaction has locked its row.
      locks.cancelOtherReservation(key, transaction.owner);
    }
    LockRequest request = new LockRequest(key, mode);
    // A check that leads to no lock overtakes nobody.
    List<LockOwner> blockers =
        request.checksGap() && !locksRanges(locking)
            ? locks.findConflictingHolders(request, transaction.owner)
            : locks.findBlockers(request, transaction.owner);
    if (blockers.isEmpty()) {
      return blockers;
    }
    return switch (locking.waitPolicy()) {
      case SKIP_LOCKED -> blockers;
      case NOWAIT -> {
        awaitAcknowledged(blockers);
        throw ClusterError.LOCK_NOWAIT.toException(
            "Statement aborted because lock(s) could not be acquired immediately and NOWAIT is set.");
      }
      case WAIT, WAIT_IF_MATCHING -> {
        if (locking.waitPolicy() == WaitPolicy.WAIT_IF_MATCHING
            && isScannedRow
            && !locksRanges(locking)
            && blockers.stream().allMatch(blocker -> blocker.prepare == null)) {
          yield blockers;
        }
        throw createSuspension(new LockRequest(key, locking.mode(), false, request.checksGap()));
      }
    };
  }

  /**
   * Returns the value of a blocked row if its possibly acknowledged holders have committed. SKIP
   * LOCKED waits for their outcome only if that value matches.
   */
  byte @Nullable [] predictValue(byte[] key, byte @Nullable [] value, List<LockOwner> blockers) {
    Intent prepare = findAcknowledgedPrepare(blockers);
    Write write = prepare == null ? null : prepare.findWrite(key);
    return write == null ? value : write.value();
  }

  /** Suspends if a client may know that {@code blockers} have committed, and so hold no locks. */
  void awaitAcknowledged(List<LockOwner> blockers) {
    Intent prepare = findAcknowledgedPrepare(blockers);
    if (prepare != null) {
      throw new Suspension.OnIntent(prepare);
    }
  }

  private @Nullable Intent findAcknowledgedPrepare(List<LockOwner> blockers) {
    for (LockOwner blocker : blockers) {
      if (blocker.prepare == null || blocker.prepare.getPosition() > transaction.statementLimit) {
        return null;
      }
    }
    return requireNonNull(blockers.getFirst().prepare);
  }

  byte @Nullable [] findPendingKey(KeyRange range, boolean descending, Locking locking) {
    return locksRanges(locking)
        ? locks.findBlockedGapKey(range, descending, transaction.owner)
        : locks.findExclusiveKey(range, descending, transaction.owner);
  }

  /** Records that {@code range} was read, and that nothing in it blocks {@code locking}. */
  void coverRange(KeyRange range, Locking locking) {
    if (!locksRanges(locking) && locking.waitPolicy() == WaitPolicy.SKIP_LOCKED) {
      // It may miss any row that it does not lock, so it need not wait for their writes to commit.
      return;
    }
    lockCheckedRange(range, locking);
    commits.getUnapplied().findNewestDecided(range, false).forEach(this::coverUnapplied);
    for (VersionChain chain : versions.findChainsAbove(range, transaction.snapshot)) {
      requireSnapshot(chain.getNewest().commitPosition());
    }
    if (locksRanges(locking)
        && locks.grant(new RangeLock(range, locking.mode()), transaction.owner)) {
      coverPreviousHolders();
    }
  }

  /**
   * Keeps writers out of {@code range} until a starved batch ends, so that its next run gets at
   * least as far. The result does not rely on this lock. Other wait policies can pass locked rows.
   */
  private void lockCheckedRange(KeyRange range, Locking locking) {
    if (transaction.locksCheckedRows
        && !locksRanges(locking)
        && locking.waitPolicy() == WaitPolicy.WAIT) {
      locks.grant(new RangeLock(range, locking.mode()), transaction.owner);
    }
  }

  private void coverVersion(byte[] key) {
    IntentIndex.Entry unapplied = commits.getUnapplied().findNewestDecided(key);
    if (unapplied != null) {
      coverUnapplied(unapplied);
      return;
    }
    VersionChain chain = versions.findChain(key);
    if (chain != null) {
      requireSnapshot(chain.getNewest().commitPosition());
    }
  }

  private void coverUnapplied(IntentIndex.Entry entry) {
    requireSnapshot(entry.intent().getCommitPosition());
    transaction.dependencyIndex =
        Math.max(transaction.dependencyIndex, entry.intent().getDependencyIndex());
  }

  /** A previous holder may have written on other shards, which the statement must then see. */
  private void coverPreviousHolders() {
    transaction.previousHolderPosition = commits.getReleasePosition();
    if (isReadCommitted && hasWaitingReads && !ignoresPreviousHolders) {
      requireSnapshot(commits.getReleasePosition());
    }
  }

  /** At READ COMMITTED, SKIP LOCKED may miss any row, so it needs no range. */
  private boolean locksRanges(Locking locking) {
    return !isReadCommitted
        || (transaction.statement.locksRanges() && locking.waitPolicy() != WaitPolicy.SKIP_LOCKED);
  }

  private void startRead(Locking locking) {
    checkMemory();
    boolean waits = locking.waitPolicy() != WaitPolicy.SKIP_LOCKED;
    hasWaitingReads |= waits;
    hasUnlockedReads |= waits && !locksRanges(locking);
    if (transaction.hasUnclaimedKeys()) {
      coverPreviousHolders();
    }
  }

  private byte @Nullable [] readValue(byte[] key) {
    transaction.unreportedKeys.add(key, context.limits().keyLists().maxTransactionKeys());
    Write own = writes.find(key);
    return own == null ? getLatest(key) : own.value();
  }

  /** Returns the current value of {@code key} without the transaction's own writes. */
  byte @Nullable [] getLatest(byte[] key) {
    IntentIndex.Entry unapplied = commits.getUnapplied().findNewestDecided(key);
    return unapplied == null ? versions.get(key, Long.MAX_VALUE) : unapplied.write().value();
  }

  private static Suspension createSuspension(LockRequest request) {
    return new Suspension.OnLock(
        request.key(), request.mode(), request.inserts(), request.checksGap());
  }

  private void checkMemory() {
    if (writes.getTransactionBytes() > context.limits().maxTransactionBytes()) {
      throw ClusterError.TRANSACTION_TOO_LARGE.toException(
          "The transaction's writes and locks on shard %d exceed %d bytes; split it"
              .formatted(context.spec().shard(), context.limits().maxTransactionBytes()));
    }
  }

  private void requireSnapshot(long position) {
    requiredSnapshot = Math.max(requiredSnapshot, position);
  }
}
