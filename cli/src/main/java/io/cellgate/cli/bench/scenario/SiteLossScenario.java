package io.cellgate.cli.bench.scenario;

import static io.cellgate.cli.bench.scenario.ScenarioOptions.FAULT_START_SECOND;

import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.client.RetryingConnection;
import io.cellgate.workload.client.Tasks;
import io.cellgate.workload.report.HealthSample;
import io.cellgate.workload.report.RequestClass;
import io.cellgate.workload.report.Verdict;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;

/** A whole site fails, its clients move to the other two, and later it returns. */
final class SiteLossScenario implements FaultScenario {
  private static final double WRITE_OUTAGE_LIMIT_SECONDS = 3;
  private static final double IN_DOUBT_LIMIT_MILLIS = 4000;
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
  private List<String> probeStatements = List.of();
  private double writeOutageSeconds;

  SiteLossScenario(ScenarioContext context, Fault fault) {
    this.context = context;
    this.fault = fault;
    this.site = context.options().site();
  }

  @Override
  public void prepare() throws SQLException, InterruptedException {
    String table = context.recreateTable("write_probes", "id BIGINT PRIMARY KEY");
    // Each execution changes the row, so that it must commit a log entry.
    probeStatements =
        IntStream.range(0, context.getShardCount())
            .mapToObj(
                shard -> "REPLACE INTO %s VALUES (%s)".formatted(table, context.findKey(shard)))
            .toList();
  }

  @Override
  public void injectFault(RunControl control) throws SQLException, InterruptedException {
    List<String> ids = context.config().getProcessIds(site);
    context.health().setFaultedIds(ids);
    double startSecond = control.getElapsedSeconds();
    control.recordEvent("site " + site + " is lost, and its clients move");
    control.setEvacuatedShare(site, 1);
    switch (fault) {
      case KILL, WIPE -> context.launcher().killProcesses(ids);
      case PARTITION -> context.admin().partitionSite(site);
      case PAUSE -> context.launcher().pauseProcesses(ids);
    }
    Tasks.runAll(
        probeStatements.stream().<Tasks.Task>map(sql -> () -> executeProbe(sql)).toList(),
        List.of());
    writeOutageSeconds = control.getElapsedSeconds() - startSecond;
    control.recordEvent("every shard has saved a write");
    if (fault == Fault.WIPE) {
      for (String id : ids) {
        DataDirectory directory = new DataDirectory(context.config(), id);
        DurableFiles.deleteTree(directory.getPath());
        directory.deleteRollbackRecord();
      }
    }
  }

  private void executeProbe(String sql) throws SQLException, InterruptedException {
    try (RetryingConnection connection = context.connectOutsideSite()) {
      connection.execute(sql);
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
    return List.of(
        Verdict.requireAtMost(
            "time until every shard saved a write",
            writeOutageSeconds,
            WRITE_OUTAGE_LIMIT_SECONDS,
            "s"),
        Verdict.requireAtMost(
            "oldest sampled transaction in doubt",
            outage.findMax(HealthSample::inDoubtMillis),
            IN_DOUBT_LIMIT_MILLIS - HealthSampler.INTERVAL.toMillis(),
            "ms"),
        outage.selectReads().requireNoErrors("reads in the surviving sites"),
        outage
            .selectTokenlessReads()
            .requireP99InEverySecond("their reads without a token", Window.READ_P99_LIMIT_MILLIS),
        Verdict.requireAtMost(
            "their slowest token read",
            outage.selectClasses(RequestClass.TOKEN_READ).getMaxMillis(),
            1000 * writeOutageSeconds,
            "ms"),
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
                "the surviving sites' reads after the return", Window.READ_P99_LIMIT_MILLIS));
  }
}
