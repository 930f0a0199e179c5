package io.cellgate.router.commit;

import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.ReplicaCall;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.PrepareVotes;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.Request;

/**
 * Finds out from nearby replicas whether a transaction that blocks a read is committed, and tells
 * the blocked replica. A replica applies only committed entries, so its record is as final as its
 * primary's. A participant that has closed the cut without a PREPARE shows that any commit is above
 * it. See journal/token-reads.md.
 */
public final class OutcomeLookup {
  private final ClusterClient client;
  private final Request.InDoubt inDoubt;
  private final PrepareVotes votes;

  public OutcomeLookup(ClusterClient client, Request.InDoubt inDoubt) {
    this.client = client;
    this.inDoubt = inDoubt;
    this.votes = new PrepareVotes(inDoubt.participants());
  }

  public void start() {
    votes.record(inDoubt.shard(), new Outcome(Outcome.State.PREPARED, inDoubt.preparePosition()));
    ReplicaCall.Target target =
        new ReplicaCall.Target(
            inDoubt.position(), ReadOptions.UNCHECKED, client.getLoop().nanoTime());
    for (int shard : votes.getUndecidedShards()) {
      new ReplicaCall(
              client,
              shard,
              target,
              0,
              options -> new CutRequest.GetOutcome(options, inDoubt.commitId()),
              (reply, _) -> recordReply(shard, reply))
          .start();
    }
  }

  private void reportAbsence(long position) {
    client
        .getLinks(inDoubt.shard())
        .sendTo(inDoubt.nodeId(), new ReplicaRequest.NotCommitted(inDoubt.commitId(), position));
  }

  private void recordReply(int shard, Reply reply) {
    if (reply instanceof Reply.NoRecord(long closedPosition)) {
      reportAbsence(closedPosition);
    } else if (reply instanceof Outcome found && found.state() == Outcome.State.ABORTED) {
      reportAbsence(inDoubt.position());
    }
    if (votes.getDecision() != null || !(reply instanceof Outcome outcome)) {
      return;
    }
    votes.record(shard, outcome);
    if (votes.getDecision() instanceof Outcome(Outcome.State state, long commitPosition, _, _)
        && state == Outcome.State.COMMITTED) {
      client.getMonitor().getCounters().getCounter("router_commits_looked_up_total").increment();
      client
          .getLinks(inDoubt.shard())
          .sendTo(
              inDoubt.nodeId(), new ReplicaRequest.Committed(inDoubt.commitId(), commitPosition));
    }
  }
}
