package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.node.service.Call;
import io.cellgate.transport.protocol.Reply;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * The calls whose replies wait for an entry to be applied. A primary can keep its lease without a
 * quorum that stores entries, as when disks are full, so this wait needs a timeout.
 */
final class PendingReplies {
  /** As long as a router waits for an election. */
  static final long QUORUM_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Compared by identity, since a duplicated request is an equal call. */
  private static final class PendingCall {
    final Call call;
    final Reply timeoutReply;
    final long deadlineNanoTime;

    PendingCall(Call call, Reply timeoutReply, long deadlineNanoTime) {
      this.call = call;
      this.timeoutReply = timeoutReply;
      this.deadlineNanoTime = deadlineNanoTime;
    }
  }

  private final EventLoop loop;
  private final SequencedSet<PendingCall> calls = new LinkedHashSet<>();

  PendingReplies(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns a function that answers {@code call}, unless it has got {@code timeoutReply}. */
  Consumer<Reply> addCall(Call call, Reply timeoutReply) {
    var pending = new PendingCall(call, timeoutReply, loop.nanoTime() + QUORUM_TIMEOUT_NANOS);
    calls.add(pending);
    return reply -> {
      if (calls.remove(pending)) {
        call.reply(reply);
      }
    };
  }

  void failOverdueCalls() {
    while (!calls.isEmpty() && loop.nanoTime() - calls.getFirst().deadlineNanoTime >= 0) {
      PendingCall overdue = calls.removeFirst();
      overdue.call.reply(overdue.timeoutReply);
    }
  }
}
