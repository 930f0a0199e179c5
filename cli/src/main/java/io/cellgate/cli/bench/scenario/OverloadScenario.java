package io.cellgate.cli.bench.scenario;

import static io.cellgate.cli.bench.scenario.ScenarioOptions.FAULT_START_SECOND;

import io.cellgate.core.error.ClusterError;
import io.cellgate.server.CommandException;
import io.cellgate.workload.bench.RequestStream;
import io.cellgate.workload.bench.StreamFactory;
import io.cellgate.workload.report.RequestSummary;
import io.cellgate.workload.report.Verdict;
import java.util.List;

/** More clients raise the offered load, reads and writes alike, to twice the capacity. */
record OverloadScenario(ScenarioContext context) implements FaultScenario {
  private static final double OFFERED_LOAD_FACTOR = 2;
  private static final double MIN_GOODPUT_SHARE = 0.9;
  private static final double REFUSAL_P99_LIMIT_MILLIS = 100;
  private static final int RECOVERY_SECONDS = 2;
  private static final double P99_LIMIT_FACTOR = 2;

  OverloadScenario {
    if (context.options().capacity() < context.benchmark().readRate()) {
      throw new CommandException(
          "scenario overload needs --capacity, the highest --read-rate that the cluster sustains");
    }
  }

  @Override
  public List<RequestStream> createStreams(StreamFactory streams) {
    return streams
        .withPeriod(FAULT_START_SECOND, context.options().faultEndSecond())
        .createMarketplace(
            OFFERED_LOAD_FACTOR * context.options().capacity() - context.benchmark().readRate());
  }

  @Override
  public List<Verdict> computeVerdicts(Window run) {
    int endSecond = context.options().faultEndSecond();
    RequestSummary overload = run.selectSeconds(FAULT_START_SECOND, endSecond).summarize();
    long otherErrorCount =
        run.result().errors().entrySet().stream()
            .filter(error -> !error.getKey().startsWith(ClusterError.OVERLOADED.getCode() + " "))
            .mapToLong(error -> error.getValue().count())
            .sum();
    Window reads = run.selectTokenlessReads();
    return List.of(
        Verdict.requireAtLeast(
            "goodput",
            (double) overload.selectCount() / (endSecond - FAULT_START_SECOND),
            MIN_GOODPUT_SHARE * context.options().capacity(),
            "reads/s"),
        Verdict.requireZero("errors other than 9002", otherErrorCount),
        Verdict.requireAtMost(
            "p99 time to a refusal", overload.refusalP99Millis(), REFUSAL_P99_LIMIT_MILLIS, "ms"),
        run.requireNoElection(),
        Verdict.requireAtMost(
            "read p99 " + RECOVERY_SECONDS + " s after the load drops",
            reads
                .selectSeconds(endSecond + RECOVERY_SECONDS, endSecond + RECOVERY_SECONDS + 1)
                .getP99Millis(),
            P99_LIMIT_FACTOR * reads.selectBeforeFault().getP99Millis(),
            "ms"));
  }
}
