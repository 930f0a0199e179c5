package io.cellgate.node.state;

import io.cellgate.core.collection.LongRowDeque;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * A shard's recent single-shard commits in log order. Every write adds one and few are ever found,
 * so they have no index: a commit is above its id's position, which ends the search.
 */
final class SingleShardOutcomes {
  private static final int COMMIT_POSITION = 0;
  private static final int ID_POSITION = 1;
  private static final int ID_NONCE = 2;

  /** An upper bound on the heap of one commit, beyond its output. */
  private static final int OVERHEAD_BYTES = 128;

  /** The output of the commits from {@code firstPosition} up to the next run. */
  private record OutputRun(long firstPosition, byte[] output) {}

  private final LongRowDeque commits = new LongRowDeque(3);
  private final Deque<OutputRun> outputs = new ArrayDeque<>();
  private long floor;
  private long outputBytes;

  SingleShardOutcomes(long floor) {
    this.floor = floor;
  }

  /** Returns a position above which no commit is missing. */
  long getFloor() {
    return floor;
  }

  void add(TransactionId id, long position, byte[] output) {
    int row = commits.addLast();
    commits.set(row, COMMIT_POSITION, position);
    commits.set(row, ID_POSITION, id.position());
    commits.set(row, ID_NONCE, id.nonce());
    if (outputs.isEmpty() || !Arrays.equals(outputs.getLast().output(), output)) {
      outputs.addLast(new OutputRun(position, output));
    }
    outputBytes += output.length;
  }

  @Nullable Outcome find(TransactionId id) {
    for (int row = commits.getSize() - 1; row >= 0; row--) {
      long position = commits.get(row, COMMIT_POSITION);
      if (position < id.position()) {
        break;
      }
      if (commits.get(row, ID_NONCE) == id.nonce()
          && commits.get(row, ID_POSITION) == id.position()) {
        return new Outcome(Outcome.State.COMMITTED, position, getOutput(position));
      }
    }
    return null;
  }

  void expireBelow(long position) {
    while (!commits.isEmpty() && commits.get(0, COMMIT_POSITION) < position) {
      expireOldest();
    }
  }

  /** Returns an upper bound, in which a shared output counts for each of its commits. */
  long getMemoryBytes() {
    return (long) commits.getSize() * OVERHEAD_BYTES + outputBytes;
  }

  /** Expires the oldest commits until the rest fit in {@code limitBytes}, or only one is left. */
  void limitMemory(long limitBytes) {
    while (commits.getSize() > 1 && getMemoryBytes() > limitBytes) {
      expireOldest();
    }
  }

  private void expireOldest() {
    floor = commits.get(0, COMMIT_POSITION);
    commits.removeFirst();
    OutputRun first = outputs.removeFirst();
    if (!commits.isEmpty()
        && (outputs.isEmpty()
            || outputs.getFirst().firstPosition() > commits.get(0, COMMIT_POSITION))) {
      outputs.addFirst(first);
    }
    outputBytes -= first.output().length;
  }

  private byte[] getOutput(long position) {
    Iterator<OutputRun> runs = outputs.descendingIterator();
    OutputRun run = runs.next();
    while (run.firstPosition() > position) {
      run = runs.next();
    }
    return run.output();
  }
}
