package io.cellgate.cli.bench.scenario;

import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.workload.bench.BenchmarkOptions;
import io.cellgate.workload.bench.RequestStream;
import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.bench.Scenario;
import io.cellgate.workload.bench.StreamFactory;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.client.Tasks;
import io.cellgate.workload.report.BenchmarkResult;
import io.cellgate.workload.report.HealthSample;
import io.cellgate.workload.report.ScenarioReport;
import java.sql.SQLException;
import java.util.List;

/** Runs a {@link FaultScenario} on a local cluster during a benchmark, and evaluates it. */
public final class ScenarioRun implements Scenario {
  private final ScenarioContext context;
  private final FaultScenario scenario;

  public ScenarioRun(
      ScenarioOptions options,
      BenchmarkOptions benchmark,
      Target target,
      ClusterConfig config,
      ClusterAdmin admin) {
    ProcessLauncher launcher = new ProcessLauncher(config);
    List<String> ids = config.getProcessIds();
    if (!config.getSettings().allowFaults() || launcher.findPids(ids).size() < ids.size()) {
      throw new CommandException(
          "--scenario needs a cluster that allows faults, with all its processes running on this machine");
    }
    config.getProcessIds(options.site()); // Refuses an unknown site.
    this.context =
        new ScenarioContext(
            options, benchmark, target, config, admin, launcher, new HealthSampler(config, admin));
    this.scenario = options.kind().createScenario(context);
  }

  /** Must be called once the dataset is loaded. */
  public void prepare() throws SQLException, InterruptedException {
    // The processes load their fault handling code now, instead of competing with the measured
    // reads.
    context.restoreCluster();
    scenario.prepare();
  }

  @Override
  public List<RequestStream> createStreams(StreamFactory streams) {
    return scenario.createStreams(streams);
  }

  @Override
  public void run(RunControl control) throws SQLException, InterruptedException {
    // Both tasks block in file and process calls, which would stall the carrier threads of pings.
    Tasks.runOnPlatformThreads(
        List.of(
            () -> context.health().sampleUntil(control, context.options().endSecond()),
            () -> runFault(control)));
  }

  /** Ends the fault of a run that was interrupted or failed. */
  public void restoreCluster() {
    context.restoreCluster();
  }

  public ScenarioReport createReport(BenchmarkResult result) {
    List<HealthSample> health = context.health().getSamples();
    ScenarioOptions options = context.options();
    return new ScenarioReport(
        options.kind().toString(),
        ScenarioOptions.FAULT_START_SECOND,
        options.faultEndSecond(),
        scenario.getLostSite(),
        health,
        scenario.computeVerdicts(new Window(result, health, _ -> true)));
  }

  private void runFault(RunControl control) throws SQLException, InterruptedException {
    control.sleepUntilSecond(ScenarioOptions.FAULT_START_SECOND);
    scenario.injectFault(control);
    control.sleepUntilSecond(context.options().faultEndSecond());
    context.restoreCluster();
    control.recordEvent("no fault is left, and every process serves");
    context.health().setFaultedIds(List.of());
    scenario.finishRecovery(control);
  }
}
