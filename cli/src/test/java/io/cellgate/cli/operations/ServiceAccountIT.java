package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.local.LocalCluster;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.TopologyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Root's commands on a stopped cluster of another user. */
@EnabledIfSystemProperty(named = "user.name", matches = "root")
class ServiceAccountIT {
  private static final int SERVICE_UID = 65534;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cluster up --link-rtt 4ms",
        "cluster up --password another-password",
        "cluster create",
        "cluster replace-node --id router-a-0 --host 127.0.0.2",
        "cluster add-node --site a",
        "cluster remove-router --id router-a-0",
        "fault heal",
        "certificates"
      })
  void refusedCommandWritesNoFile(String arguments) throws IOException {
    ClusterConfig config =
        LocalCluster.planCluster(
            directory, LocalCluster.Options.DEFAULT.withShardCount(1).withFreePort(), false);
    config.getSecrets().createSecrets("password");
    TopologyFile.write(config);
    for (String id : config.getProcessIds()) {
      DataDirectory data = new DataDirectory(config, id);
      DurableFiles.writeFile(data.getPath().resolve("lock"), "");
      DurableFiles.writeFile(data.getCreationMarker(), "");
    }
    for (Path file : listFiles()) {
      Files.setAttribute(file, "unix:uid", SERVICE_UID);
    }
    List<String> command = CommandResult.createCommand(arguments.split(" "));
    command.addAll(List.of("--data-dir", directory.toString()));

    CommandResult result = CommandResult.run(new ProcessBuilder(command));

    for (Path file : listFiles()) {
      assertThat(Files.getAttribute(file, "unix:uid")).as("%s", file).isEqualTo(SERVICE_UID);
    }
    assertThat(result.requireFailure()).contains("as that user");
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.toList();
    }
  }
}
