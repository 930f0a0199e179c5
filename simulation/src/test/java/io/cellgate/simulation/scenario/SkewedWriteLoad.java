package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.RetryState;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.simulation.workload.CounterProgram.Action;
import io.cellgate.simulation.workload.Gateway;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The writes of {@code cellgate verify}, open-loop and from all sites: two in three are autocommit
 * updates of one to three rows, and the others are transactions of two to four updates. The busiest
 * group of eight rows gets 11% of them.
 */
final class SkewedWriteLoad {
  private static final int GROUP_COUNT = 84;
  private static final int GROUP_SIZE = 8;
  private static final long LOCK_WAIT_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** {@code errorCode} is 0 for a commit. */
  record Result(long startTime, long durationNanos, int errorCode) {}

  private final List<Result> results = new ArrayList<>();
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final int[] shardsByRow;
  private long stallEndTime;
  private int runningCount;

  SkewedWriteLoad(SimulatedCluster cluster, Scheduler scheduler, long seed) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.random = new SplittableRandom(seed);
    this.shardsByRow =
        random.ints(GROUP_COUNT * GROUP_SIZE, 0, cluster.getConfig().shardCount()).toArray();
  }

  /** Inserts the rows, since a lock on an absent row would also lock its gap. */
  void insertRows() {
    for (int row = 0; row < shardsByRow.length; row++) {
      startWrite(List.of(createRequests(List.of(row))));
    }
    scheduler.runFor(SECONDS.toNanos(1));
    results.clear();
  }

  void runFor(int seconds, double writesPerSecond) {
    long endTime = scheduler.getTime() + SECONDS.toNanos(seconds);
    while (scheduler.getTime() < endTime) {
      scheduler.runFor((long) (1e9 * random.nextExponential() / writesPerSecond));
      startWrite(drawStatements());
    }
  }

  /** No client sends a statement for the next {@code seconds}, but writes keep arriving. */
  void stallClients(int seconds) {
    stallEndTime = scheduler.getTime() + SECONDS.toNanos(seconds);
  }

  boolean isIdle() {
    return runningCount == 0;
  }

  Stream<Result> selectResults(long firstStartTime, long endTime) {
    return results.stream()
        .filter(result -> result.startTime() >= firstStartTime && result.startTime() < endTime);
  }

  private List<List<ShardRequest>> drawStatements() {
    int group = drawGroup();
    if (random.nextInt(3) < 2) {
      return List.of(drawUpdate(group, random.nextDouble() < 0.6 ? 1 : random.nextInt(2, 4)));
    }
    return Stream.generate(
            () -> drawUpdate(random.nextDouble() < 0.7 ? group : drawGroup(), random.nextInt(1, 3)))
        .limit(random.nextInt(2, 5))
        .toList();
  }

  private int drawGroup() {
    return (int) (Math.pow(random.nextDouble(), 2) * GROUP_COUNT);
  }

  private List<ShardRequest> drawUpdate(int group, int rowCount) {
    return createRequests(
        random
            .ints(group * GROUP_SIZE, (group + 1) * GROUP_SIZE)
            .distinct()
            .limit(rowCount)
            .sorted()
            .boxed()
            .toList());
  }

  private List<ShardRequest> createRequests(List<Integer> rows) {
    return rows.stream().map(row -> Action.INCREMENT.createRequest(shardsByRow[row], row)).toList();
  }

  private void startWrite(List<List<ShardRequest>> statements) {
    List<Gateway> gateways = cluster.getGateways();
    Write write = new Write(gateways.get(random.nextInt(gateways.size())), statements);
    runningCount++;
    write.sendAfterStall(() -> write.begin(null));
  }

  private final class Write {
    private final Gateway gateway;
    private final List<List<ShardRequest>> statements;
    private final long startTime = scheduler.getTime();
    private Transaction transaction;

    Write(Gateway gateway, List<List<ShardRequest>> statements) {
      this.gateway = gateway;
      this.statements = statements;
    }

    void sendAfterStall(Runnable step) {
      scheduler.schedule(
          Math.max(0, stallEndTime - scheduler.getTime()), () -> gateway.process().execute(step));
    }

    void begin(RetryState retry) {
      transaction =
          gateway
              .cluster()
              .beginTransaction(
                  new TransactionOptions(
                      0, LOCK_WAIT_TIMEOUT_NANOS, IsolationLevel.REPEATABLE_READ, retry));
      if (statements.size() > 1) {
        runStatement(0);
      } else {
        transaction.beginStatement(Footprint.LOCK);
        transaction.executeAndCommit(
            statements.getFirst(), Callback.<List<Page>>of(_ -> finish(0), this::onError));
      }
    }

    private void runStatement(int index) {
      if (index == statements.size()) {
        transaction.commit(Callback.of(_ -> finish(0), this::onError));
        return;
      }
      transaction.beginStatement(Footprint.LOCK);
      transaction.execute(
          statements.get(index),
          Callback.of(_ -> sendAfterStall(() -> runStatement(index + 1)), this::onError));
    }

    /** A router repeats an autocommit statement that was a deadlock's victim. */
    private void onError(DatabaseException error) {
      transaction.close();
      if (statements.size() == 1 && error.hasCode(ClusterError.CONFLICT)) {
        begin(transaction.getRetryState());
      } else {
        finish(error.getCode());
      }
    }

    private void finish(int errorCode) {
      runningCount--;
      results.add(new Result(startTime, scheduler.getTime() - startTime, errorCode));
    }
  }
}
