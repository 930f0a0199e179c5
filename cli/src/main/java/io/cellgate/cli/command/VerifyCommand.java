package io.cellgate.cli.command;

import static java.util.Objects.requireNonNull;

import io.cellgate.cli.ClusterLocator;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.cli.local.ShutdownGuard;
import io.cellgate.cli.verify.FaultKind;
import io.cellgate.cli.verify.RandomFaults;
import io.cellgate.cli.verify.RepeatedExports;
import io.cellgate.cli.verify.RepeatedNamedCuts;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.workload.verify.Recording;
import io.cellgate.workload.verify.Verification;
import io.cellgate.workload.verify.check.Availability;
import io.cellgate.workload.verify.history.HistoryFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Records a history under load and faults, and checks it against the promises. */
@Command(
    name = "verify",
    description =
        "Records what clients see under load and random faults, and checks every promise.",
    showDefaultValues = true,
    subcommands = VerifyCheckCommand.class)
final class VerifyCommand implements Callable<Integer> {
  private static final Duration SERVING_TIMEOUT = Duration.ofSeconds(30);

  @Spec private CommandSpec spec;
  @Mixin private ClusterLocator locator;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "2m",
      description = "How long to run load and faults.")
  private Duration duration;

  @Option(
      names = "--rate",
      paramLabel = "N",
      defaultValue = "500",
      description = "Transactions and autocommit statements per second.")
  private double rate;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Repeats a sequence of faults; by default, random.")
  private @Nullable Long seed;

  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      description = "By default all with --data-dir: ${COMPLETION-CANDIDATES}.")
  private @Nullable List<FaultKind> faultKinds;

  @Option(names = "--no-faults", description = "Inject no faults. Implied by --config.")
  private boolean noFaults;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Where to save the history; by default, history-SEED.jsonl.gz.")
  private @Nullable Path historyFile;

  @Mixin private VerifyLimits limitOptions;
  @Mixin private DriverOptions driverOptions;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = locator.loadConfig();
    ShutdownGuard guard = new ShutdownGuard();
    try (ClusterAdmin admin = new ClusterAdmin(config)) {
      runVerification(config, admin);
      return 0;
    } catch (SQLException | IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    } catch (InterruptedException e) {
      throw new CommandException("interrupted", e);
    } finally {
      guard.closeAfter(() -> {});
    }
  }

  private void runVerification(ClusterConfig config, ClusterAdmin admin)
      throws IOException, SQLException, InterruptedException {
    long runSeed =
        Objects.requireNonNullElse(seed, ThreadLocalRandom.current().nextLong(1_000_000_000));
    Path file =
        Objects.requireNonNullElse(historyFile, Path.of("history-" + runSeed + ".jsonl.gz"));
    if (Files.exists(file)
        || !Files.isWritable(requireNonNull(file.toAbsolutePath().getParent()))) {
      throw new CommandException(file + " exists or cannot be created; give another --history");
    }
    Availability.Limits limits = limitOptions.createLimits();
    List<FaultKind> kinds = selectFaultKinds();
    Verification verification =
        new Verification(
            driverOptions.createTarget(config), new Verification.Options(runSeed, rate, duration));
    PrintWriter progress = spec.commandLine().getErr();
    List<Recording.Activity> activities = new ArrayList<>();
    activities.add(new RepeatedExports(config));
    activities.add(new RepeatedNamedCuts(config, driverOptions.createTarget(config)));
    admin.waitUntilServing(SERVING_TIMEOUT);
    if (!kinds.isEmpty()) {
      requireAllRunning(config);
      activities.add(new RandomFaults(config, admin, kinds, runSeed, progress));
    }
    progress.println(
        "Recording %s s with seed %s to %s".formatted(duration.toSeconds(), runSeed, file));
    verification.recordHistory(file, activities);
    VerifyLimits.checkHistory(file, HistoryFile.read(file), limits, spec.commandLine().getOut());
    verification.dropDatabase();
  }

  private List<FaultKind> selectFaultKinds() {
    boolean injectsFaults = locator.isLocal() && !noFaults;
    if (faultKinds == null) {
      return injectsFaults ? List.of(FaultKind.values()) : List.of();
    }
    if (!injectsFaults) {
      throw new CommandException("--faults excludes --config and --no-faults");
    }
    return faultKinds;
  }

  /** A disk fault on top of a stopped replica could exceed what the cluster tolerates. */
  private static void requireAllRunning(ClusterConfig config) {
    Set<String> stoppedIds = new TreeSet<>(config.getProcessIds());
    stoppedIds.removeAll(new ProcessLauncher(config).findPids(stoppedIds).keySet());
    if (!stoppedIds.isEmpty()) {
      throw new CommandException(stoppedIds + " are not running; run: cellgate cluster start");
    }
  }
}
