package io.cellgate.cli.command;

import io.cellgate.cli.bench.BenchCluster;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.workload.client.JdbcDriver;
import io.cellgate.workload.client.Target;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How {@code bench} and {@code verify} connect to routers. */
final class DriverOptions {
  @Option(
      names = "--driver",
      paramLabel = "NAME",
      defaultValue = "mariadb",
      description = "The JDBC driver: mariadb or mysql.")
  private JdbcDriver driver;

  @Option(
      names = "--driver-property",
      paramLabel = "KEY=VALUE",
      description = "A JDBC property, such as sslMode=verify-full. May be repeated.")
  private @Nullable Map<String, String> driverProperties;

  boolean hasUserProperty() {
    return driverProperties != null && driverProperties.containsKey("user");
  }

  Target createTarget(ClusterConfig config) {
    return BenchCluster.createTarget(
        config, driver, Objects.requireNonNullElse(driverProperties, Map.of()));
  }
}
