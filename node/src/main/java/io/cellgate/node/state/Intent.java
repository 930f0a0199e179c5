package io.cellgate.node.state;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.storage.SortedWrites;
import io.cellgate.storage.Write;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The writes of one log entry that readers cannot see yet, and the requests that wait for them. */
public final class Intent {
  public static final long UNDECIDED = 0;

  private final SortedWrites writes;
  private final long position;
  private final long dependencyIndex;
  private final Set<Runnable> waiters = new LinkedHashSet<>(0);
  private long commitPosition;
  private boolean readable = true;

  /** The highest cut at which a router was asked to look up the outcome. */
  private long lookupPosition;

  /** Another participant has no PREPARE up to here, so any commit is above it. */
  private long absentPosition;

  /**
   * Creates an intent.
   *
   * @param writes in key order
   * @param position of the commit or PREPARE entry; reads below it are not affected
   * @param commitPosition {@link #UNDECIDED} for a PREPARE
   * @param dependencyIndex the entry that must commit before these values may leave the node
   */
  public Intent(List<Write> writes, long position, long commitPosition, long dependencyIndex) {
    this.writes = new SortedWrites(writes);
    this.position = position;
    this.commitPosition = commitPosition;
    this.dependencyIndex = dependencyIndex;
  }

  /** Creates an undecided intent whose writes are not in memory, so that reading one must wait. */
  public static Intent createUnreadable(long position) {
    Intent intent = new Intent(List.of(), position, UNDECIDED, 0);
    intent.readable = false;
    return intent;
  }

  List<Write> getWrites() {
    return writes.writes();
  }

  public @Nullable Write findWrite(byte[] key) {
    if (!readable) {
      throw new Suspension.OnIntent(this);
    }
    return writes.findWrite(key);
  }

  /** Returns the first write that a scan of {@code range} meets, or null. */
  @Nullable Write findFirstWrite(KeyRange range, boolean descending) {
    List<Write> selected = selectWrites(range, descending);
    return selected.isEmpty() ? null : selected.getFirst();
  }

  /** Returns a view of the writes in {@code range}, in the order of a scan. */
  public List<Write> selectWrites(KeyRange range, boolean descending) {
    return writes.selectWrites(range, descending);
  }

  public long getPosition() {
    return position;
  }

  public long getCommitPosition() {
    return commitPosition;
  }

  /** Returns whether the writes are known to be in the cut {@code cutPosition}. */
  public boolean isCommittedAt(long cutPosition) {
    return commitPosition != UNDECIDED && commitPosition <= cutPosition;
  }

  /** Returns whether the writes may or may not be in the cut {@code cutPosition}. */
  public boolean isUndecidedAt(long cutPosition) {
    return commitPosition == UNDECIDED && position <= cutPosition;
  }

  /** Returns whether undecided writes are known not to be in the cut {@code cutPosition}. */
  public boolean isAbsentAt(long cutPosition) {
    return cutPosition <= absentPosition;
  }

  void markAbsentThrough(long cutPosition) {
    absentPosition = Math.max(absentPosition, cutPosition);
    notifyWaiters();
  }

  void markCommitted(long newCommitPosition) {
    commitPosition = newCommitPosition;
    notifyWaiters();
  }

  void markUndecided() {
    commitPosition = UNDECIDED;
    lookupPosition = 0;
  }

  /** Returns whether no earlier call passed a cut as high as {@code cutPosition}. */
  public boolean raiseLookupPosition(long cutPosition) {
    boolean raised = cutPosition > lookupPosition;
    lookupPosition = Math.max(lookupPosition, cutPosition);
    return raised;
  }

  public long getDependencyIndex() {
    return dependencyIndex;
  }

  /**
   * Runs {@code waiter} once, when this intent is removed or decided. It must only schedule work.
   */
  public Cancellable addWaiter(Runnable waiter) {
    waiters.add(waiter);
    return () -> waiters.remove(waiter);
  }

  public void notifyWaiters() {
    if (waiters.isEmpty()) {
      return;
    }
    List<Runnable> notified = List.copyOf(waiters);
    waiters.clear();
    notified.forEach(Runnable::run);
  }
}
