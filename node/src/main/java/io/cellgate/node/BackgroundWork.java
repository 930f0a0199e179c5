package io.cellgate.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.node.service.Call;
import io.cellgate.node.service.ProgramRunner;
import io.cellgate.replication.health.BackgroundThrottle;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;

/** Connects a replica's requests to its node's {@link BackgroundThrottle}. */
record BackgroundWork(
    PartitionResources partition, ProgramRunner programs, BackgroundThrottle throttle) {
  private static final long MAX_PERMIT_COST_NANOS = MILLISECONDS.toNanos(100);

  /** Keeps the delay of the node's queues measured while foreground requests arrive. */
  void recordRequest(Request request) {
    if (throttle.isProbeDue() && isForeground(request)) {
      if (partition.readQueue().hasBacklog()) {
        throttle.recordBacklog();
      }
      throttle.startProbe(
          task -> partition.primaryQueue().enqueue(() -> partition.applyQueue().enqueue(task)));
    }
  }

  private boolean isForeground(Request request) {
    return request instanceof CutRequest.Read
        || request instanceof PrimaryRequest.ExecuteAndPrepare
        || (request instanceof PrimaryRequest.Execute execute
            && execute.works().stream().noneMatch(programs::isBackground));
  }

  void grantPermit(Call call, ReplicaRequest.AcquireJobPermit request) {
    long costNanos = Math.clamp(request.costNanos(), 0, MAX_PERMIT_COST_NANOS);
    throttle.getSchemaJobs().submit(costNanos, () -> call.reply(new Reply.Reserved()));
  }
}
