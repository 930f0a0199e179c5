package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.config.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class MonitoringIT {
  private static final Pattern COUNTER_NAME =
      Pattern.compile("`((?:sql|router|node|replication)_\\w+)");

  @AutoClose private final TestCluster cluster = TestCluster.start(2);

  @Test
  void everyDocumentedCounterExistsBeforeItsFirstEvent() throws IOException {
    String page = Files.readString(Path.of("../docs/monitoring.md"));
    List<String> documentedNames =
        COUNTER_NAME
            .matcher(page.substring(page.indexOf("| Counter,"), page.indexOf("## Logs")))
            .results()
            .map(match -> match.group(1) + "_total")
            // These are part of a replica's or a shard's state. OperatorStatusIT checks the second.
            .filter(name -> !name.equals("node_replica_reads_served_total"))
            .filter(name -> !name.equals("router_read_refusals_total"))
            .toList();
    ClusterStatus status = cluster.getStatus();
    ProcessStatus router = status.routers().getFirst().process();

    assertThat(documentedNames).hasSizeGreaterThan(40);
    assertThat(router.counters()).containsEntry("sql_errors_total{code=\"9004\"}", 0L);
    for (ClusterStatus.Node node : status.nodes()) {
      assertThat(List.of(router, node.process()))
          .flatMap(process -> process.counters().keySet())
          .map(series -> series.toString().replaceFirst("\\{.*", ""))
          .containsAll(documentedNames);
    }
  }

  @Test
  void routerLogNamesAShardThatLagsAsAWhole() {
    cluster
        .getConfig()
        .getReplicas(1)
        .forEach(replica ->
            cluster
                .runCommand("fault", "lag", "--id", replica.id(), "--delay", "60s")
                .requireSuccess());
    Path log = new DataDirectory(cluster.getConfig(), "router-a-0").getLogFile();
    Pattern line = Pattern.compile("Shard 1 is \\d+ ms behind the leading shard");

    Waiting.waitUntil("the log names shard 1", () -> line.matcher(Files.readString(log)).find());
  }
}
