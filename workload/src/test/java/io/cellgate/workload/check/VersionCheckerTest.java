package io.cellgate.workload.check;

import static io.cellgate.workload.marketplace.VersionedTable.LISTINGS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.workload.marketplace.KeyRange;
import io.cellgate.workload.marketplace.VersionedRow;
import io.cellgate.workload.marketplace.VersionedTable;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class VersionCheckerTest {
  private static final long KEY = 7;
  private static final KeyRange KEYS = new KeyRange(1, 10);

  private final Findings findings = new Findings();
  private final VersionChecker checker = new VersionChecker(LISTINGS, KEYS, findings);

  @Test
  void acceptsEveryVersionWithinTheBoundAndMeasuresItsStaleness() {
    acknowledgeUpdate(1000);
    acknowledgeUpdate(2000);
    checker.recordUpdateStart(KEY);
    for (int version = 0; version <= 3; version++) {
      checkVersion(version, 6000);
    }
    assertThat(findings.getViolationCounts()).isEmpty();
    Histogram stalenessMicros = findings.takeStalenessMicros();
    assertThat(stalenessMicros.getTotalCount()).isEqualTo(2);
    assertThat(stalenessMicros.getMinValue()).isBetween(3_950_000L, 4_000_000L);
    assertThat(stalenessMicros.getMaxValue()).isBetween(5_000_000L, 5_050_000L);
  }

  @Test
  void reportsAReadJustPastTheBound() {
    acknowledgeUpdate(1000);
    checkVersion(0, 6001);
    assertViolations(Violation.STALE_READ, 1);
  }

  @Test
  void datesAVersionByTheLastOfItsAcknowledgements() {
    acknowledgeUpdate(2000);
    acknowledgeUpdate(1000);
    checkVersion(1, 6500);
    assertThat(findings.getViolationCounts()).isEmpty();
  }

  @Test
  void reportsAStaleReadWhoseAcknowledgementHasExpired() {
    acknowledgeUpdate(1000);
    acknowledgeUpdate(60_000);
    checkVersion(1, 60_001);
    checkVersion(0, 60_001);
    assertViolations(Violation.STALE_READ, 1);
  }

  @Test
  void continuesFromTheVersionsOfAnEarlierRun() {
    checker.setInitialVersions(createRows(40), MILLISECONDS.toNanos(1000));
    checkVersion(40, 7000);
    checkVersion(39, 7000);
    assertViolations(Violation.STALE_READ, 1);
  }

  @Test
  void reportsWrongMissingRepeatedAndUnrequestedRows() {
    VersionedRow row = LISTINGS.createRow(KEY, 0);
    for (List<VersionedRow> answer :
        List.of(
            List.<VersionedRow>of(),
            List.of(row, row),
            List.of(LISTINGS.createRow(KEY + 1, 0)),
            List.of(VersionedTable.BUYERS.createRow(KEY, 0)),
            List.of(new VersionedRow(KEY, 0, row.amount() + 1, row.text())),
            List.of(new VersionedRow(KEY, 0, row.amount(), null)))) {
      checker.checkRead(new long[] {KEY}, answer, 0);
    }
    checker.checkUpdateCount(KEY, 0);
    assertViolations(Violation.WRONG_CONTENT, 7);
  }

  @Test
  void reportsARefusedUpdateThatBecameVisible() {
    checker.recordUpdateStart(KEY);
    checker.recordRefusal(KEY);
    checkVersion(1, 0);
    assertViolations(Violation.UNCOMMITTED_WRITE, 1);
  }

  @Test
  void reportsAReadOlderThanItsToken() {
    acknowledgeUpdate(0);
    int minVersion = checker.recordUpdateStart(KEY);
    checker.checkToken(createRows(2), minVersion);
    checker.checkToken(createRows(1), minVersion);
    assertViolations(Violation.OLDER_THAN_TOKEN, 1);
  }

  @Test
  void acceptsEitherFinalStateOfAnUnknownOutcome() {
    acknowledgeUpdate(0);
    checker.recordUpdateStart(KEY);
    checker.checkFinalState(KEYS, 10, createRows(1));
    checker.checkFinalState(KEYS, 10, createRows(2));
    assertThat(findings.getViolationCounts()).isEmpty();
  }

  @Test
  void reportsLostUpdatesAndLostRows() {
    acknowledgeUpdate(0);
    acknowledgeUpdate(0);
    checker.checkFinalState(KEYS, 10, createRows(1));
    checker.checkFinalState(KEYS, 10, List.of());
    checker.checkFinalState(KEYS, 9, createRows(2));
    assertViolations(Violation.LOST_WRITE, 3);
  }

  @Test
  void reportsAConnectionThatReadsBackwards() {
    MonotonicReadChecker connection = new MonotonicReadChecker(findings);
    connection.checkRead(LISTINGS, createRows(2));
    connection.checkRead(LISTINGS, createRows(2));
    connection.checkRead(VersionedTable.BUYERS, createRows(1));
    new MonotonicReadChecker(findings).checkRead(LISTINGS, createRows(1));
    connection.checkRead(LISTINGS, createRows(1));
    connection.checkRead(LISTINGS, createRows(0));
    assertViolations(Violation.NON_MONOTONIC_READ, 2);
  }

  @Test
  void reportsAConnectionThatMissesItsOwnWrite() {
    MonotonicReadChecker connection = new MonotonicReadChecker(findings);
    connection.checkRead(LISTINGS, createRows(3));
    connection.recordVersion(LISTINGS, KEY, 2);
    connection.checkRead(LISTINGS, createRows(2));
    connection.recordVersion(LISTINGS, KEY, 4);
    connection.checkRead(LISTINGS, createRows(3));
    connection.checkRead(LISTINGS, createRows(4));
    assertViolations(Violation.NON_MONOTONIC_READ, 2);
  }

  @Test
  void reportsAStrongReadThatMissesAnAcknowledgedUpdate() {
    acknowledgeUpdate(1000);
    checker.checkStrongRead(createRows(1), checker.getAcknowledgedVersion(KEY));
    checker.checkStrongRead(createRows(0), checker.getAcknowledgedVersion(KEY));
    assertViolations(Violation.STALE_STRONG_READ, 1);
  }

  @Test
  void checksTheContentOfRowsThatAnotherMachineWrites() {
    long[] keys = {KEYS.last() + 1};
    VersionedRow row = LISTINGS.createRow(keys[0], 5);
    checker.checkRead(keys, List.of(row), 0);
    checker.checkRead(keys, List.of(new VersionedRow(keys[0], 6, row.amount(), row.text())), 0);
    assertViolations(Violation.WRONG_CONTENT, 1);
  }

  private void acknowledgeUpdate(long timeMillis) {
    checker.recordUpdateStart(KEY);
    checker.recordAcknowledgement(KEY, MILLISECONDS.toNanos(timeMillis));
  }

  private void checkVersion(int version, long timeMillis) {
    checker.checkRead(new long[] {KEY}, createRows(version), MILLISECONDS.toNanos(timeMillis));
  }

  private static List<VersionedRow> createRows(int version) {
    return List.of(LISTINGS.createRow(KEY, version));
  }

  private void assertViolations(Violation violation, long count) {
    assertThat(findings.getViolationCounts()).isEqualTo(Map.of(violation, count));
  }
}
