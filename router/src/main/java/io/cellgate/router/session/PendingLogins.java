package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's connections that have not logged in, oldest first. They belong to no account, so
 * they yield to new connections when the router is full.
 */
final class PendingLogins {
  /** A younger connection is probably logging in. */
  private static final long MIN_AGE_NANOS = SECONDS.toNanos(1);

  private record Login(int connectionId, long startNanoTime) {}

  private final EventLoop loop;
  private final Map<Integer, Session> sessions;

  /**
   * Finished logins are removed when they reach the head, at the latest after the login timeout.
   */
  private final Queue<Login> logins = new ArrayDeque<>();

  PendingLogins(EventLoop loop, Map<Integer, Session> sessions) {
    this.loop = loop;
    this.sessions = sessions;
  }

  void add(int connectionId) {
    removeFinishedLogins();
    logins.add(new Login(connectionId, loop.nanoTime()));
  }

  /**
   * Returns false if no connection has been without a login for long enough. Otherwise runs {@code
   * onClosed} in a task, once that connection has released its permits.
   */
  boolean tryCloseOldest(Runnable onClosed) {
    removeFinishedLogins();
    Login oldest = logins.peek();
    Session session = oldest == null ? null : findPendingSession(oldest);
    if (session == null || loop.nanoTime() - logins.element().startNanoTime() < MIN_AGE_NANOS) {
      return false;
    }
    logins.remove();
    session.disconnectAndRun(() -> loop.execute(onClosed));
    return true;
  }

  private void removeFinishedLogins() {
    while (!logins.isEmpty() && findPendingSession(logins.element()) == null) {
      logins.remove();
    }
  }

  private @Nullable Session findPendingSession(Login login) {
    Session session = sessions.get(login.connectionId());
    return session != null && session.getPrincipal().equals(Principal.NONE) ? session : null;
  }
}
