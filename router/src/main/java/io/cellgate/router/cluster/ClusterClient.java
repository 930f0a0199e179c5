package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.router.routing.NodeLatency;
import io.cellgate.router.routing.ReadMetrics.RefusalCause;
import io.cellgate.router.routing.RecentWrites;
import io.cellgate.transport.Network;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One event loop's node connections, and the state that its calls to nodes share. */
public final class ClusterClient {
  private static final Map<Integer, String> COUNTER_BY_ERROR_CODE =
      Map.of(
          ClusterError.CONFLICT.getCode(),
          "router_conflicts_total",
          ClusterError.LOCK_WAIT_TIMEOUT.getCode(),
          "router_lock_wait_timeouts_total",
          ClusterError.NOT_FRESH.getCode(),
          "router_refused_not_fresh_total",
          ClusterError.OVERLOADED.getCode(),
          "router_refused_overloaded_total",
          ClusterError.NO_PRIMARY.getCode(),
          "router_refused_no_primary_total",
          ClusterError.OUTCOME_UNKNOWN.getCode(),
          "router_unknown_outcomes_total");

  /**
   * How long a starting router waits for a complete strong cut. After that, even with clock drift,
   * the staleness bound covers every write from before its start.
   */
  private static final long START_ROUND_TIMEOUT_NANOS =
      Cluster.MAX_STALENESS_NANOS + MILLISECONDS.toNanos(200);

  private static final Map<Integer, RefusalCause> CAUSE_BY_ERROR_CODE =
      Map.of(
          ClusterError.NOT_FRESH.getCode(), RefusalCause.NOT_FRESH,
          ClusterError.OVERLOADED.getCode(), RefusalCause.OVERLOADED,
          ClusterError.NO_PRIMARY.getCode(), RefusalCause.NO_PRIMARY);

  private static final int READS_PER_SAMPLE = 64;

  private final ClusterMonitor monitor;
  private final EventLoop loop;
  private final List<ShardLinks> shards;
  private final RetryBudget retryBudget = new RetryBudget();
  private final SlowCallDetector slowCalls;
  private final WideReadQueue wideReads;
  private final StrongCuts strongCuts;
  private final ClockChecks clockChecks;
  private final ProgressWaiters progressWaiters;
  private final ReplyHold replyHold;
  private final LatencyProber prober = new LatencyProber(this);
  private final ClientMetrics metrics;
  private long readCount;

  /** {@code onNotification} receives the requests that nodes send to this loop. */
  public ClusterClient(
      ClusterMonitor monitor, EventLoop loop, Network network, Consumer<Request> onNotification) {
    this.monitor = monitor;
    this.loop = loop;
    this.progressWaiters = new ProgressWaiters(loop, monitor);
    this.replyHold = new ReplyHold(loop, monitor, progressWaiters);
    Function<String, NodeLatency> latencies = monitor.getNodeLatencies().addLoop(loop.nanoTime());
    this.shards =
        IntStream.range(0, monitor.getTopology().getShardCount())
            .mapToObj(
                shard -> new ShardLinks(shard, monitor, loop, network, latencies, onNotification))
            .toList();
    this.slowCalls = new SlowCallDetector(loop);
    this.wideReads = new WideReadQueue(loop);
    this.clockChecks = new ClockChecks(this);
    this.strongCuts = new StrongCuts(this);
    this.metrics = ClientMetrics.register(monitor.getCounters());
    COUNTER_BY_ERROR_CODE.values().forEach(monitor.getCounters()::getCounter);
    // Calls to the old primary then move to its successor without the connection's timeout.
    monitor.addFailoverListener(
        (shard, replicaIndex) -> loop.execute(() -> getLinks(shard).getLink(replicaIndex).close()));
    RecentWrites writes = monitor.getRecentWrites();
    if (writes.tryClaimStart()) {
      strongCuts.repeatRound(
          START_ROUND_TIMEOUT_NANOS, cut -> writes.recordStartCut(cut.position()));
    }
  }

  public int getShardCount() {
    return shards.size();
  }

  /** See {@link Cluster#chooseCut}. */
  public long chooseCut(long minPosition) {
    return raiseToSiteCut(Math.max(minPosition, monitor.getRecentWrites().getHighestPosition()));
  }

  /** Returns the higher of {@code minPosition} and the site cut. */
  public long raiseToSiteCut(long minPosition) {
    // Before the first reports the site cut is 0, which sessions take for "no cut chosen yet".
    long siteCut = Math.max(monitor.getSiteCut(), monitor.getTopology().getInitialPosition());
    return Math.max(siteCut, minPosition);
  }

  public static DatabaseException createInterruptedError() {
    return ClusterError.INTERRUPTED.toException("Query execution was interrupted");
  }

  public TransactionId createId() {
    return new TransactionId(monitor.getClock().getPosition(), loop.getRandom().nextLong());
  }

  /**
   * Returns whether reports arrive but show no usable replica of {@code shard}, so waiting is
   * futile.
   */
  boolean isUnreadable(int shard) {
    return monitor.hasAllReports() && !monitor.getRoute(shard).isReadable();
  }

  public void recordRead(int shard, int replicaIndex) {
    if (replicaIndex == monitor.getRoute(shard).primaryIndex()) {
      metrics.primaryReads().increment();
    } else if (getLinks(shard).isLocal(replicaIndex)) {
      metrics.localReplicaReads().increment();
    } else {
      metrics.remoteReplicaReads().increment();
    }
  }

  /** Records how old the cut {@code position} is, for one read in {@link #READS_PER_SAMPLE}. */
  public void sampleStaleness(long position) {
    if (readCount++ % READS_PER_SAMPLE == 0) {
      monitor.getReadMetrics().recordStaleness(monitor.getClock().getPosition() - position);
    }
  }

  /** Counts the final {@code reply} to a read of {@code shard}, if it is a refusal. */
  public void recordRefusal(int shard, Reply reply) {
    RefusalCause cause =
        switch (reply) {
          case Reply.TooOld _ -> RefusalCause.OLD_CUT;
          case Reply.Failed failed -> CAUSE_BY_ERROR_CODE.get(failed.error().getCode());
          default -> null;
        };
    if (cause != null) {
      monitor.getReadMetrics().recordRefusal(shard, cause);
    }
  }

  /** Counts {@code error} if it is a refusal or a rollback, and returns it. */
  public DatabaseException recordFailure(DatabaseException error) {
    String counterName = COUNTER_BY_ERROR_CODE.get(error.getCode());
    if (counterName != null) {
      monitor.getCounters().getCounter(counterName).increment();
    }
    return error;
  }

  public ShardLinks getLinks(int shard) {
    return shards.get(shard);
  }

  public ClusterMonitor getMonitor() {
    return monitor;
  }

  public EventLoop getLoop() {
    return loop;
  }

  public WideReadQueue getWideReads() {
    return wideReads;
  }

  public StrongCuts getStrongCuts() {
    return strongCuts;
  }

  public ClockChecks getClockChecks() {
    return clockChecks;
  }

  public ReplyHold getReplyHold() {
    return replyHold;
  }

  public ProgressWaiters getProgressWaiters() {
    return progressWaiters;
  }

  LatencyProber getProber() {
    return prober;
  }

  RetryBudget getRetryBudget() {
    return retryBudget;
  }

  SlowCallDetector getSlowCalls() {
    return slowCalls;
  }

  public ClientMetrics getMetrics() {
    return metrics;
  }
}
