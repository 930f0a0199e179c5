package io.cellgate.cli.bench.scenario;

import static io.cellgate.cli.bench.scenario.ScenarioOptions.FAULT_START_SECOND;

import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.client.RouterAddress;
import io.cellgate.workload.client.Tasks;
import io.cellgate.workload.report.Verdict;
import java.sql.SQLException;
import java.util.List;

/** The link between the faulted site and the next one fails. The third site reaches both. */
final class LinkFaultScenario implements FaultScenario {
  private static final int WRITE_OUTAGE_LIMIT_SECONDS = 5;

  /** Longer than an election timeout, so that each interruption is noticed. */
  private static final int FLAP_PHASE_SECONDS = 2;

  enum Fault {
    BOTH_WAYS,
    ONE_WAY,
    FLAPPING
  }

  private final ScenarioContext context;
  private final Fault fault;
  private final String site;
  private final String otherSite;
  private final WriteProbes probes;

  LinkFaultScenario(ScenarioContext context, Fault fault) {
    this.context = context;
    this.fault = fault;
    this.site = context.options().site();
    List<RouterAddress> routers = context.target().routers();
    List<String> sites = routers.stream().map(RouterAddress::site).distinct().toList();
    this.otherSite = sites.get((sites.indexOf(site) + 1) % sites.size());
    this.probes = new WriteProbes(context, routers, WRITE_OUTAGE_LIMIT_SECONDS);
  }

  @Override
  public void prepare() throws SQLException, InterruptedException {
    probes.createTable();
  }

  @Override
  public void injectFault(RunControl control) throws SQLException, InterruptedException {
    double startSecond = control.getElapsedSeconds();
    control.recordEvent("the link from site " + site + " to site " + otherSite + " fails");
    cutLink();
    Tasks.runOnPlatformThreads(
        List.of(() -> probes.measureOutage(control, startSecond), () -> flapLink(control)));
  }

  @Override
  public List<Verdict> computeVerdicts(Window run) {
    return List.of(
        probes.computeVerdict(),
        run.selectReads().requireNoErrors("reads"),
        run.selectFrom(FAULT_START_SECOND + WRITE_OUTAGE_LIMIT_SECONDS)
            .selectWrites()
            .requireNoErrors("writes from " + WRITE_OUTAGE_LIMIT_SECONDS + " s after the fault"));
  }

  private void cutLink() {
    context.admin().partitionBetween(site, otherSite, fault == Fault.ONE_WAY);
  }

  private void flapLink(RunControl control) throws InterruptedException {
    for (int second = FAULT_START_SECOND + 2 * FLAP_PHASE_SECONDS;
        fault == Fault.FLAPPING && second < context.options().faultEndSecond();
        second += 2 * FLAP_PHASE_SECONDS) {
      control.sleepUntilSecond(second - FLAP_PHASE_SECONDS);
      context.admin().healFaults();
      control.sleepUntilSecond(second);
      cutLink();
    }
  }
}
