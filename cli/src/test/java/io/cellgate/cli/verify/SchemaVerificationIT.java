package io.cellgate.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** One round of each schema scenario without faults, so that a mutant is caught quickly. */
@Isolated("The verdict on availability would include the load of other tests on the shared cluster")
class SchemaVerificationIT {
  @TempDir Path directory;

  @Test
  void passesEveryScenario() {
    String output =
        TestCluster.getShared()
            .runCommand(
                "verify",
                "--no-faults",
                // Long enough that the rarest kind of operation, at 1.5 per second, occurs.
                "--duration=10s",
                "--rate=100",
                "--history=" + directory.resolve("history.jsonl.gz"))
            .requireSuccess();

    assertThat(output)
        .contains(
            "ADD_COLUMN=1",
            "DUPLICATES_DURING_FAILING_BUILD=1",
            "ALTER_DURING_BUILD=1",
            "GLOBAL_INDEXES=1",
            "PASSED");
  }
}
