package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.core.shard.RetryState;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.CounterProgram.Action;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Request;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A request crashes each node that receives it. */
@OneReplicaPerNode
final class FatalRequestScenarioTest extends Scenario {
  private static final ShardRequest FATAL_REQUEST = Action.INCREMENT.createRequest(0, 1);

  private final Set<Machine> crashedMachines = new HashSet<>();
  private DatabaseException lastError;

  @Test
  void writeIsNotSentToAThirdPrimary() {
    crashReceivers(PrimaryRequest.Execute.class::isInstance, 1100);

    assertFailedWith(run("c", planWrite(X)), ClusterError.NO_PRIMARY);
    assertThat(crashedMachines).hasSize(2);
  }

  @Test
  void readIsNotSentToAThirdReplica() {
    crashReceivers(CutRequest.Read.class::isInstance, 0);

    assertFailedWith(run("c", planRead(Mode.CUT, X)), ClusterError.NOT_FRESH);
    assertThat(crashedMachines).hasSize(2);
  }

  /** Its first batch takes a lock, so the first crash gives 1213 and a new transaction. */
  @Test
  void retriedStatementIsNotSentToAThirdPrimary() {
    crashReceivers(
        request ->
            request instanceof PrimaryRequest.Execute execute
                && execute.works().contains(FATAL_REQUEST),
        1100);
    Gateway gateway = getRouter("c").findGateway();
    gateway.process().execute(() -> runWithRetries(gateway, null));
    simulation.waitUntilSolved(() -> lastError == null ? "the statement is running" : null);

    assertThat(lastError.getCode()).isEqualTo(ClusterError.NO_PRIMARY.getCode());
    assertThat(crashedMachines).hasSize(2);
  }

  @Test
  @ExpectedToFail(
      value = "fatal-request-is-repeated: a slow read is hedged before any node fails",
      withExceptions = ExcessCrashException.class)
  void slowReadIsNotHedgedToAThirdReplica() {
    crashReceivers(CutRequest.Read.class::isInstance, 1100);

    assertFailedWith(run("c", planRead(Mode.CUT, X)), ClusterError.NOT_FRESH);
    requireAtMostTwoCrashes();
  }

  @Test
  @ExpectedToFail(
      value = "fatal-request-is-repeated: a batch reaches all its shards at once",
      withExceptions = ExcessCrashException.class)
  void readOfTwoShardsIsNotSentToAThirdReplica() {
    crashReceivers(CutRequest.Read.class::isInstance, 0);

    assertFailedWith(run("c", planRead(Mode.CUT, X, Y)), ClusterError.NOT_FRESH);
    requireAtMostTwoCrashes();
  }

  @Test
  @ExpectedToFail(
      value = "fatal-request-is-repeated: each retry by a client starts a new failure count",
      withExceptions = ExcessCrashException.class)
  void writeThatTheClientRetriesIsNotSentToAThirdPrimary() {
    crashReceivers(PrimaryRequest.Execute.class::isInstance, 1100);
    assertFailedWith(run("c", planWrite(X)), ClusterError.NO_PRIMARY);
    assertThat(crashedMachines).hasSize(2);

    assertThat(run("c", planWrite(X)).getError()).isNotNull();
    requireAtMostTwoCrashes();
  }

  private void requireAtMostTwoCrashes() {
    // The scheduled crashes must precede the restart of the nodes.
    runForMillis(1200);
    if (crashedMachines.size() > 2) {
      throw new ExcessCrashException(crashedMachines.size());
    }
  }

  private static final class ExcessCrashException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ExcessCrashException(int crashCount) {
      super("the request crashed " + crashCount + " nodes, expected at most 2");
    }
  }

  private void runWithRetries(Gateway gateway, RetryState retryState) {
    Transaction transaction =
        gateway
            .cluster()
            .beginTransaction(
                new TransactionOptions(
                    0, SECONDS.toNanos(50), IsolationLevel.REPEATABLE_READ, retryState));
    Callback<Boolean> onResult =
        Callback.of(
            _ -> transaction.close(),
            error -> {
              if (error.hasCode(ClusterError.CONFLICT)) {
                runWithRetries(gateway, transaction.getRetryState());
              } else {
                lastError = error;
              }
            });
    transaction.beginStatement(Footprint.LOCK);
    transaction.execute(
        List.of(Action.INCREMENT.createRequest(0, 0)),
        Callback.of(
            _ ->
                transaction.execute(
                    List.of(FATAL_REQUEST),
                    Callback.of(_ -> onResult.onSuccess(true), onResult::onFailure)),
            onResult::onFailure));
  }

  /** A receiver answers nothing more, and crashes after {@code delayMillis}. */
  private void crashReceivers(Predicate<Request> isFatal, long delayMillis) {
    addFault(
        cluster
            .getNetwork()
            .addSendListener((_, receiver, message) -> {
              if (message instanceof NodeLink.Frame(_, _, Request request)
                  && isFatal.test(request)
                  && crashedMachines.add(receiver)) {
                Member node = cluster.getMember(receiver);
                addFault(node.pause());
                scheduler.schedule(MILLISECONDS.toNanos(delayMillis), node::crash);
              }
            }));
  }
}
