package io.cellgate.cli.bench.scenario;

import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.report.Verdict;
import java.util.List;

/** Drains, stops, starts and undrains every node, one at a time. */
final class RollingRestartScenario implements FaultScenario {
  private final ScenarioContext context;
  private int restartCount;

  RollingRestartScenario(ScenarioContext context) {
    this.context = context;
  }

  @Override
  public void injectFault(RunControl control) throws InterruptedException {
    List<ProcessConfig> nodes = context.config().getNodes();
    int periodSeconds = context.options().faultEndSecond() - ScenarioOptions.FAULT_START_SECOND;
    for (int index = 0; index < nodes.size(); index++) {
      control.sleepUntilSecond(
          ScenarioOptions.FAULT_START_SECOND + index * periodSeconds / nodes.size());
      restartNode(nodes.get(index).id());
      control.recordEvent("restarted " + nodes.get(index).id());
      restartCount += control.getElapsedSeconds() < context.options().endSecond() ? 1 : 0;
    }
  }

  private void restartNode(String id) {
    List<String> ids = List.of(id);
    context.health().setFaultedIds(ids);
    context.admin().sendRequest(ids, new AdminRequest.SetDraining(true));
    try {
      context.admin().waitUntilDrained(ids);
      context.launcher().stopProcesses(ids);
      context.launcher().startProcesses(ids);
      context.waitUntilServing();
    } finally {
      context.admin().sendRequest(ids, new AdminRequest.SetDraining(false));
    }
  }

  @Override
  public List<Verdict> computeVerdicts(Window run) {
    return List.of(
        Verdict.requireAtLeast(
            "nodes restarted under load", restartCount, context.config().getNodes().size(), ""),
        run.selectReads().requireNoErrors("reads"),
        run.selectWrites().requireNoErrors("writes"));
  }
}
