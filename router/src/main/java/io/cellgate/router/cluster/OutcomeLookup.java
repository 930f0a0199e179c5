package io.cellgate.router.cluster;

import io.cellgate.core.topology.NodeSpec;
import io.cellgate.transport.protocol.CommitTally;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.Request;
import java.util.List;

/**
 * Finds out from nearby replicas whether a transaction that blocks a read is committed, and tells
 * the blocked copy. A replica applies only committed entries, so its record is as final as its
 * primary's. A missing record proves nothing, and the read then waits for the RESOLVE entry. See
 * journal/token-reads.md.
 */
final class OutcomeLookup {
  private final ClusterClient client;
  private final Request.InDoubt inDoubt;
  private final CommitTally tally;

  OutcomeLookup(ClusterClient client, Request.InDoubt inDoubt) {
    this.client = client;
    this.inDoubt = inDoubt;
    this.tally = new CommitTally(inDoubt.participants());
  }

  void start() {
    tally.record(inDoubt.shard(), new Outcome(Outcome.State.PREPARED, inDoubt.preparePosition()));
    CopyCall.Target target =
        new CopyCall.Target(inDoubt.position(), Request.Pin.UNCHECKED, client.getLoop().nanoTime());
    for (int shard : tally.getUndecidedShards()) {
      new CopyCall(
              client,
              shard,
              target,
              0,
              pin -> new Request.GetOutcome(pin, inDoubt.commitId()),
              (reply, _) -> recordReply(shard, reply))
          .start();
    }
  }

  private void recordReply(int shard, Reply reply) {
    if (tally.getDecision() != null || !(reply instanceof Outcome outcome)) {
      return;
    }
    tally.record(shard, outcome);
    if (tally.getDecision() instanceof Outcome(Outcome.State state, long commitPosition, _)
        && state == Outcome.State.COMMITTED) {
      client.getMonitor().getCounters().getCounter("router_commits_looked_up_total").increment();
      List<NodeSpec> copies = client.getMonitor().getTopology().getCopies(inDoubt.shard());
      int copyIndex = copies.stream().map(NodeSpec::id).toList().indexOf(inDoubt.nodeId());
      client
          .getLinks(inDoubt.shard())
          .getLink(copyIndex)
          .send(new Request.Committed(inDoubt.commitId(), commitPosition));
    }
  }
}
