package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static io.cellgate.simulation.workload.CounterProgram.Action.SUM_FOR_SHARE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Transactions lock all counters of ten shards, and increment one. The primary of shard 0 is in
 * site a, and that of shard 1 in site b. See journal/lock-leases.md.
 */
@OneReplicaPerNode
final class LockLeaseScenarioTest extends Scenario {
  private static final int[] ALL_SHARDS = IntStream.range(0, 10).toArray();

  /** What happens to a primary while it has granted a lease. */
  enum Fault {
    ROUTER_DISCONNECTS,
    CRASH,
    /** Its peers elect a successor, to which it then releases its own lease. */
    PEERS_DISCONNECT,
    PARTITION
  }

  private long leaseEndPosition;

  LockLeaseScenarioTest() {
    super(ClusterConfig.createDefault(ALL_SHARDS.length));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void onlyShardsWithWritesLogTheCommit(int writerCount) {
    ScriptedTransaction transaction = lockAllShards();
    transaction.run(INCREMENT, 0, IntStream.range(0, writerCount).toArray());
    long prepareCount = getCount("node_prepares_total");

    assertThat(transaction.commit()).isEqualTo(ScriptedTransaction.COMMITTED);

    assertThat(getCount("node_prepares_total") - prepareCount).isEqualTo(writerCount == 1 ? 0 : 2);
    runForMillis(50);
    assertThat(cluster.findPrimary(9).findStatus().lockCount()).isZero();
  }

  @Test
  void allShardsPrepareAfterASlowRound() {
    ScriptedTransaction transaction = lockAllShards();
    transaction.run(INCREMENT, 0, 0);
    long prepareCount = getCount("node_prepares_total");
    delayRequests(1, 200);

    assertThat(transaction.commit()).isEqualTo(ScriptedTransaction.COMMITTED);

    assertThat(getCount("node_prepares_total") - prepareCount).isEqualTo(ALL_SHARDS.length);
  }

  @Test
  void transactionThatLostALockBeforeTheRoundCannotCommit() {
    ScriptedTransaction transaction = lockAllShards();
    transaction.run(INCREMENT, 0, 0);

    injectFault(Fault.ROUTER_DISCONNECTS, cluster.findPrimary(1));
    runForMillis(100);

    assertThat(transaction.commit()).isEqualTo("error 1213");
  }

  @ParameterizedTest
  @EnumSource
  void conflictingWriteIsAboveTheLeaseAndTheLateCommitIsRefused(Fault fault) {
    ScriptedTransaction first = lockAllShards();
    first.run(INCREMENT, 0, 0);
    addFault(
        cluster
            .getNetwork()
            .addSendListener((_, _, message) -> {
              if (message instanceof NodeLink.Frame frame
                  && frame.body() instanceof PrimaryRequest.Commit commit) {
                leaseEndPosition = Math.max(leaseEndPosition, commit.maxPosition());
              }
            }));
    first.startCommit();
    runForMillis(1);
    delayRequests(0, 1500);
    simulation.waitUntilSolved(() -> leaseEndPosition > 0 ? null : "the round does not end");

    injectFault(fault, cluster.findPrimary(1));
    ScriptedTransaction second = beginTransaction("b").startAutocommit(INCREMENT, 0, 1);
    while (second.await().startsWith("error")) {
      second = beginTransaction("b").startAutocommit(INCREMENT, 0, 1);
    }

    assertThat(second.getPosition()).isGreaterThan(leaseEndPosition);
    assertThat(first.await()).isEqualTo("error 1213");
  }

  /** In the order of their positions, each commit has read the increments of all earlier ones. */
  @Test
  void commitsAreSerialUnderRandomFaults() {
    SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
    List<Client> clients = List.of(new Client("a"), new Client("b"), new Client("c"));
    Map<Long, Integer> sumsByPosition = new TreeMap<>();
    for (int step = 0; step < 3000; step++) {
      clients.forEach(client -> client.advance(random, sumsByPosition));
      HostedReplica primary = cluster.findPrimary(random.nextInt(ALL_SHARDS.length));
      if (primary != null && random.nextInt(150) == 0) {
        injectFault(Fault.values()[random.nextInt(Fault.values().length)], primary);
      } else if (primary != null && random.nextInt(40) == 0) {
        addFault(
            scheduler.schedule(
                MILLISECONDS.toNanos(200),
                delayRequests(primary.getShard(), random.nextInt(600))::cancel));
      }
      runForMillis(10);
    }
    clients.forEach(client -> client.transaction.close());

    assertThat(List.copyOf(sumsByPosition.values())).isSorted().doesNotHaveDuplicates();
    assertThat(sumsByPosition).hasSizeGreaterThan(10);
    assertThat(getCount("router_leased_commits_total")).isGreaterThan(10);
  }

  private final class Client {
    private final String site;
    private ScriptedTransaction transaction;
    private int finishedStepCount;
    private int sum;

    Client(String site) {
      this.site = site;
      startTransaction();
    }

    private void startTransaction() {
      finishedStepCount = 0;
      transaction = beginTransaction(site).start(SUM_FOR_SHARE, 0, ALL_SHARDS);
    }

    void advance(SplittableRandom random, Map<Long, Integer> sumsByPosition) {
      String result = transaction.findResult();
      if (result == null) {
        return;
      }
      if (result.startsWith("error")) {
        transaction.close();
        startTransaction();
        return;
      }
      switch (++finishedStepCount) {
        case 1 -> {
          sum = Integer.parseInt(result);
          transaction.start(INCREMENT, 0, random.nextInt(ALL_SHARDS.length));
        }
        case 2 -> transaction.startCommit();
        default -> {
          sumsByPosition.put(transaction.getPosition(), sum);
          startTransaction();
        }
      }
    }
  }

  private void injectFault(Fault fault, HostedReplica primary) {
    Machine machine = primary.getMachine();
    Member node = primary.getNode();
    Machine router = getRouter("c").getMachine();
    switch (fault) {
      case ROUTER_DISCONNECTS ->
          cluster
              .getNetwork()
              .resetConnections(
                  (from, to) -> List.of(from, to).containsAll(List.of(machine, router)));
      case CRASH -> {
        node.crash();
        scheduler.schedule(MILLISECONDS.toNanos(100), node::start);
      }
      case PEERS_DISCONNECT -> {
        Set<Machine> peers = SimulatedCluster.getMachines(cluster.getNodes(primary.getShard()));
        BiPredicate<Machine, Machine> links =
            (from, to) ->
                peers.containsAll(List.of(from, to)) && List.of(from, to).contains(machine);
        scheduler.schedule(MILLISECONDS.toNanos(50), cluster.getNetwork().partition(links)::cancel);
        cluster.getNetwork().resetConnections(links);
      }
      case PARTITION ->
          scheduler.schedule(SECONDS.toNanos(2), cluster.isolate(List.of(node))::cancel);
    }
  }

  /** Delays the requests of the router in site c to the primary of {@code shard}. */
  private Cancellable delayRequests(int shard, long delayMillis) {
    Machine router = getRouter("c").getMachine();
    Machine primary = cluster.findPrimary(shard).getMachine();
    Cancellable delay =
        cluster
            .getNetwork()
            .addLatency(
                (from, to) -> from.equals(router) && to.equals(primary),
                () -> MILLISECONDS.toNanos(delayMillis));
    addFault(delay);
    return delay;
  }

  private ScriptedTransaction lockAllShards() {
    ScriptedTransaction transaction = beginTransaction("c");
    transaction.run(SUM_FOR_SHARE, 0, ALL_SHARDS);
    return transaction;
  }

  private ScriptedTransaction beginTransaction(String site) {
    return new ScriptedTransaction(
        simulation, getRouter(site).findGateway(), REPEATABLE_READ, SECONDS.toNanos(5));
  }

  private long getCount(String counterName) {
    return cluster.getCounters().getCounter(counterName).sum();
  }
}
