package io.cellgate.cli.bench.scenario;

import static io.cellgate.cli.bench.scenario.ScenarioOptions.FAULT_START_SECOND;

import io.cellgate.workload.bench.RequestStream;
import io.cellgate.workload.bench.StreamFactory;
import io.cellgate.workload.report.RequestClass;
import io.cellgate.workload.report.Verdict;
import java.util.ArrayList;
import java.util.List;

/** The most frequently read listing takes 2,000 autocommit updates per second. */
record HotRowScenario(ScenarioContext context) implements FaultScenario {
  private static final double UPDATE_RATE = 2000;

  @Override
  public List<RequestStream> createStreams(StreamFactory streams) {
    return streams
        .withPeriod(FAULT_START_SECOND, context.options().faultEndSecond())
        .createHotRowUpdates(UPDATE_RATE);
  }

  @Override
  public List<Verdict> computeVerdicts(Window run) {
    List<Verdict> verdicts = new ArrayList<>(run.requireFreshReads());
    verdicts.add(run.selectClasses(RequestClass.HOT_ROW_WRITE).requireNoErrors("hot row updates"));
    return verdicts;
  }
}
