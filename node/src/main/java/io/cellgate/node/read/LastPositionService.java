package io.cellgate.node.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.node.service.Call;
import io.cellgate.node.service.NodeContext;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import java.util.ArrayDeque;
import java.util.Deque;

/** Answers {@link ReplicaRequest.GetLastPosition}, under a lease that is confirmed for it. */
public final class LastPositionService {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  private record PendingCall(Call call, long arrivalNanoTime) {}

  private final NodeContext context;

  /** In order of arrival, which is also the order of confirmation. They share one timer. */
  private final Deque<PendingCall> pendingCalls = new ArrayDeque<>(0);

  public LastPositionService(NodeContext context) {
    this.context = context;
  }

  public void submitCall(Call call) {
    PendingCall pending = new PendingCall(call, context.loop().nanoTime());
    if (!tryReply(pending)) {
      pendingCalls.addLast(pending);
      if (pendingCalls.size() == 1) {
        context.loop().schedule(POLL_INTERVAL_NANOS, this::pollCalls);
      }
    }
  }

  private void pollCalls() {
    while (!pendingCalls.isEmpty() && tryReply(pendingCalls.getFirst())) {
      pendingCalls.removeFirst();
    }
    if (!pendingCalls.isEmpty()) {
      context.loop().schedule(POLL_INTERVAL_NANOS, this::pollCalls);
    }
  }

  /** The commit position would be too low: a follower can learn of a commit before the primary. */
  private boolean tryReply(PendingCall pending) {
    long position = context.log().getLastAppended().position();
    if (context.confirmLease(pending.arrivalNanoTime())) {
      pending.call().reply(new Reply.LastPosition(position));
    } else if (context.log().hasLease()) {
      return false;
    } else {
      pending.call().reply(new Reply.Unavailable(false));
    }
    return true;
  }
}
