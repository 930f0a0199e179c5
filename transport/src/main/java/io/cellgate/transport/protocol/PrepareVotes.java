package io.cellgate.transport.protocol;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The commit rule, for routers and for recovering participants alike: a transaction is committed if
 * and only if every participant's PREPARE is, at the highest of their positions.
 */
public final class PrepareVotes {
  private final Set<Integer> undecidedShards;
  private boolean hasExpiredVote;
  private long highestPreparePosition;
  private Reply.@Nullable Outcome decision;

  public PrepareVotes(List<Integer> participants) {
    undecidedShards = new TreeSet<>(participants);
  }

  public void record(int shard, Reply.Outcome outcome) {
    if (decision != null) {
      return;
    }
    if (outcome.state() == Reply.Outcome.State.EXPIRED) {
      // A forced recovery may have discarded that PREPARE, after another participant committed.
      hasExpiredVote = true;
    } else if (outcome.state() != Reply.Outcome.State.PREPARED) {
      decision = outcome;
      return;
    }
    highestPreparePosition = Math.max(highestPreparePosition, outcome.position());
    undecidedShards.remove(shard);
    if (undecidedShards.isEmpty()) {
      decision =
          hasExpiredVote
              ? Reply.Outcome.EXPIRED
              : new Reply.Outcome(Reply.Outcome.State.COMMITTED, highestPreparePosition);
    }
  }

  /** Returns COMMITTED, ABORTED or EXPIRED, or null while an answer is missing. */
  public Reply.@Nullable Outcome getDecision() {
    return decision;
  }

  public List<Integer> getUndecidedShards() {
    return List.copyOf(undecidedShards);
  }
}
