package io.cellgate.cli.bench.scenario;

import io.cellgate.workload.report.Verdict;
import java.util.List;

/** No fault: shows what the machine and the load alone do to the other scenarios' criteria. */
record ControlScenario(ScenarioContext context) implements FaultScenario {
  @Override
  public List<Verdict> computeVerdicts(Window run) {
    return List.of(
        run.requireNoErrors("requests"),
        run.selectTokenlessReads()
            .requireP99InEverySecond("reads without a token", Window.READ_P99_LIMIT_MILLIS),
        run.requireNoElection());
  }
}
