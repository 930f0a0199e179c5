package io.cellgate.router.statistics;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatisticsLimitsTest {
  private static final Digest HOT = new Digest("app", "SELECT `a\nb`");

  @Test
  void fullTableKeepsRecentDigests() {
    DigestTable table = new DigestTable();
    for (int index = 0; index < 3000; index++) {
      table.recordStatement(new Digest("app", "SELECT c" + index), 1, false);
      table.recordStatement(HOT, index, index == 0);
    }
    assertThat(DigestTable.mergeRows(table.listRows()))
        .hasSize(DigestTable.MAX_DIGESTS)
        .startsWith(new DigestTable.Row(HOT, 3000, 1, 2999 * 1500, 2999));
  }

  @Test
  void slowLogLimitsLinesPerSecond() {
    List<String> lines = new ArrayList<>();
    SlowLog log = new SlowLog(lines::add);
    for (int index = 0; index < 100; index++) {
      log.recordStatement(HOT, 7, SECONDS.toNanos(2), index);
      log.recordStatement(new Digest("app", "SELECT c" + index), 7, SECONDS.toNanos(2), index);
    }
    assertThat(lines).hasSize(SlowLog.MAX_LINES_PER_SECOND).doesNotHaveDuplicates();
    log.recordStatement(HOT, 8, SECONDS.toNanos(3), SECONDS.toNanos(1));
    assertThat(lines).endsWith("Slow statement: 3000 ms, connection 8, database app: SELECT `a b`");
  }
}
