package io.cellgate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDateTime;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatementJobTest {
  @Test
  void jobOfATemporaryTableHasNoTextAndIsNotResumable() {
    assertThat(createJob("ALTER TABLE t DROP PRIMARY KEY").isResumable()).isTrue();
    assertThat(createJob("").isResumable()).isFalse();
  }

  private static StatementJob createJob(String text) {
    return new StatementJob(
        new SchemaJob(1, 2, List.of(), false, false, true),
        text,
        "app",
        LocalDateTime.MIN,
        StatementJob.State.RUNNING,
        null);
  }
}
