package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.node.NodeLimits;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.workload.CounterProgram.Action;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.NodeLink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The router of site a gets more reads than the replicas answer. */
@SharedNodes
final class ReadOverloadScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 32;
  private static final int MAX_WAITING_READS = 4;
  private static final int SUCCESS = 0;
  private static final int OVERLOADED = ClusterError.OVERLOADED.getCode();

  /** Each finished statement's error code, or {@link #SUCCESS}. */
  private final List<Integer> results = new ArrayList<>();

  private int sentReadCount;

  ReadOverloadScenarioTest() {
    super(createConfigWithFewWaitingReads());
  }

  @Test
  void excessOfWideReadsIsRefusedBeforeItReachesANode() {
    delayRequests(1200);
    countSentReads();
    startReads(400, SHARD_COUNT, 0);
    runForMillis(1100);

    // 128 statements have 4,096 requests. Hedges add at most 400, and one for each 20 requests.
    assertThat(sentReadCount).isLessThan(5000);
    assertThat(results).hasSize(400 - 128).containsOnly(OVERLOADED);
    assertThat(awaitResults(400)).filteredOn(code -> code == SUCCESS).hasSize(128);

    cancelFaults();
    runForMillis(2000);
    startReads(400, SHARD_COUNT, 0);
    assertThat(awaitResults(400)).containsOnly(SUCCESS);
  }

  @Test
  void narrowReadsDoNotWaitBehindWideOnes() {
    delayRequests(1200);
    startReads(128, SHARD_COUNT, 0);
    startReads(100, 1, 0);

    assertThat(awaitResults(228)).containsOnly(SUCCESS);
  }

  @Test
  void sessionsThatCloseInTheQueueFailOnceAndSendNothing() {
    delayRequests(300);
    startReads(128, SHARD_COUNT, 0);
    List<ShardSession> waiting = startReads(200, SHARD_COUNT, 0);
    countSentReads();
    runForMillis(10);
    getGateway().process().execute(() -> waiting.forEach(ShardSession::close));
    runForMillis(2000);

    assertThat(results).hasSize(328).containsOnly(SUCCESS, ClusterError.INTERRUPTED.getCode());
    assertThat(sentReadCount).isLessThan(5000);
  }

  /** Replicas refuse these reads, since too many wait for their cut. */
  @Test
  void refusedReadsAreNotRepeatedDuringASiteLoss() {
    cluster.getMembers("c").forEach(Member::crash);
    runForMillis(5000);
    countSentReads();
    long position = getGateway().cluster().chooseCut(0) + SECONDS.toNanos(3);
    startReads(1000, 1, position);

    assertThat(awaitResults(1000)).filteredOn(code -> code == OVERLOADED).hasSizeGreaterThan(900);
    assertThat(sentReadCount).isLessThan(3000);
  }

  /** At the limited rate of retentions, the last statement would wait for 16 s. */
  @Test
  void lastOfManySlowStatementsReadsAShardThatIsBeingWritten() {
    Gateway gateway = getGateway();
    List<ShardSession> sessions = new ArrayList<>();
    Runnable startStatement =
        () -> {
          sessions.add(gateway.cluster().openCut(new CutOptions(0, Cluster.MAX_STALENESS_NANOS)));
          sessions.getLast().beginStatement(Footprint.READ);
          readShard(sessions.getLast(), 0);
        };
    IntStream.range(0, 96).forEach(_ -> gateway.process().execute(startStatement));
    assertThat(awaitResults(96)).containsOnly(SUCCESS);
    for (int round = 0; round < 26; round++) {
      start("a", planWrite(Y));
      runForMillis(500);
    }

    gateway.process().execute(() -> readShard(sessions.getLast(), Y.shard()));
    List<Integer> codes = awaitResults(1);
    gateway.process().execute(() -> sessions.forEach(ShardSession::close));
    assertThat(codes).containsOnly(SUCCESS);
  }

  private void readShard(ShardSession session, int shard) {
    session.execute(
        List.of(Action.SUM.createRequest(shard, 0)),
        Callback.of(_ -> results.add(SUCCESS), error -> results.add(error.getCode())));
  }

  private List<ShardSession> startReads(int statementCount, int shardCount, long minPosition) {
    List<ShardRequest> requests =
        IntStream.range(0, shardCount)
            .mapToObj(shard -> Action.SUM.createRequest(shard, 0))
            .toList();
    List<ShardSession> sessions = new ArrayList<>();
    Gateway gateway = getGateway();
    Runnable startRead =
        () -> {
          ShardSession session =
              gateway.cluster().openCut(new CutOptions(minPosition, Cluster.MAX_STALENESS_NANOS));
          sessions.add(session);
          session.beginStatement(Footprint.READ);
          session.bypassCache();
          IntConsumer finishRead =
              code -> {
                results.add(code);
                session.close();
              };
          session.execute(
              requests,
              Callback.of(
                  _ -> finishRead.accept(SUCCESS), error -> finishRead.accept(error.getCode())));
        };
    IntStream.range(0, statementCount).forEach(_ -> gateway.process().execute(startRead));
    return sessions;
  }

  private List<Integer> awaitResults(int expectedCount) {
    simulation.waitUntilSolved(() -> results.size() < expectedCount ? "reads are running" : null);
    List<Integer> finished = List.copyOf(results);
    results.clear();
    return finished;
  }

  private void delayRequests(long millis) {
    addFault(
        cluster
            .getNetwork()
            .addLatency(
                (sender, _) -> sender.equals(getRouter("a").getMachine()),
                () -> MILLISECONDS.toNanos(millis)));
  }

  private void countSentReads() {
    addFault(
        cluster
            .getNetwork()
            .addSendListener((_, _, message) -> {
              if (message instanceof NodeLink.Frame(_, _, CutRequest.Read _)) {
                sentReadCount++;
              }
            }));
  }

  private Gateway getGateway() {
    return getRouter("a").findGateway();
  }

  private static ClusterConfig createConfigWithFewWaitingReads() {
    ClusterConfig config = ClusterConfig.createDefault(SHARD_COUNT);
    NodeLimits limits = config.nodeLimits();
    return config.withLimits(
        config.replication(),
        new NodeLimits(
            limits.historyNanos(),
            limits.maxPinnedHistoryNanos(),
            limits.historyBytes(),
            limits.maxTransactionBytes(),
            limits.maxEntryBytes(),
            MAX_WAITING_READS,
            limits.maxRetainedSnapshots(),
            limits.outcomeRetentionNanos(),
            limits.inDoubtTimeoutNanos(),
            limits.flushIntervalNanos(),
            limits.cutBufferBytes(),
            limits.keyLists()));
  }
}
