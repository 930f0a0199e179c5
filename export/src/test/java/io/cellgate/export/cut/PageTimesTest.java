package io.cellgate.export.cut;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.topology.ReplicaSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PageTimesTest {
  private static final ReplicaSpec IN_A = new ReplicaSpec("a-0", "a", 0, "node-a");
  private static final ReplicaSpec IN_B = new ReplicaSpec("b-0", "b", 0, "node-b");
  private static final ReplicaSpec IN_C = new ReplicaSpec("c-0", "c", 0, "node-c");
  private static final List<ReplicaSpec> HOLDERS = List.of(IN_A, IN_B, IN_C);

  private final PageTimes times = new PageTimes();

  @Test
  void slowHolderIsLeftForTheFastest() {
    recordPages(IN_A, 400, 0);
    recordPages(IN_B, 60, 0);
    recordPages(IN_C, 45, 0);

    assertThat(times.chooseHolder(IN_A, HOLDERS, 0)).isEqualTo(IN_C);
    assertThat(times.chooseHolder(IN_B, HOLDERS, 0)).isEqualTo(IN_B);
  }

  @Test
  void roundTripToAnotherSiteMovesNoShard() {
    recordPages(IN_A, 3, 0);
    recordPages(IN_B, 55, 0);

    assertThat(times.chooseHolder(IN_B, HOLDERS, 0)).isEqualTo(IN_B);
  }

  @Test
  void oneSlowPageMovesNoShard() {
    recordPages(IN_A, 10, 0);
    recordPages(IN_B, 10, 0);
    times.recordPage(IN_A, MILLISECONDS.toNanos(300), 0);

    assertThat(times.chooseHolder(IN_A, HOLDERS, 0)).isEqualTo(IN_A);
  }

  @Test
  void nodeWithoutRecentPagesCountsAsTypical() {
    long later = PageTimes.MAX_AGE_NANOS + 1;
    recordPages(IN_A, 5000, 0);
    recordPages(IN_B, 400, later);
    recordPages(IN_C, 20, later);

    assertThat(times.chooseHolder(IN_B, List.of(IN_A, IN_B), later)).isEqualTo(IN_A);
  }

  private void recordPages(ReplicaSpec holder, long pageMillis, long now) {
    for (int count = 0; count < 20; count++) {
      times.recordPage(holder, MILLISECONDS.toNanos(pageMillis), now);
    }
  }
}
