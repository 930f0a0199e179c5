package io.cellgate.cli.bench.scenario;

import static io.cellgate.cli.bench.scenario.ScenarioContext.FAULTED_SHARD;
import static io.cellgate.cli.bench.scenario.ScenarioOptions.FAULT_START_SECOND;

import io.cellgate.workload.bench.RequestStream;
import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.bench.StreamFactory;
import io.cellgate.workload.report.RequestClass;
import io.cellgate.workload.report.Verdict;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Large UPDATEs of one shard, beside reads of the others that share its nodes. */
final class ShardUpdateScenario implements FaultScenario {
  private static final double P99_INCREASE_LIMIT_MILLIS = 2;

  private final ScenarioContext context;
  private final LargeWriteScenario writes;

  ShardUpdateScenario(ScenarioContext context) {
    this.context = context;
    this.writes = new LargeWriteScenario(context, LargeWriteScenario.Kind.ONE_SHARD);
  }

  @Override
  public void prepare() throws SQLException, InterruptedException {
    writes.prepare();
  }

  @Override
  public List<RequestStream> createStreams(StreamFactory streams) {
    return context.createOtherShardReads(streams, Set.of(FAULTED_SHARD));
  }

  @Override
  public void injectFault(RunControl control) throws SQLException, InterruptedException {
    writes.injectFault(control);
  }

  @Override
  public List<Verdict> computeVerdicts(Window run) {
    Window reads = run.selectClasses(RequestClass.FILTERED_READ);
    List<Verdict> verdicts = new ArrayList<>(writes.computeVerdicts(run));
    verdicts.add(
        Verdict.requireAtMost(
            "p99 of the reads of shards other than " + FAULTED_SHARD,
            reads
                .selectSeconds(FAULT_START_SECOND, context.options().faultEndSecond())
                .getP99Millis(),
            reads.selectBeforeFault().getP99Millis() + P99_INCREASE_LIMIT_MILLIS,
            "ms"));
    return verdicts;
  }
}
