package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.LockMode;
import io.cellgate.node.service.Call;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply;

/**
 * One ReserveRow request: a lock that expires, and that blocks all but one transaction. No result
 * depends on it. See journal/write-contention.md.
 */
final class RowReservation {
  /** The statement that waits may be a plain SELECT, which must not wait for long. */
  private static final long WAIT_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Several round trips between sites, from the grant to the transaction's own lock. */
  private static final long HOLD_NANOS = MILLISECONDS.toNanos(400);

  private final EventLoop loop;
  private final LockTable locks;
  private final Call call;
  private final byte[] key;
  private final LockOwner owner;
  private final int durationFactor;
  private Cancellable timer = Cancellable.NONE;

  RowReservation(EventLoop loop, LockTable locks, Call call, PrimaryRequest.ReserveRow request) {
    this.loop = loop;
    this.locks = locks;
    this.call = call;
    this.key = request.key();
    this.owner = new LockOwner(request.owner(), null);
    this.durationFactor = request.durationFactor();
    owner.isReservation = true;
  }

  void start() {
    LockRequest request = new LockRequest(key, LockMode.EXCLUSIVE);
    if (locks.findBlockers(request, owner).isEmpty()) {
      locks.grant(key, LockMode.EXCLUSIVE, owner);
      onGranted();
      return;
    }
    Cancellable wait = locks.enqueue(request, owner, this::onGranted);
    timer =
        loop.schedule(
            WAIT_TIMEOUT_NANOS * durationFactor,
            () -> {
              wait.cancel();
              call.reply(new Reply.Unavailable(false));
            });
  }

  /** The reply carries this node's clock, so the snapshot will cover the row's last write. */
  private void onGranted() {
    timer.cancel();
    loop.schedule(HOLD_NANOS * durationFactor, () -> locks.releaseAll(owner));
    loop.execute(() -> call.reply(new Reply.Reserved()));
  }
}
