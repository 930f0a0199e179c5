package io.cellgate.router.cluster;

import io.cellgate.core.error.ClusterError;
import io.cellgate.router.routing.NodeLatency;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.function.Function;

/**
 * Feeds one event loop's {@link NodeLatency} objects. A node that gets no reads, or only ones that
 * wait for their cut, is measured with duplicates of key lookups, whose results are discarded.
 */
final class LatencyProber {
  private static final int LOOKUPS_PER_PROBE = 16;

  private final ClusterClient client;
  private int lookupCount;

  LatencyProber(ClusterClient client) {
    this.client = client;
  }

  /**
   * Records the reply to a read.
   *
   * @param isTimed whether {@link NodeLatency#recordSend} was called for it at {@code sendNanoTime}
   */
  void recordReply(NodeLatency latency, boolean isTimed, long sendNanoTime, Reply reply) {
    if (isTimed) {
      latency.recordReply(sendNanoTime, isKeyLookup(reply), client.getLoop().nanoTime());
    }
    if (reply instanceof Reply.Failed failed && failed.error().hasCode(ClusterError.OVERLOADED)) {
      latency.recordRefusal(
          String.valueOf(failed.error().getMessage()), client.getLoop().nanoTime());
    }
  }

  /** May repeat the read that got {@code reply}, at the site cut. */
  void considerProbe(ShardLinks links, Reply reply, Function<ReadOptions, Request> createRequest) {
    if (!isKeyLookup(reply) || ++lookupCount < LOOKUPS_PER_PROBE) {
      return;
    }
    lookupCount = 0;
    long now = client.getLoop().nanoTime();
    long position = client.getMonitor().getSiteCut();
    int replicaIndex = links.findProbeTarget(position, now);
    if (replicaIndex >= 0) {
      NodeLatency latency = links.getLatency(replicaIndex);
      latency.recordSend(now);
      client.getMetrics().probes().increment();
      ReadOptions options =
          new ReadOptions(position, ReadOptions.UNCHECKED, ReplicaCall.TIMEOUT_NANOS);
      links
          .getLink(replicaIndex)
          .call(createRequest.apply(options), answer -> recordReply(latency, true, now, answer));
    }
  }

  private static boolean isKeyLookup(Reply reply) {
    return reply instanceof Reply.Rows rows && rows.readSet().keyHashes().length > 0;
  }
}
