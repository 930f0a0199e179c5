package io.cellgate.server.admin;

import io.cellgate.core.version.ClusterVersion;
import io.cellgate.core.version.VersionState;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.transport.netty.Credentials;
import java.util.Optional;

/** A running process whose cluster version is below the one that a starting process would use. */
public record OlderProcess(String id, int activeVersion) {
  /**
   * Asks some processes of the cluster, as {@code localId}, for one below {@code version}. The
   * question reaches every release that negotiates, and changes the version of neither end.
   */
  public static Optional<OlderProcess> findProcess(
      ClusterConfig config, String localId, int version) {
    Credentials credentials =
        config
            .createCredentials(localId)
            .withVersion(new ClusterVersion(ClusterVersion.FIRST, ClusterVersion.NEWEST));
    try (ClusterAdmin admin = new ClusterAdmin(new PlacementView(config), credentials)) {
      return admin
          .getProcessStatuses(PlacementExchange.selectWitnessIds(config))
          .entrySet()
          .stream()
          .map(status -> new OlderProcess(status.getKey(), status.getValue().versions().active()))
          .filter(process ->
              process.activeVersion != VersionState.UNKNOWN && process.activeVersion < version)
          .findFirst();
    }
  }
}
