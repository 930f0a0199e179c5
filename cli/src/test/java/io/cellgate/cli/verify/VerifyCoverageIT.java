package io.cellgate.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.workload.verify.history.History;
import io.cellgate.workload.verify.history.HistoryFile;
import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.history.Step;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** A shard that {@code verify} never writes to seems to have an outage until the run ends. */
@Isolated("The verdict on availability fails on an overloaded machine")
class VerifyCoverageIT {
  private static final int SHARD_COUNT = 32;

  @Test
  void writesToEveryShardAlthoughTheBusyGroupsHaveFewerLists(@TempDir Path directory)
      throws IOException {
    Path historyFile = directory.resolve("history.jsonl.gz");
    CommandResult result;
    try (TestCluster cluster = TestCluster.start(SHARD_COUNT)) {
      result =
          cluster.runCommand(
              "verify",
              "--duration=20s",
              "--rate=10",
              "--seed=1",
              "--no-faults",
              "--history=" + historyFile);
    }

    History history = HistoryFile.read(historyFile);
    assertThat(
            history.operations().stream()
                .filter(Operation::isAcknowledgedWrite)
                .flatMap(operation -> operation.listRows(Step.Type.APPEND).stream())
                .map(row -> history.header().getShard(row.key()))
                .distinct())
        .hasSize(SHARD_COUNT);
    assertThat(result.requireSuccess()).contains("PASSED");
  }
}
