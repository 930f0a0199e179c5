package io.cellgate.node.service;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.HelperThreads;
import io.cellgate.core.runtime.Partition;
import io.cellgate.core.runtime.PartitionedLoop;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Message;
import io.cellgate.transport.Network;
import io.cellgate.transport.PartitionedNetwork;
import io.cellgate.transport.Service;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Replicas use the node's connections, timers, disk queue and budgets from real threads. */
final class PartitionStressTest {
  private static final int PARTITION_COUNT = 4;
  private static final int REPLICA_COUNT = 32;
  private static final int STEP_COUNT = 2000;
  private static final int PERMIT_COUNT = 8;
  private static final long BUDGET_BYTES = 1 << 20;

  private final CompletableFuture<Boolean> end = new CompletableFuture<>();
  @AutoClose private final EventLoops loops = new EventLoops("test", 1, end::completeExceptionally);
  private final NettyEventLoop nettyLoop = loops.getLoops().getFirst();
  private final Counters counters = new Counters();
  private final PartitionedLoop loop =
      new PartitionedLoop(
          nettyLoop, PARTITION_COUNT, new HelperThreads("helper", PARTITION_COUNT, 1, counters));
  private final NodeBudgets budgets = NodeBudgets.create(BUDGET_BYTES, 1000, loop, counters);
  private final ConcurrencyLimit limit = new ConcurrencyLimit(PERMIT_COUNT);
  private final AtomicInteger holderCount = new AtomicInteger();

  /** Unsynchronized, like the state of a node. */
  private final int[] receivedCounts = new int[REPLICA_COUNT];

  private int exclusiveStepCount;

  @Test
  void noMessageOrUpdateIsLostOrReordered() throws Exception {
    nettyLoop.execute(() -> {
      Network network = new PartitionedNetwork(loop, new CheckingNetwork());
      List<StressedReplica> replicas = new ArrayList<>();
      for (int shard = 0; shard < REPLICA_COUNT; shard++) {
        replicas.add(new StressedReplica(shard, network));
      }
      replicas.forEach(StressedReplica::requestStep);
    });

    end.get(120, SECONDS);

    nettyLoop.callAndWait(() -> {
      assertThat(receivedCounts).containsOnly(STEP_COUNT);
      assertThat(budgets.history().openAccount().isBudgetUnused()).isTrue();
      assertThat(budgets.ownPrepares().findRefusal(new TransactionId(0, 0), BUDGET_BYTES, 0))
          .isNull();
      assertThat(limit.getWaitingCount()).isZero();
      return true;
    });
    assertThat(counters.getCounter("node_helper_partition_runs_total").sum()).isPositive();
  }

  private final class StressedReplica {
    private final int shard;
    private final Partition partition;
    private final ReplicaScope scope = new ReplicaScope(loop, budgets, end::completeExceptionally);
    private final MemoryBudget.Account account = scope.openAccount(budgets.history());
    private final Connection connection;
    private int stepCount;

    StressedReplica(int shard, Network network) {
      this.shard = shard;
      this.partition = loop.assignPartition(shard);
      this.connection = network.connect("peer", Service.SHARD, new IgnoringHandler());
    }

    void requestStep() {
      partition.execute(() ->
          scope.acquirePermit(
              limit,
              permit -> {
                assertThat(holderCount.incrementAndGet()).isLessThanOrEqualTo(PERMIT_COUNT);
                partition.execute(() -> runStep(permit));
              }));
    }

    private void runStep(Cancellable permit) {
      int sequence = stepCount++;
      for (int round = 0; round < 20; round++) {
        account.setUsedBytes(round + 1);
        budgets.ownPrepares().reserve(new TransactionId(shard, round), 100, sequence).cancel();
        account.setUsedBytes(0);
      }
      connection.send(writer -> writer.writeInt(shard).writeInt(sequence));
      scope.schedule(0, () -> end.completeExceptionally(new AssertionError("timer"))).cancel();
      holderCount.decrementAndGet();
      permit.cancel();
      loop.runExclusively(() -> {
        if (++exclusiveStepCount == REPLICA_COUNT * STEP_COUNT) {
          end.complete(true);
        }
      });
      if (stepCount < STEP_COUNT) {
        continueLater();
      }
    }

    private void continueLater() {
      switch (scope.getRandom().nextInt(4)) {
        case 0 -> scope.schedule(0, this::requestStep);
        case 1 -> partition.executeAfterIo(this::requestStep);
        case 2 -> scope.executeBlocking(() -> true, _ -> requestStep());
        default ->
            scope.readDisk(
                budgets.readLoads().point(),
                SECONDS.toNanos(60),
                () -> true,
                _ -> requestStep(),
                this::requestStep);
      }
    }
  }

  private static final class IgnoringHandler implements Connection.Handler {
    @Override
    public void onMessage(ByteReader message) {}

    @Override
    public void onClose() {}
  }

  /** Requires that each replica's messages are sent exclusively and in order. */
  private final class CheckingNetwork extends IdleConnection implements Network {
    @Override
    public void listen(Service service, Function<Connection, Connection.Handler> acceptor) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Connection connect(String peerId, Service service, Connection.Handler handler) {
      return this;
    }

    @Override
    public void send(Message message) {
      assertThat(nettyLoop.getExecutor().inEventLoop() && !loop.isParallel()).isTrue();
      ByteWriter writer = new ByteWriter();
      message.writeTo(writer);
      ByteReader reader = new ByteReader(writer.toByteArray());
      assertThat(receivedCounts[reader.readInt()]++).isEqualTo(reader.readInt());
    }
  }
}
