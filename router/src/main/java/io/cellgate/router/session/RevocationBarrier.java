package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.catalog.Catalog;

/**
 * Delays the answer to a committed account statement until no router can use the previous accounts:
 * all have confirmed the new catalog, or {@link AccountFreshness} refuses every earlier one.
 */
final class RevocationBarrier {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** The rate of another router's clock can differ by 2% in each direction. */
  private static final long MAX_WAIT_NANOS = AccountFreshness.MAX_LAG_NANOS * 105 / 100;

  private final EventLoop loop;
  private final RouterPeers peers;
  private final Catalog catalog;
  private final Runnable onCompletion;
  private Cancellable timeout = Cancellable.NONE;
  private long pollDelayNanos = POLL_INTERVAL_NANOS;
  private boolean isComplete;

  RevocationBarrier(EventLoop loop, RouterPeers peers, Catalog catalog, Runnable onCompletion) {
    this.loop = loop;
    this.peers = peers;
    this.catalog = catalog;
    this.onCompletion = onCompletion;
  }

  /** Also true for one that changes nothing, since it may repeat a statement that still waits. */
  static boolean isNeeded(DdlStatement statement) {
    return statement instanceof DdlStatement.Revoke
        || statement instanceof DdlStatement.AlterUser
        || statement instanceof DdlStatement.SetUserDefault
        || statement instanceof DdlStatement.DropUsers;
  }

  void start() {
    timeout = loop.schedule(MAX_WAIT_NANOS, this::complete);
    pollPeers();
  }

  private void pollPeers() {
    if (isComplete) {
      return;
    }
    loop.executeBlocking(
        () -> peers.confirmCatalog(catalog.getGeneration(), catalog.getPosition()),
        isConfirmed -> {
          if (isConfirmed) {
            complete();
          } else {
            loop.schedule(pollDelayNanos, this::pollPeers);
            pollDelayNanos += POLL_INTERVAL_NANOS;
          }
        });
  }

  private void complete() {
    if (!isComplete) {
      isComplete = true;
      timeout.cancel();
      onCompletion.run();
    }
  }
}
