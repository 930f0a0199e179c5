package io.cellgate.simulation.scenario;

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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An application in site c reads 1,000 times and writes 62 times a second through one pool, whose
 * connections keep their tokens. The pool grows whenever all its connections are busy.
 */
final class SharedPoolScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 6;
  private static final int READS_PER_WRITE = 16;
  private static final int WAIT_MILLIS = 250;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Deque<Long> idleTokens = new ArrayDeque<>();
  private final List<SessionRecord> running = new ArrayList<>();
  private final List<SessionRecord> reads = new ArrayList<>();
  private final List<SessionRecord> writes = new ArrayList<>();

  SharedPoolScenarioTest() {
    super(ClusterConfig.createDefault(SHARD_COUNT));
  }

  @Test
  void readsThatWaitForAPrimaryAreCounted() {
    runThroughSiteLoss(/* isKilled= */ false);

    List<SessionRecord> waited =
        reads.stream().filter(read -> getDurationMillis(read) > WAIT_MILLIS).toList();
    assertThat(waited).isNotEmpty().allMatch(read -> getDurationMillis(read) < 2000);
    assertThat(getCounter("router_reads_waited_for_primary_total"))
        .isGreaterThanOrEqualTo(waited.size() * 9L / 10)
        .isLessThanOrEqualTo(reads.stream().filter(read -> getDurationMillis(read) > 4).count());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withCommitWaitNoReadWaitsOrMissesAWrite(boolean isKilled) {
    getRouter("c").findGateway().cluster().getMonitor().getRecentWrites().enableCommitWait();
    runThroughSiteLoss(isKilled);

    assertThat(reads).allMatch(read -> getDurationMillis(read) <= 10);
    assertThat(writes).allMatch(write -> getDurationMillis(write) < 3000);
    assertThat(getCounter("router_reads_waited_for_primary_total")).isZero();
    assertThat(getCounter("router_reads_behind_own_writes_total")).isZero();
  }

  private void runThroughSiteLoss(boolean isKilled) {
    runLoad(1500);
    if (isKilled) {
      cluster.getMembers("a").forEach(Member::crash);
    } else {
      cluster.getMembers("a").forEach(member -> addFault(member.pause()));
    }
    runLoad(2500);
    simulation.waitForSessions();
    assertThat(reads).allMatch(SessionRecord::isSuccessful);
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
    int keyCount = 1 + random.nextInt(Statement.MAX_ROWS_PER_SHARD);
    return new Row(random.nextInt(SHARD_COUNT), random.nextInt(keyCount));
  }

  private long getCounter(String name) {
    return cluster.getCounters().getCounter(name).sum();
  }
}
