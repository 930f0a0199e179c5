package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An application in site c reads 1,000 times and writes 62 times a second through one pool, whose
 * connections keep their tokens. The pool grows whenever all its connections are busy.
 */
final class SharedPoolScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 6;
  private static final int READS_PER_WRITE = 16;
  private static final int UNCONTENDED_KEY = Statement.MAX_ROWS_PER_SHARD - 1;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Deque<Long> idleTokens = new ArrayDeque<>();
  private final List<SessionRecord> running = new ArrayList<>();
  private final List<SessionRecord> reads = new ArrayList<>();
  private final List<SessionRecord> writes = new ArrayList<>();

  /** To a shard whose primary is not in site a. */
  private final List<SessionRecord> healthyWrites = new ArrayList<>();

  SharedPoolScenarioTest() {
    super(ClusterConfig.createDefault(SHARD_COUNT));
  }

  /** How site a is lost. */
  enum Loss {
    KILL,
    PAUSE,
    PARTITION
  }

  /** The load lasts until the primaries have moved back. */
  @ParameterizedTest
  @EnumSource
  @SharedNodes
  void noReadWaitsWhileASiteIsLostOrReturns(Loss loss) {
    runLoad(4000);
    reads.clear();
    loseSite(loss);
    runLoad(3000);
    heal();
    runLoad(38_000);
    simulation.waitForSessions();

    assertThat(cluster.findPrimary(0)).isSameAs(getReplica(0, 0));
    assertThat(reads).allMatch(SessionRecord::isSuccessful);
    assertThat(getMaxMillis(reads.stream())).isLessThanOrEqualTo(25);
    assertThat(getMaxMillis(writes.stream())).isLessThan(1500);
    assertThat(getMaxMillis(healthyWrites.stream())).isLessThan(500);
    assertThat(getCounter("router_reads_waited_for_primary_total")).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void withCommitWaitNoReadWaitsOrMissesAWrite(Loss loss) {
    getRouter("c").findGateway().cluster().getClient().getMonitor().getHoldPolicy().forceHolding();
    runLoad(1500);
    loseSite(loss);
    runLoad(2500);
    simulation.waitForSessions();

    assertThat(reads).allMatch(SessionRecord::isSuccessful);
    assertThat(getMaxMillis(reads.stream())).isLessThanOrEqualTo(10);
    assertThat(getMaxMillis(writes.stream())).isLessThan(3000);
    assertThat(getCounter("router_reads_waited_for_primary_total")).isZero();
  }

  /** The router has not begun to hold replies when the site is lost. */
  @ParameterizedTest
  @EnumSource
  void withoutHeldRepliesReadsWaitAtMostForTheElection(Loss loss) {
    runLoad(1500);
    assertThat(getCounter("router_replies_held_total")).isZero();
    loseSite(loss);
    runLoad(2500);
    simulation.waitForSessions();

    assertThat(reads).allMatch(SessionRecord::isSuccessful);
    assertThat(getMaxMillis(reads.stream())).isLessThan(500);
    assertThat(getCounter("router_reads_waited_for_primary_total"))
        .isLessThanOrEqualTo(reads.stream().filter(read -> getDurationMillis(read) > 4).count());
  }

  @Test
  @SharedNodes
  void holdingRepliesAddsAtMostATenthToTheMedianWrite() {
    runLoad(1000);
    long unheldMillis = getMedianWriteMillis();
    assertThat(getCounter("router_replies_held_total")).isZero();
    runLoad(3000);
    writes.clear();
    runLoad(4000);

    assertThat(getCounter("router_replies_held_total")).isPositive();
    assertThat(getMedianWriteMillis()).isLessThanOrEqualTo(unheldMillis * 11 / 10);
  }

  @Test
  @SharedNodes
  void shortPausesOfOneNodeCauseNoElection() {
    long electionCount = getCounter("replication_elections_won_total");
    runWithPauses(List.of(getNode(0, 0)));

    assertThat(getCounter("replication_elections_won_total")).isEqualTo(electionCount);
    assertThat(getMaxMillis(reads.stream())).isLessThanOrEqualTo(25);
    assertThat(getMaxMillis(writes.stream())).isLessThan(700);
  }

  /** Without the old primaries' release, their successors would not write for 900 ms. */
  @Test
  @SharedNodes
  void onlyTheFirstOfShortPausesOfASiteCausesElections() {
    long electionCount = getCounter("replication_elections_won_total");
    runWithPauses(cluster.getMembers("a"));

    assertThat(
            getCounter("replication_elections_won_total")
                - getCounter("replication_primary_transfers_total"))
        .isEqualTo(electionCount + SHARD_COUNT / 3);
    assertThat(getMaxMillis(reads.stream())).isLessThanOrEqualTo(25);
    assertThat(getMaxMillis(writes.stream())).isLessThan(500);
    assertThat(getCounter("replication_silent_site_detections_total"))
        .as("at most one for each node of the other sites")
        .isLessThanOrEqualTo(4);
  }

  /** The site returns between a candidate's pre-vote and its vote. */
  @ParameterizedTest
  @ValueSource(ints = {190, 205, 220})
  @SharedNodes
  void siteThatReturnsDuringAnElectionLeavesNoShardWithoutAPrimary(int pauseMillis) {
    runLoad(4000);
    reads.clear();
    cluster.getMembers("a").forEach(member -> addFault(member.pause()));
    runLoad(pauseMillis);
    cancelFaults();
    runLoad(1000);
    simulation.waitForSessions();

    assertThat(getMaxMillis(reads.stream())).isLessThanOrEqualTo(25);
    assertThat(getMaxMillis(writes.stream())).isLessThan(500);
  }

  @Test
  void readAboveAFailedShardIsCounted() {
    long token = run("c", planWrite(Y)).getPosition() + MILLISECONDS.toNanos(300);
    addFault(getNode(0, 0).pause());

    assertThat(run("c", planRead(Mode.CUT, X).withToken(token)).getError()).isNull();
    assertThat(getCounter("router_reads_waited_for_primary_total")).isOne();
  }

  private void runWithPauses(List<Member> members) {
    runLoad(4000);
    reads.clear();
    for (int round = 0; round < 5; round++) {
      members.forEach(member -> addFault(member.pause()));
      runLoad(220);
      cancelFaults();
      runLoad(1000);
    }
    simulation.waitForSessions();
  }

  private void loseSite(Loss loss) {
    List<Member> members = cluster.getMembers("a");
    switch (loss) {
      case KILL -> members.forEach(Member::crash);
      case PAUSE -> members.forEach(member -> addFault(member.pause()));
      case PARTITION -> addFault(cluster.isolate(members));
    }
  }

  private static long getMaxMillis(Stream<SessionRecord> sessions) {
    return sessions.mapToLong(Scenario::getDurationMillis).max().orElseThrow();
  }

  private long getMedianWriteMillis() {
    long[] millis =
        writes.stream()
            .filter(SessionRecord::isFinished)
            .mapToLong(Scenario::getDurationMillis)
            .sorted()
            .toArray();
    return millis[millis.length / 2];
  }

  private void runLoad(int millis) {
    for (int millisecond = 0; millisecond < millis; millisecond++) {
      running.removeIf(this::tryRelease);
      reads.add(startOnPool(planRead(Mode.CUT, drawRow())));
      if (reads.size() % READS_PER_WRITE == 0) {
        Row row = drawRow();
        Row otherShardRow = new Row((row.shard() + 1) % SHARD_COUNT, drawRow().key());
        boolean isCrossShard = writes.size() % 5 == 0;
        writes.add(startOnPool(isCrossShard ? planWrite(row, otherShardRow) : planWrite(row)));
      }
      if (millisecond % 100 == 0) {
        healthyWrites.add(startOnPool(planWrite(new Row(1, UNCONTENDED_KEY))));
      }
      runForMillis(1);
    }
  }

  private boolean tryRelease(SessionRecord session) {
    if (session.isFinished()) {
      idleTokens.push(Math.max(session.getPlan().token(), session.getPosition()));
    }
    return session.isFinished();
  }

  private SessionRecord startOnPool(SessionPlan plan) {
    SessionRecord session = start("c", plan.withToken(idleTokens.isEmpty() ? 0 : idleTokens.pop()));
    running.add(session);
    return session;
  }

  /** Low keys are several times as busy as high ones. */
  private Row drawRow() {
    int keyCount = 1 + random.nextInt(UNCONTENDED_KEY);
    return new Row(random.nextInt(SHARD_COUNT), random.nextInt(keyCount));
  }

  private long getCounter(String name) {
    return cluster.getCounters().getCounter(name).sum();
  }
}
