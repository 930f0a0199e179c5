package io.cellgate.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.TopologyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The addresses are reserved for documentation, so no interface has them. Nothing connects. */
class ProcessSelectorTest {
  @TempDir Path directory;

  @Test
  void trustsTheHostOptionBehindNat() throws IOException {
    ClusterConfig config = createConfig("198.51.100.3", "0.0.0.0");

    assertThat(selectLocalIds(config, "--host=198.51.100.1"))
        .containsExactlyInAnyOrderElementsOf(config.getProcessIds("a"));
    assertThatThrownBy(() -> selectLocalIds(config))
        .hasMessageContaining("name this machine with --host");
  }

  @Test
  void refusesAnotherHostWithoutListenAddress() throws IOException {
    ClusterConfig config = createConfig("198.51.100.3", "");

    assertThatThrownBy(() -> selectLocalIds(config, "--host=198.51.100.1"))
        .hasMessageEndingWith("run the command on 198.51.100.1");
  }

  @Test
  void refusesAnotherHostOnMachineThatHasAnAddressOfTheCluster() throws IOException {
    ClusterConfig config = createConfig("127.0.0.1", "0.0.0.0");

    assertThatThrownBy(() -> selectLocalIds(config, "--host=198.51.100.1"))
        .hasMessageEndingWith("run the command on 198.51.100.1");
  }

  private static List<String> selectLocalIds(ClusterConfig config, String... arguments) {
    return CommandLine.populateCommand(new ProcessSelector(), arguments).selectLocalIds(config);
  }

  private ClusterConfig createConfig(String thirdHost, String listenAddress) throws IOException {
    Path file = directory.resolve("topology.json");
    String[] arguments = {
      "topology",
      "generate",
      "--shards=1",
      "--site=a=198.51.100.1",
      "--site=b=198.51.100.2",
      "--site=c=" + thirdHost,
      "--output=" + file
    };
    assertThat(CellgateCommand.createCommandLine().execute(arguments)).isZero();
    String field = "\"listen_address\": \"%s\"";
    Files.writeString(
        file, Files.readString(file).replace(field.formatted(""), field.formatted(listenAddress)));
    return TopologyFile.read(file);
  }
}
