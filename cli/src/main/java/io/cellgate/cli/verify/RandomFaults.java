package io.cellgate.cli.verify;

import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.workload.verify.Recording;
import io.cellgate.workload.verify.history.Event;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Injects seeded random faults, one or two at a time, for the duration of a run. All replicas must
 * be verified before the next fault, and a fault loses the disks of one site at most. So in any
 * layout, at most two replicas of a shard ever have old or empty disks.
 */
public final class RandomFaults implements Recording.Activity {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  /** Longer than the 30 s for which a site loss may refuse writes. */
  private static final Duration LONG_SITE_FAULT = Duration.ofSeconds(40);

  private final ClusterConfig config;
  private final ClusterAdmin admin;
  private final FaultInjector injector;
  private final List<FaultKind> kinds;
  private final SplittableRandom seeds;
  private final PrintWriter progress;

  /** Drawn without replacement, so that a short run gets different kinds. */
  private final List<FaultKind> pendingKinds = new ArrayList<>();

  public RandomFaults(
      ClusterConfig config,
      ClusterAdmin admin,
      List<FaultKind> kinds,
      long seed,
      PrintWriter progress) {
    this.config = config;
    this.admin = admin;
    this.injector = new FaultInjector(config, admin);
    this.kinds = List.copyOf(kinds);
    this.seeds = new SplittableRandom(seed);
    this.progress = progress;
  }

  @Override
  public void run(Recording recording) throws InterruptedException {
    try {
      while (true) {
        // A generator per fault keeps the sequence of faults independent of the cluster's state.
        SplittableRandom random = seeds.split();
        sleepWithinRun(recording, drawDuration(random, 2, 5));
        if (recording.getRemainingNanos() <= 0 || !runFault(recording, random)) {
          break;
        }
      }
    } finally {
      boolean interrupted = Thread.interrupted();
      injector.healFaults();
      injector.deleteBackups();
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
    recordExits(recording);
  }

  /** Returns whether the cluster recovered. */
  private boolean runFault(Recording recording, SplittableRandom random)
      throws InterruptedException {
    try {
      injectAndHeal(recording, random);
      admin.waitUntilServing(RECOVERY_TIMEOUT);
      return true;
    } catch (CommandException e) {
      recordFailure(recording, String.valueOf(e.getMessage()));
      return false;
    } finally {
      recordExits(recording);
    }
  }

  private void injectAndHeal(Recording recording, SplittableRandom random)
      throws InterruptedException {
    List<String> sites = config.getTopology().getSites();
    FaultKind kind = drawKind(random);
    FaultKind secondKind = drawSecondKind(kind, random);
    String site = FaultInjector.drawElement(sites, random);
    boolean isLong =
        secondKind == null && kind.getScope() == FaultKind.Scope.SITE && random.nextInt(5) == 0;
    List<String> primaryIds =
        admin.getStatus().replicas().stream()
            .filter(replica -> replica.role() == ClusterStatus.Role.PRIMARY)
            .map(ClusterStatus.Replica::id)
            .toList();

    long startNanos = recording.getElapsedNanos();
    String description = injectFault(recording, kind, site, primaryIds, random.split());
    long injectedNanos = recording.getElapsedNanos();
    if (secondKind != null) {
      sleepWithinRun(recording, drawDuration(random, 0, 3));
      String secondSite = FaultInjector.drawElement(sites, random);
      description +=
          ", then " + injectFault(recording, secondKind, secondSite, primaryIds, random.split());
    }
    sleepWithinRun(recording, isLong ? LONG_SITE_FAULT : drawDuration(random, 0.5, 10));
    long healNanos = recording.getElapsedNanos();
    injector.healFaults();
    printProgress(recording, "healed");

    List<String> excusedSites =
        switch (secondKind == null ? kind.getScope() : FaultKind.Scope.CLUSTER) {
          case NODES -> List.of();
          case SITE -> List.of(site);
          case CLUSTER -> sites;
        };
    recording
        .historyFile()
        .appendFault(
            new Event.Fault(
                description,
                startNanos,
                recording.getElapsedNanos(),
                excusedSites,
                kind == FaultKind.PARTITION_SITE
                    ? new Event.Isolation(site, injectedNanos, healNanos)
                    : null));
  }

  private String injectFault(
      Recording recording,
      FaultKind kind,
      String site,
      List<String> primaryIds,
      RandomGenerator random)
      throws InterruptedException {
    String description = kind + " " + injector.injectFault(kind, site, primaryIds, random);
    printProgress(recording, description);
    return description;
  }

  private FaultKind drawKind(RandomGenerator random) {
    if (pendingKinds.isEmpty()) {
      pendingKinds.addAll(kinds);
      Collections.shuffle(pendingKinds, random);
    }
    return pendingKinds.removeLast();
  }

  /** Returns a fault to add to a third of the first ones, or null. */
  private @Nullable FaultKind drawSecondKind(FaultKind firstKind, RandomGenerator random) {
    FaultKind kind = FaultInjector.drawElement(kinds, random);
    // Of a cluster that is down, only the disks can change.
    boolean isCompatible =
        firstKind.getScope() == FaultKind.Scope.CLUSTER
            ? kind.losesDisks()
            : kind != firstKind && !(kind.losesDisks() && firstKind.losesDisks());
    boolean isDrawn = firstKind.getScope() == FaultKind.Scope.CLUSTER || random.nextInt(3) == 0;
    return isCompatible && isDrawn ? kind : null;
  }

  private void recordExits(Recording recording) {
    for (String id : injector.takeExitedIds()) {
      recordFailure(recording, id + " exited; see " + new DataDirectory(config, id).getLogFile());
    }
  }

  private void recordFailure(Recording recording, String description) {
    printProgress(recording, description);
    recording
        .historyFile()
        .appendClusterFailure(new Event.ClusterFailure(description, recording.getElapsedNanos()));
  }

  private void printProgress(Recording recording, String text) {
    progress.println(
        String.format(Locale.ROOT, "%7.1f s  %s", recording.getElapsedNanos() / 1e9, text));
  }

  private static Duration drawDuration(
      RandomGenerator random, double minSeconds, double maxSeconds) {
    return Duration.ofMillis((long) (1000 * random.nextDouble(minSeconds, maxSeconds)));
  }

  private static void sleepWithinRun(Recording recording, Duration duration)
      throws InterruptedException {
    Thread.sleep(Duration.ofNanos(Math.min(duration.toNanos(), recording.getRemainingNanos())));
  }
}
