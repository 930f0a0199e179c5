package io.cellgate.cli.export;

import static io.cellgate.cli.harness.Queries.execute;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportStartTimeIT {
  @TempDir Path directory;

  @Test
  void startTimeOfNamedCutPrecedesTheWritesThatItLacks() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    String name = cluster.createDatabase();
    try (Connection connection = cluster.connect("a", name)) {
      Instant creationTime = Instant.now();
      execute(connection, "CREATE TABLE events (id INT PRIMARY KEY)");
      cluster.runCommand("cuts", "create", name).requireSuccess();
      execute(connection, "INSERT INTO events VALUES (1)");
      Instant acknowledgementTime = Instant.now();
      cluster
          .runCommand(
              "export",
              "--database",
              name,
              "--tables",
              "events",
              "--cut",
              name,
              "--output",
              directory.toString())
          .requireSuccess();
      cluster.runCommand("cuts", "release", name).requireSuccess();
      try (ExportFiles files = new ExportFiles(directory)) {
        assertThat(Instant.parse(files.getManifest().startTime()))
            .isBetween(creationTime, acknowledgementTime);
      }
    }
  }

  @Test
  void exportHasEveryRowThatWasAcknowledgedBeforeItsStartTime() throws Exception {
    try (TestCluster cluster = TestCluster.start(1);
        Connection connection = cluster.connect("a")) {
      execute(connection, "CREATE TABLE events (id INT PRIMARY KEY)");
      // This holder delays the retention of the cut.
      cluster.getAdmin().setLag("shard-0-c-0", Duration.ofSeconds(2));
      CompletableFuture<CommandResult> export =
          CompletableFuture.supplyAsync(
              () ->
                  cluster.runCommand(
                      "export",
                      "--database",
                      "app",
                      "--tables",
                      "events",
                      "--output",
                      directory.toString()),
              Thread::startVirtualThread);
      List<Instant> acknowledgementTimes = new ArrayList<>();
      while (!export.isDone()) {
        execute(connection, "INSERT INTO events VALUES (" + acknowledgementTimes.size() + ")");
        acknowledgementTimes.add(Instant.now());
      }
      export.get().requireSuccess();
      try (ExportFiles files = new ExportFiles(directory)) {
        Instant startTime = Instant.parse(files.getManifest().startTime());
        assertThat(files.queryNumber("SELECT COUNT(*) FROM events"))
            .isGreaterThanOrEqualTo(
                acknowledgementTimes.stream().filter(startTime::isAfter).count());
      }
    }
  }
}
