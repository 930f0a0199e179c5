package io.cellgate.cli.command;

import io.cellgate.server.config.CertificateIssuer;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "certificates",
    description =
        "Creates the cluster's certificate authority, and a certificate for the operator and each host that has none.")
final class CertificatesCommand extends ClusterSubcommand {
  @Option(
      names = "--days",
      paramLabel = "DAYS",
      description = "The validity of new certificates (default: ${DEFAULT-VALUE}).")
  private int dayCount = 825;

  @Option(names = "--renew", description = "Also replace existing host and operator certificates.")
  private boolean renew;

  @Override
  boolean needsPresentPlacement() {
    return false;
  }

  @Override
  void execute(ClusterConfig config, PrintWriter output) {
    TopologyCommand.requireRange("--days", dayCount, 3650);
    DataDirectory.requireConfigUser(config);
    List<String> names =
        new CertificateIssuer(config).issueCertificates(Duration.ofDays(dayCount), renew);
    output.println(
        names.isEmpty()
            ? "Every host already has an unexpired certificate of this authority, and its key."
            : "Issued certificates for " + String.join(", ", names) + ".");
    output.println(
        "Each host needs ca.crt, cluster.secret, root.hash, HOST.crt and HOST.key from "
            + config.getSecrets().directory()
            + ".");
    output.println("Keep ca.key, operator.key and root.password off the hosts.");
  }
}
