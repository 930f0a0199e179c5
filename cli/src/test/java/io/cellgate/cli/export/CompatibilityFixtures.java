package io.cellgate.cli.export;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** The archives that compatibility/create-fixture.sh wrote with earlier releases. */
final class CompatibilityFixtures {
  static final Path DIRECTORY = Path.of("src/test/resources/compatibility");

  private CompatibilityFixtures() {}

  /** Extracts the archive {@code fixture} into {@code directory}, and starts its cluster. */
  static TestCluster startCluster(String fixture, Path directory) throws IOException {
    String archive = DIRECTORY.resolve(fixture + ".tar.gz").toString();
    CommandResult.run(new ProcessBuilder("tar", "-xzf", archive, "-C", directory.toString()))
        .requireSuccess();
    Path dataDirectory = directory.resolve("cellgate-test-" + UUID.randomUUID());
    Files.move(directory.resolve("cluster"), dataDirectory);
    return TestCluster.start(dataDirectory, LocalCluster.Options.DEFAULT);
  }
}
