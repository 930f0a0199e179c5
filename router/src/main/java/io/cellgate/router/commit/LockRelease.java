package io.cellgate.router.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Request;
import org.jspecify.annotations.Nullable;

/** One transaction's requests that release locks, which the response to its client awaits. */
final class LockRelease {
  /** Above the longest round trip between sites. A silent primary loses the locks by itself. */
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private int awaitedCount;
  private @Nullable Runnable action;
  private Cancellable timer = Cancellable.NONE;

  LockRelease(EventLoop loop) {
    this.loop = loop;
  }

  void sendRequest(NodeLink link, Request request) {
    awaitedCount++;
    link.call(
        request,
        _ -> {
          if (--awaitedCount == 0) {
            runAction();
          }
        });
  }

  void whenComplete(Runnable onComplete) {
    if (awaitedCount == 0) {
      onComplete.run();
    } else {
      action = onComplete;
      timer = loop.schedule(TIMEOUT_NANOS, this::runAction);
    }
  }

  private void runAction() {
    Runnable pending = action;
    action = null;
    timer.cancel();
    if (pending != null) {
      pending.run();
    }
  }
}
