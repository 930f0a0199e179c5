package io.cellgate.node.state;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.storage.Write;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The writes of one log entry that readers cannot see yet, and the requests that wait for them. */
public final class Intent {
  public static final long UNDECIDED = 0;

  private static final Comparator<Write> WRITE_ORDER =
      Comparator.comparing(Write::key, KeyRange.KEY_ORDER);

  private final List<Write> writes;
  private final long position;
  private final long commitPosition;
  private final long dependencyIndex;
  private final Set<Runnable> waiters = new LinkedHashSet<>();

  /**
   * Creates an intent.
   *
   * @param writes in key order
   * @param position of the commit or PREPARE entry; reads below it are not affected
   * @param commitPosition {@link #UNDECIDED} for a PREPARE
   * @param dependencyIndex the entry that must commit before these values may leave the node
   */
  public Intent(List<Write> writes, long position, long commitPosition, long dependencyIndex) {
    this.writes = writes;
    this.position = position;
    this.commitPosition = commitPosition;
    this.dependencyIndex = dependencyIndex;
  }

  List<Write> getWrites() {
    return writes;
  }

  @Nullable Write findWrite(byte[] key) {
    int index = searchKey(key);
    return index < 0 ? null : writes.get(index);
  }

  /** Returns the first write that a scan of {@code range} meets, or null. */
  @Nullable Write findFirstWrite(KeyRange range, boolean descending) {
    int found = searchKey(descending ? range.end() : range.start());
    int index = (found < 0 ? -found - 1 : found) - (descending ? 1 : 0);
    return index >= 0 && index < writes.size() && range.contains(writes.get(index).key())
        ? writes.get(index)
        : null;
  }

  private int searchKey(byte[] key) {
    return Collections.binarySearch(writes, new Write(key, null), WRITE_ORDER);
  }

  public long getPosition() {
    return position;
  }

  public long getCommitPosition() {
    return commitPosition;
  }

  public long getDependencyIndex() {
    return dependencyIndex;
  }

  /** Runs {@code waiter} when this intent is removed. It must only schedule work. */
  public Cancellable addWaiter(Runnable waiter) {
    waiters.add(waiter);
    return () -> waiters.remove(waiter);
  }

  void notifyWaiters() {
    List.copyOf(waiters).forEach(Runnable::run);
  }
}
