package io.cellgate.server.admin;

import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementMap;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Lets one command at a time choose, check and announce the addition or removal of processes. The
 * placement map would merge two such changes that are valid only alone, such as two with one id. A
 * replacement and a change of the cluster generation take it too.
 */
public final class ResizeLock implements AutoCloseable {
  /** How long a command that was killed blocks the others. */
  private static final Duration LEASE = Duration.ofSeconds(30);

  private static final Duration MAX_BACKOFF = Duration.ofMillis(300);
  private static final String REFUSAL = "another command is adding, removing or fencing processes";
  private static final String LOST_LOCK =
      "another command has taken the lock, or the process has restarted";

  /** One process's part of the lock. Thread-safe. */
  public static final class Grant {
    private final LongSupplier nanoClock;
    private long ownerId;
    private long expiryNanoTime;

    public Grant(LongSupplier nanoClock) {
      this.nanoClock = nanoClock;
      this.expiryNanoTime = nanoClock.getAsLong();
    }

    /** Throws a {@link CommandException} while another owner has the lock. */
    public synchronized void executeRequest(AdminRequest.SetResizeLock request) {
      long now = nanoClock.getAsLong();
      if (request.ownerId() != ownerId && now - expiryNanoTime < 0) {
        throw new CommandException(REFUSAL);
      }
      ownerId = request.ownerId();
      expiryNanoTime = request.locked() ? now + LEASE.toNanos() : now;
    }

    /**
     * Throws a {@link CommandException} if another owner has had the lock since the sender of
     * {@code request}, or may have had it before this process started. An expiry alone is harmless.
     */
    public synchronized void requireLastOwner(AdminRequest.UnderLock request) {
      Long senderId = request.lockOwnerId();
      if (senderId != null && senderId != ownerId) {
        throw new CommandException(LOST_LOCK);
      }
    }
  }

  private final ClusterAdmin admin;
  private final long ownerId = new SecureRandom().nextLong();
  private List<String> grantingIds = List.of();

  public ResizeLock(ClusterAdmin admin) {
    this.admin = admin;
  }

  /**
   * Takes or renews the lock, and returns the configuration with the changes of all earlier owners.
   * Grants are not stored, so it needs every process that answers, and those must be a majority.
   */
  public ClusterConfig lockAndLoadConfig() {
    waitForLock(() -> {
      List<String> ids = PlacementExchange.selectWitnessIds(admin.refreshConfig());
      return tryLock(ids, ids.size() / 2 + 1, "a majority");
    });
    return admin.refreshConfig();
  }

  /** Takes or renews the lock at each of {@code ids}, which need not be a majority. */
  public void lockProcesses(Collection<String> ids) {
    waitForLock(() -> tryLock(ids, ids.size(), "all " + ids.size() + " that answered before"));
  }

  /** Returns the {@link AdminRequest.UnderLock#lockOwnerId} of this command's requests. */
  public long getOwnerId() {
    return ownerId;
  }

  /**
   * Gives {@code updates} to the processes that have granted the lock, from which they spread.
   *
   * @throws CommandException if none accepts them, as after another command has taken the lock
   */
  public void announceUpdates(PlacementMap updates) {
    Map<String, String> errors =
        admin.sendRequest(
            grantingIds,
            new AdminRequest.SyncPlacement(updates, admin.getView().getDigest(), ownerId));
    if (errors.size() == grantingIds.size()) {
      throw new CommandException(
          "no process has confirmed the change; see 'cluster status', and repeat the command:"
              + Polling.formatProblems(ClusterAdmin.formatErrors(errors)));
    }
  }

  private static void waitForLock(Supplier<List<String>> tryLock) {
    Polling.waitUntilResolved(
        "nothing was changed, because the lock was not free", LEASE.multipliedBy(2), tryLock);
  }

  private List<String> tryLock(Collection<String> ids, int minGrantCount, String requirement) {
    Map<String, String> errors =
        admin.sendRequest(ids, new AdminRequest.SetResizeLock(ownerId, true));
    grantingIds = ids.stream().filter(id -> !errors.containsKey(id)).toList();
    if (errors.containsValue(REFUSAL)) {
      close();
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_BACKOFF.toNanos()));
      return List.of(REFUSAL);
    }
    if (grantingIds.size() < minGrantCount) {
      throw new CommandException(
          "only %d processes answered, and a change takes %s; nothing was changed"
              .formatted(grantingIds.size(), requirement));
    }
    return List.of();
  }

  @Override
  public void close() {
    admin.sendRequest(grantingIds, new AdminRequest.SetResizeLock(ownerId, false));
    grantingIds = List.of();
  }
}
