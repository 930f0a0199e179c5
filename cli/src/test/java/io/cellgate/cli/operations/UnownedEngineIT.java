package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An engine without the file OWNER, as earlier releases wrote it, is identified by the log. */
class UnownedEngineIT {
  private static final String ID = "shard-0-c-0";

  @Test
  void engineIsAdoptedOnlyBesideALogThatHasItsLastEntry() throws Exception {
    try (TestCluster cluster = TestCluster.start(1)) {
      try (Connection connection = cluster.connect("a")) {
        execute(connection, "CREATE TABLE t (id INT PRIMARY KEY)");
      }
      Path engine = cluster.getEngineDirectory(ID);
      Waiting.waitUntil("a flush", Duration.ofMinutes(3), () -> hasListedTable(engine));
      cluster.kill(ID);
      Files.delete(engine.resolve("OWNER"));
      Path log = cluster.getProcessDirectory(ID).resolve("state/log");
      Path movedLog = log.resolveSibling("moved");
      Files.move(log, movedLog);

      assertThatThrownBy(cluster::startStopped);
      String nodeId = cluster.getConfig().getTopology().getProcessId(ID);
      assertThat(new DataDirectory(cluster.getConfig(), nodeId).getLogFile())
          .content()
          .contains("may belong to another cluster or shard");
      assertThat(engine.resolve("OWNER")).doesNotExist();

      DurableFiles.deleteTree(log);
      Files.move(movedLog, log);
      cluster.startStopped();
      assertThat(engine.resolve("OWNER")).exists();
    }
  }

  /** A flush has ended once the MANIFEST has changed after a table file. */
  private static boolean hasListedTable(Path engine) throws IOException {
    long tableTime = findLastModifiedTime(engine, ".sst");
    return tableTime > 0 && findLastModifiedTime(engine, "MANIFEST-") >= tableTime;
  }

  private static long findLastModifiedTime(Path engine, String namePart) throws IOException {
    try (Stream<Path> files = Files.walk(engine)) {
      return files
          .filter(file -> file.getFileName().toString().contains(namePart))
          .mapToLong(file -> file.toFile().lastModified())
          .max()
          .orElse(0);
    }
  }
}
