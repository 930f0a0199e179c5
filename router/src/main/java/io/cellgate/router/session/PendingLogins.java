package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.EventLoop;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's connections that have not logged in, oldest first. They belong to no account, so
 * they yield to new connections when the router is full.
 */
final class PendingLogins {
  /** A younger connection is probably logging in. */
  private static final long MIN_AGE_NANOS = SECONDS.toNanos(1);

  /** An address that has this many of the oldest logins yields at any age to those with fewer. */
  private static final int FLOOD_LOGIN_COUNT = 8;

  /** Bounds the search for those among finished logins and those of other addresses. */
  private static final int MAX_INSPECTED_COUNT = 64;

  /** A connection that has not logged in. */
  @FunctionalInterface
  interface PendingConnection {
    void disconnectAndRun(Runnable onClosed);
  }

  private record Login(int connectionId, @Nullable InetAddress address, long startNanoTime) {}

  private final EventLoop loop;
  private final IntFunction<@Nullable PendingConnection> findConnection;

  /**
   * Finished logins are removed when they reach the head, at the latest after the login timeout.
   */
  private final Queue<Login> logins = new ArrayDeque<>();

  /** {@code findConnection} returns null for the id of one that has logged in or closed. */
  PendingLogins(EventLoop loop, IntFunction<@Nullable PendingConnection> findConnection) {
    this.loop = loop;
    this.findConnection = findConnection;
  }

  void add(int connectionId, @Nullable InetAddress address) {
    removeFinishedLogins();
    logins.add(new Login(connectionId, address, loop.nanoTime()));
  }

  /**
   * Returns false if no connection must yield to a new one from {@code address}. Otherwise runs
   * {@code onClosed} in a task, once that connection has released its permits.
   */
  boolean tryCloseOldest(@Nullable InetAddress address, Runnable onClosed) {
    removeFinishedLogins();
    Login yielding = findYieldingLogin(address);
    PendingConnection connection = yielding == null ? null : findPendingConnection(yielding);
    if (connection == null) {
      return false;
    }
    logins.remove(yielding);
    connection.disconnectAndRun(() -> loop.execute(onClosed));
    return true;
  }

  private @Nullable Login findYieldingLogin(@Nullable InetAddress newAddress) {
    Login oldest = logins.peek();
    if (oldest == null || loop.nanoTime() - oldest.startNanoTime() >= MIN_AGE_NANOS) {
      return oldest;
    }
    List<Login> inspected =
        logins.stream()
            .limit(MAX_INSPECTED_COUNT)
            .filter(login -> findPendingConnection(login) != null)
            .toList();
    Map<@Nullable InetAddress, Integer> countsByAddress = new HashMap<>();
    inspected.forEach(login -> countsByAddress.merge(login.address(), 1, Integer::sum));
    countsByAddress.values().removeIf(count -> count < FLOOD_LOGIN_COUNT);
    if (countsByAddress.containsKey(newAddress)) {
      return null;
    }
    return inspected.stream()
        .filter(login -> countsByAddress.containsKey(login.address()))
        .findFirst()
        .orElse(null);
  }

  private void removeFinishedLogins() {
    while (!logins.isEmpty() && findPendingConnection(logins.element()) == null) {
      logins.remove();
    }
  }

  private @Nullable PendingConnection findPendingConnection(Login login) {
    return findConnection.apply(login.connectionId());
  }
}
