package io.cellgate.cli.bench.scenario;

import static io.cellgate.cli.bench.scenario.ScenarioOptions.FAULT_START_SECOND;

import io.cellgate.workload.bench.RequestStream;
import io.cellgate.workload.bench.StreamFactory;
import io.cellgate.workload.report.RequestClass;
import io.cellgate.workload.report.Verdict;
import java.util.List;

/** About 10,000 clients log in to the routers of one site within a second, and each reads a row. */
record LoginBurstScenario(ScenarioContext context) implements FaultScenario {
  private static final int LOGIN_COUNT = 10_000;

  @Override
  public List<RequestStream> createStreams(StreamFactory streams) {
    return List.of(
        streams
            .withPeriod(FAULT_START_SECOND, FAULT_START_SECOND + 1)
            .createLoginBurst(context.options().site(), LOGIN_COUNT));
  }

  @Override
  public List<Verdict> computeVerdicts(Window run) {
    return List.of(
        run.selectClasses(RequestClass.NEW_CONNECTION_READ)
            .requireNoErrors("the new clients' reads"),
        run.selectReads().requireNoErrors("other reads"),
        run.selectSites(context.options().site()::equals)
            .selectFrom(FAULT_START_SECOND)
            .selectTokenlessReads()
            .requireP99InEverySecond("that site's other reads", Window.FAULT_P99_LIMIT_MILLIS));
  }
}
