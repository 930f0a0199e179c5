package io.cellgate.cli.bench.scenario;

import static io.cellgate.cli.bench.scenario.ScenarioOptions.FAULT_START_SECOND;

import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.client.Tasks;
import io.cellgate.workload.report.HealthSample;
import io.cellgate.workload.report.Verdict;
import java.sql.SQLException;
import java.util.List;

/** A whole site fails, its clients move to the other two, and later it returns. */
final class SiteLossScenario implements FaultScenario {
  private static final double IN_DOUBT_LIMIT_MILLIS = 4000;
  private static final double READ_WAIT_LIMIT_MILLIS = 2000;
  private static final int MOVE_LIMIT_SECONDS_AFTER_KILL = 2;

  /** For a site whose routers reset no connection. */
  private static final int MOVE_LIMIT_SECONDS = 7;

  private static final int LAG_RECOVERY_SECONDS = 10;

  /** A load balancer's slow start, which lets restarted JVMs compile before they take full load. */
  private static final int SLOW_START_SECONDS = 30;

  /** WIPE kills the site, which returns with empty disks. */
  enum Fault {
    KILL,
    WIPE,
    PARTITION,
    PAUSE
  }

  private final ScenarioContext context;
  private final Fault fault;
  private final String site;
  private final WriteProbes probes;
  private double moveSeconds = Double.POSITIVE_INFINITY;

  SiteLossScenario(ScenarioContext context, Fault fault) {
    this.context = context;
    this.fault = fault;
    this.probes = new WriteProbes(context);
    this.site = context.options().site();
  }

  @Override
  public void prepare() throws SQLException, InterruptedException {
    probes.createTable();
  }

  @Override
  public void injectFault(RunControl control) throws SQLException, InterruptedException {
    List<String> ids = context.config().getProcessIds(site);
    context.health().setFaultedIds(ids);
    double startSecond = control.getElapsedSeconds();
    control.recordEvent("site " + site + " is lost");
    switch (fault) {
      case KILL, WIPE -> context.launcher().killProcesses(ids);
      case PARTITION -> context.admin().partitionSite(site);
      case PAUSE -> context.launcher().pauseProcesses(ids);
    }
    Tasks.Task waitForClients =
        () -> {
          moveSeconds =
              context.waitDuringFault(control, () -> !control.hasReachableRouter(site))
                  - startSecond;
          control.recordEvent("its clients move");
          // They stay away until the slow start.
          control.setEvacuatedShare(site, 1);
        };
    Tasks.runAll(
        List.of(waitForClients, () -> probes.measureOutage(control, startSecond)), List.of());
    if (fault == Fault.WIPE) {
      for (String id : ids) {
        DataDirectory directory = new DataDirectory(context.config(), id);
        DurableFiles.deleteTree(directory.getPath());
        directory.deleteRollbackRecord();
      }
    }
  }

  @Override
  public void finishRecovery(RunControl control) throws InterruptedException {
    int startSecond = (int) control.getElapsedSeconds();
    for (int step = 1;
        step <= SLOW_START_SECONDS && startSecond + step < context.options().endSecond();
        step++) {
      control.sleepUntilSecond(startSecond + step);
      control.setEvacuatedShare(site, 1 - (double) step / SLOW_START_SECONDS);
    }
  }

  @Override
  public String getLostSite() {
    return site;
  }

  @Override
  public List<Verdict> computeVerdicts(Window run) {
    int returnSecond = context.options().faultEndSecond();
    Window survivors = run.selectSites(other -> !other.equals(site));
    Window outage = survivors.selectSeconds(FAULT_START_SECOND, returnSecond);
    Window afterReturn = run.selectFrom(returnSecond);
    int moveLimitSeconds =
        fault == Fault.KILL || fault == Fault.WIPE
            ? MOVE_LIMIT_SECONDS_AFTER_KILL
            : MOVE_LIMIT_SECONDS;
    return List.of(
        probes.computeVerdict(),
        Verdict.requireAtMost(
            "time until the lost site's clients move", moveSeconds, moveLimitSeconds, "s"),
        run.selectSites(site::equals)
            .selectSeconds(FAULT_START_SECOND + moveLimitSeconds, returnSecond)
            .selectReads()
            .requireNoErrors("those clients' later reads"),
        Verdict.requireAtMost(
            "oldest sampled transaction in doubt",
            outage.findMax(HealthSample::inDoubtMillis),
            IN_DOUBT_LIMIT_MILLIS - HealthSampler.INTERVAL.toMillis(),
            "ms"),
        outage.selectReads().requireNoErrors("reads in the surviving sites"),
        outage
            .selectTokenlessReads()
            .requireP99InEverySecond("their reads without a token", Window.FAULT_P99_LIMIT_MILLIS),
        outage.selectReads().requireWaitsAtMost("their reads", READ_WAIT_LIMIT_MILLIS),
        Verdict.requireAtMost(
            "replica lag from " + LAG_RECOVERY_SECONDS + " s after the loss",
            outage
                .selectFrom(FAULT_START_SECOND + LAG_RECOVERY_SECONDS)
                .findMax(HealthSample::lagMillis),
            2 * run.selectBeforeFault().findMax(HealthSample::lagMillis),
            "ms"),
        afterReturn.requireNoErrors("requests of any site after the return"),
        survivors
            .selectFrom(returnSecond)
            .selectTokenlessReads()
            .requireP99InEverySecond(
                "the surviving sites' reads after the return", Window.FAULT_P99_LIMIT_MILLIS));
  }
}
