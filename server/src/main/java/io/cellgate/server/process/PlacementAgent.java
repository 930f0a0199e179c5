package io.cellgate.server.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.PlacementExchange;
import io.cellgate.server.admin.PlacementReport;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.placement.PlacementController;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a process's placement map current. The controller normally contacts every process, so that
 * an idle one sends nothing; the agent asks for itself when it has no map, or hears nothing.
 */
final class PlacementAgent implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlacementAgent.class);
  private static final long SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(8);
  private static final long MAJORITY_TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration ACTIVE_INTERVAL = Duration.ofMillis(250);

  /** All nodes asking all others would take the square of their number in connections. */
  private static final int NODE_PULL_COUNT = 3;

  private final ProcessContext context;
  private final PlacementStore store;
  private final BooleanSupplier isController;
  private final AdminWorker worker = new AdminWorker("placement");
  private final AtomicBoolean isRunning = new AtomicBoolean();
  private final AtomicBoolean isRepairRequested = new AtomicBoolean();
  private volatile long lastSyncNanoTime = System.nanoTime();
  private volatile boolean isClosed;

  PlacementAgent(ProcessContext context, BooleanSupplier isController) {
    this.context = context;
    this.store = context.placement();
    this.isController = isController;
  }

  /** Records that another process has exchanged its map with this one. */
  void recordSync() {
    lastSyncNanoTime = System.nanoTime();
  }

  void requestRepair() {
    if (!isController.getAsBoolean()) {
      throw new CommandException("this process does not run the controller");
    }
    isRepairRequested.set(true);
  }

  /** Runs about once a second, and starts what is due on another thread. */
  void runChecks() {
    store.tryStore();
    if (isRunning.get()) {
      return;
    }
    if (!store.isComplete()) {
      startTask(this::learnPlacement);
    } else if (isController.getAsBoolean()) {
      startTask(this::runController);
    } else if (System.nanoTime() - lastSyncNanoTime > SILENCE_TIMEOUT_NANOS) {
      startTask(this::exchangeWithoutController);
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void startTask(Consumer<ClusterAdmin> task) {
    isRunning.set(true);
    worker.tryExecute(() -> {
      try (ClusterAdmin admin = new ClusterAdmin(store.getView(), context.credentials())) {
        task.accept(admin);
      } catch (RuntimeException e) {
        LOGGER.warn("The exchange of the placement failed, and starts again", e);
      } finally {
        recordSync();
        isRunning.set(false);
      }
    });
  }

  /**
   * Asks until a majority has nothing to add, which covers every replica that this node deleted. A
   * forced recovery needs empty nodes without that majority, hence the timeout. A deleted replica
   * that then starts again is an empty disk to its shard, and {@link HostedReplicas} deletes it
   * once more.
   */
  private void learnPlacement(ClusterAdmin admin) {
    long deadline = System.nanoTime() + MAJORITY_TIMEOUT_NANOS;
    Duration interval = ACTIVE_INTERVAL;
    while (!isClosed) {
      ClusterConfig before = admin.getConfig();
      Map<String, PlacementReport> reports =
          admin.getExchange().pull(PlacementExchange.selectWitnessIds(before));
      if (new PlacementExchange.Round(admin.getConfig(), reports).isAnsweredByMajority()
          || System.nanoTime() - deadline >= 0) {
        store.markComplete();
        return;
      }
      LockSupport.parkNanos(interval.toNanos());
      interval = IDLE_INTERVAL;
    }
  }

  private void runController(ClusterAdmin admin) {
    LOGGER.info("This node now runs the placement controller");
    PlacementController controller = new PlacementController(admin, System::nanoTime);
    while (!isClosed && isController.getAsBoolean()) {
      LockSupport.parkNanos(controller.runRound(isRepairRequested.getAndSet(false)).toNanos());
    }
  }

  /** Moves end without a controller, and requests must follow them. */
  private void exchangeWithoutController(ClusterAdmin admin) {
    List<String> ids = new ArrayList<>(admin.getConfig().getProcessIds());
    if (context.process().isRouter()) {
      admin.getExchange().exchange(ids);
    } else {
      Collections.shuffle(ids);
      admin.getExchange().pull(ids.subList(0, Math.min(NODE_PULL_COUNT, ids.size())));
    }
  }
}
