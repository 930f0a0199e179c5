package io.cellgate.router.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.cellgate.router.session.LoopBalancer.Plan;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The loops follow each plan at once. An active one has a fixed cost besides its load. */
class LoopBalancerTest {
  private static final int LOOP_COUNT = 16;
  private static final int SAMPLES_PER_SECOND = 10;

  private LoopBalancer balancer = new LoopBalancer(1, LOOP_COUNT);
  private double[] loadShares = Arrays.copyOf(new double[] {1}, LOOP_COUNT);
  private int activeCount = 1;
  private double fixedUtilization = 0.2;
  private int planCount;

  @Test
  void lightLoadStaysOnOneLoop() {
    runLoad(0.6, 10);

    assertThat(planCount).isZero();
  }

  @Test
  void tripledLoadIsSpreadWithinASecond() {
    runLoad(2, 10);
    runLoad(6, 1);

    assertThat(Arrays.stream(computeUtilizations(6)).max().orElseThrow()).isLessThan(0.9);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 0.66, 1.1, 1.45, 2.2, 3.6, 7.3})
  void constantLoadSettlesOnFewLoops(double load) {
    runLoad(10, 3);
    runLoad(load, 15);
    planCount = 0;
    runLoad(load, 60);

    assertThat(planCount).isZero();
    assertThat(load / activeCount + fixedUtilization).isLessThanOrEqualTo(0.85);
    assertThat(activeCount).isLessThanOrEqualTo((int) Math.ceil(load / 0.53));
  }

  @Test
  void loadWithoutFixedCostsRarelyChangesTheCount() {
    fixedUtilization = 0;
    runLoad(0.9, 60);

    assertThat(planCount).isLessThanOrEqualTo(5);
  }

  @Test
  void pauseOfOneIntervalAddsNoLoop() {
    runLoad(0.4, 3);
    applyPlan(balancer.recordUtilizations(computeUtilizations(1)));
    runLoad(0.4, 3);

    assertThat(planCount).isZero();
  }

  @Test
  void fixedCountIsKeptAndEvenedOut() {
    balancer = new LoopBalancer(LOOP_COUNT, LOOP_COUNT);
    activeCount = LOOP_COUNT;
    runLoad(0.9, 10);

    assertThat(activeCount).isEqualTo(LOOP_COUNT);
    assertThat(loadShares[0]).isLessThan(0.2);
  }

  private void runLoad(double load, int seconds) {
    for (int sample = 0; sample < seconds * SAMPLES_PER_SECOND; sample++) {
      applyPlan(balancer.recordUtilizations(computeUtilizations(load)));
    }
  }

  private double[] computeUtilizations(double load) {
    return Arrays.stream(loadShares)
        .map(share -> share == 0 ? 0 : Math.min(1, fixedUtilization + share * load))
        .toArray();
  }

  private void applyPlan(Plan plan) {
    if (plan == null) {
      return;
    }
    planCount++;
    activeCount = plan.activeCount();
    double[] newShares = new double[LOOP_COUNT];
    for (int source = 0; source < LOOP_COUNT; source++) {
      assertThat(Arrays.stream(plan.shares()[source]).sum()).isCloseTo(1, within(1e-9));
      for (int target = 0; target < activeCount; target++) {
        newShares[target] += loadShares[source] * plan.shares()[source][target];
      }
    }
    loadShares = newShares;
  }
}
