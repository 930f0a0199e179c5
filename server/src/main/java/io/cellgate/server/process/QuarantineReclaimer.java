package io.cellgate.server.process;

import io.cellgate.core.error.CheckedFiles;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.NodeStatus;
import io.cellgate.replication.ReplicationStatus;
import io.cellgate.replication.copy.CopyStatus;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.DurableFiles;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes engines from a node's {@link QuarantineDirectory}s when its disk has no space for their
 * replacements. An engine is deleted only if its shard has had a primary since, and three other
 * replicas run with data. Runs on the main thread.
 *
 * @param selectReplaceable see {@link RebuildGuard#selectReplaceable}
 */
record QuarantineReclaimer(
    Path stateDirectory, UnaryOperator<List<ReplicaSpec>> selectReplaceable) {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuarantineReclaimer.class);

  /** What a replica's rebuild does. A copy shows no primary, since a candidate offers one too. */
  enum RebuildPhase {
    WAITING_FOR_PRIMARY,
    WAITING_FOR_DISK_SPACE,
    COPYING_OR_VERIFIED;

    static RebuildPhase fromStatus(NodeStatus status) {
      return fromProgress(status.replication(), status.copy());
    }

    static RebuildPhase fromProgress(ReplicationStatus replication, @Nullable CopyStatus copy) {
      if (copy == null || replication.primaryIndex() < 0) {
        return replication.verified() ? COPYING_OR_VERIFIED : WAITING_FOR_PRIMARY;
      }
      return copy.phase() == CopyStatus.Phase.WAITING_FOR_DISK_SPACE
          ? WAITING_FOR_DISK_SPACE
          : COPYING_OR_VERIFIED;
    }
  }

  /** Does nothing unless {@code isDiskFull}, or one of {@code phases} waits for disk space. */
  void reclaimSpace(Map<ReplicaSpec, RebuildPhase> phases, boolean isDiskFull) {
    if (!isDiskFull && !phases.containsValue(RebuildPhase.WAITING_FOR_DISK_SPACE)) {
      return;
    }
    try {
      Map<ReplicaSpec, List<Path>> pathsBySpec = new HashMap<>();
      phases.forEach((spec, phase) -> {
        List<Path> paths = listQuarantinedEngines(spec);
        if (phase != RebuildPhase.WAITING_FOR_PRIMARY && !paths.isEmpty()) {
          pathsBySpec.put(spec, paths);
        }
      });
      for (ReplicaSpec spec : selectReplaceable.apply(List.copyOf(pathsBySpec.keySet()))) {
        for (Path path : pathsBySpec.getOrDefault(spec, List.of())) {
          LOGGER.warn("Deleting {}, because the disk lacks space and its shard has the data", path);
          DurableFiles.deleteTree(path);
        }
      }
    } catch (CommandException | UncheckedIOException e) {
      LOGGER.warn("Cannot delete corrupted data to free disk space: {}", e.getMessage());
    }
  }

  /** A replica is quarantined either alone, or with its whole node. */
  private List<Path> listQuarantinedEngines(ReplicaSpec spec) {
    return Stream.concat(
            QuarantineDirectory.listTargets(NodeEngines.getDirectory(stateDirectory, spec))
                .stream(),
            QuarantineDirectory.listTargets(stateDirectory).stream()
                .map(target -> NodeEngines.getDirectory(target, spec)))
        .filter(CheckedFiles::isPresent)
        .toList();
  }
}
