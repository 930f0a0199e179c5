package io.cellgate.export;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.position.PositionToken;
import io.cellgate.core.topology.Topology;
import io.cellgate.export.cut.CutLostException;
import io.cellgate.export.cut.DurableCut;
import io.cellgate.export.cut.NamedCutIds;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.export.cut.RecoveryCheck;
import io.cellgate.export.cut.ShardReader;
import io.cellgate.export.cut.SnapshotRetainer;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.transport.protocol.SnapshotKind;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part in an export. Worker 0 retains the cut, each worker copies its shards, and the
 * one that finds all shards complete writes the manifest. See docs/export.md.
 */
public final class Export {
  private static final Duration JOB_POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  /** A holder that has restarted replaces no lost holder until its next renewal. */
  private static final Duration MAX_RENEWAL_INTERVAL = Duration.ofSeconds(1);

  /** Hundreds of threads that start together run uncompiled code on every core of the machine. */
  private static final Duration SHARD_START_INTERVAL = Duration.ofMillis(30);

  private static final long MAX_BUFFER_BYTES = 64 << 20;

  private final NodeClient client;
  private final Topology topology;
  private final OutputDirectory directory;
  private final ExportDefinition definition;
  private final ExportOptions options;
  private final PrintWriter progress;

  /** Whether the job precedes this process, which was asked for a new export. */
  private boolean mayHaveEarlierJob;

  private Export(
      NodeClient client,
      OutputDirectory directory,
      ExportDefinition definition,
      ExportOptions options,
      PrintWriter progress) {
    this.client = client;
    this.topology = client.getTopology();
    this.directory = directory;
    this.definition = definition;
    this.options = options;
    this.progress = progress;
  }

  /**
   * Runs this worker's part. A failure is an {@link ExportException} or an IOException.
   *
   * @return the manifest, or nothing if other workers have not finished
   */
  public static Optional<Manifest> runExport(
      NodeClient client,
      OutputStore store,
      ExportDefinition definition,
      ExportOptions options,
      PrintWriter progress)
      throws IOException, InterruptedException {
    try {
      return new Export(client, new OutputDirectory(store), definition, options, progress)
          .runWorker();
    } catch (DatabaseException e) {
      throw new ExportException(e.getMessage(), e);
    }
  }

  private Optional<Manifest> runWorker() throws IOException, InterruptedException {
    ExportJob job = openJob();
    Manifest manifest = directory.findManifest();
    if (manifest != null && !options.resume()) {
      throw new ExportException(directory.getRoot() + " already holds a complete export");
    }
    if (manifest == null) {
      registerWorker();
      manifest = exportUnderLease(job);
    } else {
      directory.requireFiles(manifest);
      progress.println("The export that started at " + job.startTime() + " was already complete.");
      progress.flush();
    }
    if (manifest != null) {
      releaseOwnCut(job);
    }
    return Optional.ofNullable(manifest);
  }

  private ExportJob openJob() throws IOException, InterruptedException {
    ExportJob job = directory.findJob();
    if (job == null && directory.findManifest() != null) {
      throw new ExportException(
          directory.getRoot()
              + " already holds a complete export, which cannot be checked without .work/job.json");
    }
    if (job == null && options.workerIndex() == 0) {
      return createJob();
    }
    if (job == null) {
      job = waitForJob();
    } else {
      mayHaveEarlierJob = !options.resume();
    }
    if (job.clusterId() != topology.getClusterId()) {
      throw new ExportException(directory.getRoot() + " holds an export of another cluster");
    }
    if (!job.definition().equals(definition)) {
      throw new ExportException(
          directory.getRoot()
              + " holds an export with a different database, tables, columns, filter, format, token or cut");
    }
    return job;
  }

  /** Only the first run of a worker above 0 can be late; any other run repeats the command. */
  private void registerWorker() throws IOException {
    boolean mayBeLate =
        options.workerIndex() > 0 && directory.markWorkerStarted(options.workerIndex());
    if (mayHaveEarlierJob && !mayBeLate) {
      directory.markResumeRequired();
    }
    checkResumeOption();
  }

  private void checkResumeOption() throws IOException {
    if (mayHaveEarlierJob && directory.isResumeRequired()) {
      throw new ExportException(
          directory.getRoot() + " holds an unfinished export; add --resume to continue it");
    }
  }

  private ExportJob createJob() throws IOException, InterruptedException {
    String token = definition.minToken();
    long minPosition = token == null ? 0 : PositionToken.decode(topology.getClusterId(), token);
    directory.claimForNewExport();
    DurableCut sinceCut = findNamedCut(definition.sinceCutName());
    DurableCut cut = findNamedCut(definition.cutName());
    // The cut has every write that was acknowledged before this time, and lacks some later ones.
    Instant startTime = cut == null ? Instant.now() : NamedCutIds.decodeTime(cut.snapshotId());
    if (cut == null) {
      cut =
          new SnapshotRetainer(
                  client,
                  SnapshotKind.EXPORT,
                  "export to " + directory.getRoot(),
                  options.lease(),
                  options.diskBudgetBytes())
              .retainSnapshot(minPosition, options.timeout());
    } else if (cut.position() < minPosition) {
      throw new ExportException(
          "cut '" + definition.cutName() + "' is too old: it precedes --token");
    } else if (sinceCut != null && cut.position() < sinceCut.position()) {
      throw new ExportException(
          "--since '%s' is later than --cut '%s'"
              .formatted(definition.sinceCutName(), definition.cutName()));
    }
    ExportJob job =
        new ExportJob(
            ExportJob.VERSION,
            topology.getClusterId(),
            startTime.toString(),
            definition,
            cut,
            sinceCut);
    try {
      // A mistyped name must not leave a job that can be neither resumed nor replaced.
      var _ = createPlans(job);
      directory.writeJob(job);
      return job;
    } catch (IOException | RuntimeException e) {
      releaseOwnCut(job);
      throw e;
    }
  }

  private @Nullable DurableCut findNamedCut(@Nullable String name) throws InterruptedException {
    return name == null ? null : DurableCut.findByName(client, name, options.timeout());
  }

  private void releaseOwnCut(ExportJob job) {
    if (job.ownsCut()) {
      client.releaseCut(job.cut().snapshotId());
    }
  }

  private ExportJob waitForJob() throws InterruptedException {
    long startNanoTime = System.nanoTime();
    while (System.nanoTime() - startNanoTime < options.timeout().toNanos()) {
      Thread.sleep(JOB_POLL_INTERVAL);
      ExportJob job = directory.findJob();
      if (job != null) {
        return job;
      }
    }
    throw new ExportException(
        "worker 0 has not started an export in %s within %s s; all workers must share that directory"
            .formatted(directory.getRoot(), options.timeout().toSeconds()));
  }

  private List<TablePlan> createPlans(ExportJob job) {
    DurableCut sinceCut = job.sinceCut();
    return TablePlan.createAll(
        job, readCatalog(job.cut()), sinceCut == null ? null : readCatalog(sinceCut));
  }

  private Catalog readCatalog(DurableCut cut) {
    return new ShardReader(client, cut, null, 0, options.getReadPolicy()).readCatalog();
  }

  private @Nullable Manifest exportUnderLease(ExportJob job)
      throws IOException, InterruptedException {
    long snapshotId = job.cut().snapshotId();
    progress.printf(
        "Exporting at %s, retained on %s replicas as cut %s.%n",
        PositionToken.encode(job.clusterId(), job.cut().position()),
        job.cut().countOriginalHolders(),
        Objects.requireNonNullElse(definition.cutName(), HexFormat.of().toHexDigits(snapshotId)));
    progress.println("The export started at " + job.startTime() + ".");
    progress.flush();
    // Two threads, so that a slow progress report cannot delay a renewal.
    try (ScheduledExecutorService timer = Executors.newScheduledThreadPool(2)) {
      if (job.ownsCut()) {
        var _ =
            timer.scheduleWithFixedDelay(
                () -> client.renewLease(snapshotId, options.lease()),
                0,
                Math.min(options.lease().toMillis() / 4, MAX_RENEWAL_INTERVAL.toMillis()),
                MILLISECONDS);
      }
      List<TablePlan> plans = createPlans(job);
      ProgressReporter reporter = exportShards(job, plans, timer);
      Manifest manifest = writeManifestIfComplete(job, plans);
      reporter.printSummary(manifest != null);
      return manifest;
    } catch (CutLostException e) {
      releaseOwnCut(job);
      Manifest manifest = directory.findManifest();
      if (manifest != null) {
        // Another worker completed the export, and released the cut.
        return manifest;
      }
      throw new ExportException(e.getMessage() + " Start a new export in an empty directory.", e);
    } catch (ExportException | IOException e) {
      throw new ExportException(
          (e instanceof IOException ? e : e.getMessage())
              + " (--resume continues the export until its lease expires)",
          e);
    }
  }

  private ProgressReporter exportShards(
      ExportJob job, List<TablePlan> plans, ScheduledExecutorService timer)
      throws IOException, InterruptedException {
    List<Integer> shards = new ArrayList<>();
    for (long shard = options.workerIndex();
        shard < topology.getShardCount();
        shard += options.workerCount()) {
      if (directory.tryLockShard((int) shard)) {
        shards.add((int) shard);
      } else {
        progress.println("Shard " + shard + " is left to the process that is exporting it.");
      }
    }
    long bufferBytes =
        Math.min(
            MAX_BUFFER_BYTES, Runtime.getRuntime().maxMemory() / 4 / Math.max(1, shards.size()));
    ShardExporter.Context context =
        new ShardExporter.Context(
            directory,
            definition.format(),
            plans,
            options,
            bufferBytes,
            new LongAdder(),
            new LongAdder());
    List<ShardExporter> exporters = new ArrayList<>();
    for (int shard : shards) {
      exporters.add(
          new ShardExporter(
              context,
              shard,
              new ShardReader(client, job.cut(), job.sinceCut(), shard, options.getReadPolicy())));
    }
    ProgressReporter reporter = new ProgressReporter(context, exporters, progress);
    long intervalMillis = PROGRESS_INTERVAL.toMillis();
    Future<?> reports =
        timer.scheduleWithFixedDelay(
            reporter::printProgress, intervalMillis, intervalMillis, MILLISECONDS);
    runInParallel(exporters);
    reports.cancel(false);
    return reporter;
  }

  /** Runs each exporter on its own thread, and stops all of them at the first failure. */
  private static void runInParallel(List<ShardExporter> exporters)
      throws IOException, InterruptedException {
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      CompletionService<ShardExporter> results = new ExecutorCompletionService<>(executor);
      int runningCount = 0;
      for (ShardExporter exporter : exporters) {
        var _ =
            results.submit(() -> {
              exporter.exportTables();
              return exporter;
            });
        Future<ShardExporter> finished =
            results.poll(SHARD_START_INTERVAL.toMillis(), MILLISECONDS);
        if (finished == null) {
          runningCount++;
        } else {
          finished.get();
        }
      }
      for (; runningCount > 0; runningCount--) {
        results.take().get();
      }
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IllegalStateException(e);
      }
    } finally {
      executor.shutdownNow();
      executor.close();
    }
  }

  private @Nullable Manifest writeManifestIfComplete(ExportJob job, List<TablePlan> plans)
      throws IOException, InterruptedException {
    List<ShardProgress> states = new ArrayList<>();
    for (int shard = 0; shard < topology.getShardCount(); shard++) {
      states.add(directory.readState(shard).upgradeVersion(definition.format(), plans));
    }
    if (states.stream().anyMatch(state -> state.tableIndex() < plans.size())) {
      return null;
    }
    // After the last read, and also for the shards of earlier runs and other workers.
    new RecoveryCheck(client, job.cut()).confirmCut(options.timeout());
    if (job.sinceCut() != null) {
      new RecoveryCheck(client, job.sinceCut()).confirmCut(options.timeout());
    }
    // Worker 0 of the same command may have been refused since this worker started.
    checkResumeOption();
    Manifest manifest = Manifest.create(job, plans, states);
    directory.writeManifest(manifest);
    return manifest;
  }
}
