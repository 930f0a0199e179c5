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
 * replicas run with data. The log is deleted once that holds for all replicas. Runs on the main
 * thread.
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
      boolean hasLog = listQuarantinedLogs().findAny().isPresent();
      List<ReplicaSpec> replaceableSpecs =
          selectReplaceable.apply(
              phases.keySet().stream()
                  .filter(spec -> phases.get(spec) != RebuildPhase.WAITING_FOR_PRIMARY)
                  .filter(spec -> hasLog || !listQuarantinedEngines(spec).isEmpty())
                  .toList());
      replaceableSpecs.forEach(
          spec -> listQuarantinedEngines(spec).forEach(QuarantineReclaimer::deleteTree));
      if (!phases.isEmpty() && replaceableSpecs.containsAll(phases.keySet())) {
        // An engine that remains is of a replica which does not run, and its entries are in the
        // log.
        listQuarantinedLogs()
            .filter(log -> NodeEngines.listEngineDirectories(log.resolveSibling("")).isEmpty())
            .forEach(QuarantineReclaimer::deleteTree);
      }
    } catch (CommandException | UncheckedIOException e) {
      LOGGER.warn("Cannot delete corrupted data to free disk space: {}", e.getMessage());
    }
  }

  private static void deleteTree(Path path) {
    LOGGER.warn("Deleting {}, because the disk lacks space and other nodes have the data", path);
    DurableFiles.deleteTree(path);
  }

  private Stream<Path> listQuarantinedLogs() {
    return QuarantineDirectory.listTargets(stateDirectory).stream()
        .map(NodeEngines::getLogDirectory)
        .filter(CheckedFiles::isPresent);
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
