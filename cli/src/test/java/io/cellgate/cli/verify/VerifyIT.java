package io.cellgate.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Layouts;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.server.config.NodeLayout;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A short run of {@code cellgate verify} on real processes. */
class VerifyIT {
  @TempDir Path directory;

  @ParameterizedTest
  @MethodSource(Layouts.SOURCE)
  void passesUnderFaultsAndChecksTheSavedHistoryAgain(NodeLayout layout) {
    String historyFile = directory.resolve("history.jsonl.gz").toString();
    try (TestCluster cluster = TestCluster.start(2, layout)) {
      String output =
          cluster
              .runCommand(
                  "verify",
                  "--duration=50s",
                  "--rate=100",
                  "--seed=1",
                  "--faults=partition-site,kill-site,pause-primaries,wipe-site,restore-site",
                  "--history=" + historyFile)
              .requireSuccess();
      assertThat(output).contains("healed", "PASSED");
      assertThat(cluster.getStatus().findProblems()).isEmpty();
      assertThat(cluster.runCommand("verify", "--history=" + historyFile).requireFailure())
          .contains("exists");
    }
    assertThat(CommandResult.runCellgate("verify", "check", historyFile).requireSuccess())
        .contains("PASSED");
    assertThat(
            CommandResult.runCellgate("verify", "check", "--max-outage=1ms", historyFile)
                .requireFailure())
        .contains("LONG_OUTAGE: shard", "FAILED");
  }
}
