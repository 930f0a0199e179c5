package io.cellgate.cli.bench.scenario;

import io.cellgate.cli.verify.NodeDisks;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.report.Verdict;
import java.sql.SQLException;
import java.util.List;

/** One node of the faulted site fails with all its replicas, and later returns. No client moves. */
final class NodeLossScenario implements FaultScenario {
  /** OLD_DISK and WIPE kill the node, which returns with its disk from before the run, or none. */
  enum Fault {
    KILL,
    PAUSE,
    OLD_DISK,
    WIPE
  }

  private final ScenarioContext context;
  private final Fault fault;
  private final String nodeId;
  private final NodeDisks disks;
  private final WriteProbes probes;

  NodeLossScenario(ScenarioContext context, Fault fault) {
    this.context = context;
    this.fault = fault;
    this.nodeId =
        context.config().getTopology().getReplicas().stream()
            .filter(replica -> replica.site().equals(context.options().site()))
            .map(ReplicaSpec::nodeId)
            .findFirst()
            .orElseThrow();
    this.disks = new NodeDisks(context.config());
    this.probes = new WriteProbes(context);
  }

  @Override
  public void prepare() throws SQLException, InterruptedException {
    probes.createTable();
    if (fault == Fault.OLD_DISK) {
      context.launcher().pauseProcesses(List.of(nodeId));
      disks.createBackup(nodeId);
      context.restoreCluster();
    }
  }

  @Override
  public void injectFault(RunControl control) throws SQLException, InterruptedException {
    context.health().setFaultedIds(List.of(nodeId));
    double startSecond = control.getElapsedSeconds();
    control.recordEvent(nodeId + " is lost");
    if (fault == Fault.PAUSE) {
      context.launcher().pauseProcesses(List.of(nodeId));
    } else {
      context.launcher().killProcesses(List.of(nodeId));
    }
    probes.measureOutage(control, startSecond);
    if (fault == Fault.OLD_DISK) {
      disks.restoreBackup(nodeId);
      disks.deleteBackups();
    } else if (fault == Fault.WIPE) {
      disks.wipeDisk(nodeId);
    }
  }

  @Override
  public List<Verdict> computeVerdicts(Window run) {
    return List.of(
        probes.computeVerdict(),
        run.selectReads().requireNoErrors("reads"),
        run.selectFrom(ScenarioOptions.FAULT_START_SECOND)
            .selectTokenlessReads()
            .requireP99InEverySecond("reads without a token", Window.FAULT_P99_LIMIT_MILLIS),
        run.selectFrom(context.options().faultEndSecond())
            .requireNoErrors("requests after the return"));
  }
}
