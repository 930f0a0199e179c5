package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.simulation.Simulation;
import io.cellgate.simulation.workload.CounterProgram.Action;
import io.cellgate.simulation.workload.Gateway;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A transaction on counters, which a scenario runs one statement at a time. */
final class ScriptedTransaction {
  static final String COMMITTED = "committed";

  private final Simulation simulation;
  private final Gateway gateway;
  private Transaction transaction;
  private String result;

  ScriptedTransaction(Simulation simulation, Gateway gateway, IsolationLevel level) {
    this(simulation, gateway, level, SECONDS.toNanos(2));
  }

  ScriptedTransaction(
      Simulation simulation, Gateway gateway, IsolationLevel level, long lockWaitTimeoutNanos) {
    this(simulation, gateway, new TransactionOptions(0, lockWaitTimeoutNanos, level));
  }

  private ScriptedTransaction(Simulation simulation, Gateway gateway, TransactionOptions options) {
    this.simulation = simulation;
    this.gateway = gateway;
    gateway.process().execute(() -> transaction = gateway.cluster().beginTransaction(options));
  }

  /** Begins the same connection's next transaction, after this one has ended. */
  ScriptedTransaction beginRetry(IsolationLevel level) {
    return new ScriptedTransaction(
        simulation,
        gateway,
        new TransactionOptions(0, SECONDS.toNanos(2), level, transaction.getRetryState()));
  }

  ScriptedTransaction start(Action action, int counter, int... shards) {
    List<ShardRequest> requests = createRequests(action, counter, shards);
    return this.<List<Page>>startOperation(
        callback -> {
          boolean isPlainRead =
              action == Action.SUM || action == Action.GET || action == Action.SUM_AND_FAIL;
          transaction.beginStatement(isPlainRead ? Footprint.READ : Footprint.LOCK);
          transaction.execute(requests, callback);
        },
        ScriptedTransaction::formatSum);
  }

  /** Starts a later batch of the last statement. */
  ScriptedTransaction startNextBatch(Action action, int counter, int... shards) {
    List<ShardRequest> requests = createRequests(action, counter, shards);
    return this.<List<Page>>startOperation(
        callback -> transaction.execute(requests, callback), ScriptedTransaction::formatSum);
  }

  ScriptedTransaction startAutocommit(Action action, int counter, int shard) {
    return this.<List<Page>>startOperation(
        callback ->
            transaction.executeAndCommit(List.of(action.createRequest(shard, counter)), callback),
        ScriptedTransaction::formatSum);
  }

  /** Like {@link #startAutocommit}, for a locking statement that also reads a snapshot. */
  ScriptedTransaction startAutocommitWithSnapshot(Action action, int counter, int shard) {
    gateway
        .process()
        .execute(() -> {
          transaction.beginStatement(Footprint.LOCK);
          transaction.requireSnapshot();
        });
    return startAutocommit(action, counter, shard);
  }

  private static List<ShardRequest> createRequests(Action action, int counter, int... shards) {
    return IntStream.of(shards).mapToObj(shard -> action.createRequest(shard, counter)).toList();
  }

  private static String formatSum(List<Page> pages) {
    return String.valueOf(
        pages.stream().mapToInt(page -> new ByteReader(page.output()).readInt()).sum());
  }

  ScriptedTransaction startCommit() {
    return this.<Long>startOperation(callback -> transaction.commit(callback), _ -> COMMITTED);
  }

  /** Returns the sum over all shards, {@link #COMMITTED}, or "error" and a code. */
  String await() {
    simulation.waitUntilSolved(() -> result == null ? "the operation does not finish" : null);
    return result;
  }

  /** Returns what {@link #await} would, or null while the operation runs. */
  String findResult() {
    return result;
  }

  String run(Action action, int counter, int... shards) {
    return start(action, counter, shards).await();
  }

  /** Returns the position of its commit. */
  long getPosition() {
    return transaction.getPosition();
  }

  boolean isFinished() {
    return result != null;
  }

  String commit() {
    return startCommit().await();
  }

  void cancelStatement() {
    gateway.process().execute(() -> transaction.cancelStatement());
  }

  void close() {
    gateway.process().execute(() -> transaction.close());
  }

  private <T> ScriptedTransaction startOperation(
      Consumer<Callback<T>> operation, Function<T, String> format) {
    result = null;
    Callback<T> callback =
        Callback.of(
            value -> result = format.apply(value), error -> result = "error " + error.getCode());
    gateway.process().execute(() -> operation.accept(callback));
    return this;
  }
}
