package io.cellgate.node.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.IdleConnection;
import io.cellgate.sql.testing.TestLoop;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
  private final TestLoop loop = new TestLoop();
  private final ReadQueue queue =
      new ReadQueue(loop, "copy", ReadQueue.MAX_NODE_READS, new Counters());
  private int refusedCount;
  private int remainingCount;

  @Test
  void refusesAStandingQueueButNotABurst() {
    loop.advanceTime(SECONDS.toNanos(60));

    runReads(100, 1900);
    assertThat(refusedCount).isZero();
    runReads(100, 3000);
    assertThat(refusedCount).isPositive();
  }

  @Test
  void newProcessQueuesForLonger() {
    runReads(100, 10_000);
    assertThat(refusedCount).isZero();
    runReads(2000, 10_000);
    assertThat(refusedCount).isPositive();
  }

  @Test
  void readWaitsForOneSliceOfAnotherProgram() {
    List<String> order = new ArrayList<>();
    for (int shard = 0; shard < 100; shard++) {
      submitRead(
          "scan",
          () -> {
            loop.advanceTime(MILLISECONDS.toNanos(1));
            order.add("scan");
            if (order.size() == 1) {
              submitRead("point", () -> order.add("first point"));
              submitRead("point", () -> order.add("second point"));
            }
          });
    }
    while (loop.runNextTask()) {}

    assertThat(order).hasSize(102).startsWith("scan", "first point", "second point", "scan");
  }

  @Test
  void durableRetentionsOfAllShardsPassAStandingQueue() {
    loop.advanceTime(SECONDS.toNanos(60));
    remainingCount = 10_000;
    for (int index = 0; index < 100; index++) {
      submitNextRead();
    }
    while (refusedCount == 0) {
      loop.runNextTask();
    }
    CutRequest retention =
        new CutRequest.RetainSnapshot(
            new ReadOptions(1, ReadOptions.UNCHECKED, 0),
            new RetentionOptions(1, SnapshotKind.EXPORT, "", "export", 1, 1),
            /* durable= */ true);
    List<Integer> retainedShards = new ArrayList<>();
    for (int shard = 0; shard < 128; shard++) {
      int retainedShard = shard;
      queue.submitCutRequest(
          new Call(new IdleConnection(), 1, new PositionClock(loop::nanoTime, 0), () -> {}),
          retention,
          () -> {
            loop.advanceTime(MILLISECONDS.toNanos(1));
            retainedShards.add(retainedShard);
          });
    }
    while (loop.runNextTask()) {}

    assertThat(retainedShards).hasSize(128);
  }

  private void submitRead(String program, Runnable work) {
    queue.submit(
        new Call(new IdleConnection(), 1, new PositionClock(loop::nanoTime, 0), () -> {}),
        new ShardRequest(0, program.getBytes(UTF_8), new byte[0], null),
        work);
  }

  /** Runs {@code readCount} reads of 1 ms each, of which {@code concurrency} are queued at once. */
  private void runReads(int concurrency, int readCount) {
    remainingCount = readCount;
    for (int index = 0; index < concurrency; index++) {
      submitNextRead();
    }
    while (loop.runNextTask()) {}
  }

  private void submitNextRead() {
    if (remainingCount-- > 0) {
      PositionClock clock = new PositionClock(loop::nanoTime, 0);
      queue.submit(
          new Call(new IdleConnection(), 1, clock, () -> refusedCount++),
          null,
          () -> {
            loop.advanceTime(MILLISECONDS.toNanos(1));
            submitNextRead();
          });
    }
  }
}
