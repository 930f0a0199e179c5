package io.cellgate.cli.command;

import io.cellgate.core.version.ClusterVersion;
import io.cellgate.core.version.VersionState;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.Polling;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.config.ClusterConfig;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Raises the cluster version. An interrupted run can be repeated. */
@Command(
    name = "finalize-upgrade",
    description =
        "Allows the new release's formats, once every process runs it. There is no rollback afterwards.")
final class FinalizeUpgradeCommand extends ClusterSubcommand {
  @Option(
      names = "--dry-run",
      description = "Only say whether the upgrade can be finalized now; exit status 1 if not.")
  private boolean isDryRun;

  @Override
  void execute(ClusterConfig config, PrintWriter output) {
    try (ClusterAdmin admin = new ClusterAdmin(config)) {
      List<String> ids = admin.refreshConfig().getProcessIds();
      Map<String, ProcessStatus> statuses = admin.getProcessStatuses(ids);
      int target = ClusterVersion.PROCESS.getState().newest();
      requireSameRelease(ids, statuses, target);
      if (statuses.values().stream().allMatch(status -> status.versions().active() == target)) {
        output.println("The cluster is already at version " + target + ".");
      } else if (isDryRun) {
        output.println(
            "Every process supports version " + target + ". The upgrade can be finalized.");
      } else {
        raiseVersions(admin, new AdminRequest.RaiseVersions(target, VersionState.UNKNOWN));
        raiseVersions(admin, new AdminRequest.RaiseVersions(target, target));
        output.println(
            "The cluster is at version " + target + ". Earlier releases can no longer run in it.");
      }
    }
  }

  private static void requireSameRelease(
      List<String> ids, Map<String, ProcessStatus> statuses, int target) {
    List<String> problems = new ArrayList<>();
    for (String id : ids) {
      ProcessStatus status = statuses.get(id);
      if (status == null) {
        problems.add(id + " does not answer; see 'cluster status', and start or remove it");
      } else if (status.versions().newest() != target) {
        problems.add(id + " runs a release with " + status.versions());
      }
    }
    if (!problems.isEmpty()) {
      throw new CommandException(
          "nothing was changed, because not every process runs this command's release, of version "
              + target
              + ":"
              + Polling.formatProblems(problems));
    }
  }

  private static void raiseVersions(ClusterAdmin admin, AdminRequest.RaiseVersions request) {
    Map<String, String> errors = admin.sendRequest(admin.refreshConfig().getProcessIds(), request);
    if (!errors.isEmpty()) {
      throw new CommandException(
          "the upgrade is partly finalized; do not roll back, and repeat the command when these processes answer:"
              + Polling.formatProblems(ClusterAdmin.formatErrors(errors)));
    }
  }
}
