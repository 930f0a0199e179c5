package io.cellgate.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.server.admin.ClusterStatus;
import java.nio.file.Path;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScenarioIT {
  @TempDir Path directory;

  @Test
  void siteLossReportsVerdictsAndAPlotAndRestoresTheCluster() throws Exception {
    Path jsonFile = directory.resolve("result.json");
    Path plotFile = directory.resolve("result.svg");
    try (TestCluster cluster = TestCluster.start(1)) {
      String report =
          cluster
              .runCommand(
                  "bench",
                  "--scenario=site-wipe",
                  "--buyers=1000",
                  "--read-rate=200",
                  "--warmup=1s",
                  "--pool-wait=10s",
                  "--fault-duration=12s",
                  "--duration=27s",
                  "--output=" + jsonFile,
                  "--plot=" + plotFile)
              .requireSuccess();

      assertThat(report)
          .contains(
              "every shard has saved a write",
              "Wrong answers: 0",
              "Scenario site-wipe:",
              "its clients move")
          .containsPattern("\nlogin +[0-9]");
      assertThat(cluster.getStatus().nodes())
          .noneMatch(node -> node.role() == ClusterStatus.Role.DOWN);
    }
    JsonNode scenario = new ObjectMapper().readTree(jsonFile.toFile()).path("scenario");
    assertThat(scenario.path("verdicts")).hasSize(10);
    assertThat(scenario.path("health")).isNotEmpty();
    assertThat(
            DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(plotFile.toFile())
                .getDocumentElement()
                .getTextContent())
        .contains("site-wipe from 10 s to 22 s", "point read", "replica lag");
  }

  @Test
  void rejectsBadOptionsBeforeLoading() {
    assertThat(runFailingBench("--scenario=overload")).contains("--capacity");
    assertThat(runFailingBench("--scenario=site-kill", "--fault-site=east")).contains("east");
    assertThat(runFailingBench("--scenario=site-kill", "--duration=20s")).contains("at least 75s");
    assertThat(runFailingBench("--scenario=site-kill", "--site=a")).contains("excludes");
    assertThat(runFailingBench("--scenario=flood")).contains("site-kill");
  }

  private static String runFailingBench(String... options) {
    return TestCluster.getShared()
        .runCommand(Stream.concat(Stream.of("bench"), Stream.of(options)).toArray(String[]::new))
        .requireFailure();
  }
}
