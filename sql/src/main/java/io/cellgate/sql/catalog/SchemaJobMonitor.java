package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the schema jobs whose checkpoints have stopped advancing, as after a crash of their router.
 * It resumes them, or cancels them if the catalog lacks their statement. A job that is merely slow
 * is not harmed by a second router.
 */
public final class SchemaJobMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(SchemaJobMonitor.class);

  private static final long SAMPLE_INTERVAL_NANOS = SECONDS.toNanos(2);
  private static final long RESUME_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /**
   * Each router adds a random part of this to a timeout, so that usually only one takes a job over.
   * With two sample intervals, a job is resumed within the documented 20 s.
   */
  private static final long MAX_TIMEOUT_JITTER_NANOS = SECONDS.toNanos(4);

  /** Longer than a live job waits for a lock or a failover. */
  private static final long CANCEL_TIMEOUT_NANOS = SECONDS.toNanos(120);

  private final Cluster cluster;
  private final EventLoop loop;
  private final CatalogCache catalogs;
  private final Map<SchemaJob, Progress> progressByJob = new HashMap<>();

  private static final class Progress {
    /** Null if the job cannot be resumed. */
    private @Nullable StatementJob statement;

    private long rowCount = -1;
    private long nextCheckNanoTime;

    /** The job has stopped if {@code rowCount} is unchanged until then. */
    private long deadlineNanoTime;

    private boolean isBusy;
  }

  public SchemaJobMonitor(Cluster cluster, EventLoop loop, CatalogCache catalogs) {
    this.cluster = cluster;
    this.loop = loop;
    this.catalogs = catalogs;
  }

  /** Is called periodically, and sends nothing unless a job is running. */
  public void checkJobs() {
    Catalog catalog = catalogs.getCatalog();
    // The jobs of a cluster that is being restored are those of its source.
    List<SchemaJob> jobs = catalog.isReadOnly() ? List.of() : catalog.getRunningJobs();
    progressByJob.keySet().retainAll(jobs);
    for (SchemaJob job : jobs) {
      Progress progress = progressByJob.computeIfAbsent(job, _ -> new Progress());
      if (!progress.isBusy
          && (progress.rowCount < 0 || loop.nanoTime() - progress.nextCheckNanoTime >= 0)) {
        StatementJob statement =
            requireNonNull(catalog.findTableById(job.tableId())).findJob(job.id());
        progress.statement = statement != null && statement.isResumable() ? statement : null;
        progress.isBusy = true;
        JobCheckpoint.readAll(
            cluster,
            job,
            catalog.getPosition(),
            Callback.of(
                checkpoints -> compareCheckpoints(job, progress, checkpoints),
                _ -> scheduleCheck(progress)));
      }
    }
  }

  private void compareCheckpoints(
      SchemaJob job, Progress progress, List<JobCheckpoint> checkpoints) {
    long rowCount = JobCheckpoint.countRows(checkpoints);
    if (rowCount != progress.rowCount) {
      progress.rowCount = rowCount;
      restartTimeout(progress);
      return;
    }
    if (loop.nanoTime() - progress.deadlineNanoTime < 0) {
      scheduleCheck(progress);
      return;
    }
    LOGGER.info(
        "Schema job {} of table id {} has stopped; taking it over", job.id(), job.tableId());
    Callback<Long> onCompletion =
        Callback.of(
            _ -> restartTimeout(progress),
            error -> {
              LOGGER.warn(
                  "Schema job {} of table id {} did not complete: {}",
                  job.id(),
                  job.tableId(),
                  error.getMessage());
              restartTimeout(progress);
            });
    DdlExecutor executor = new DdlExecutor(cluster, loop, catalogs);
    if (progress.statement != null) {
      executor.resumeJob(progress.statement, checkpoints, onCompletion);
    } else {
      executor.failJob(
          job,
          ClusterError.INTERRUPTED.toException("The router of its ALTER TABLE has stopped"),
          onCompletion);
    }
  }

  private void restartTimeout(Progress progress) {
    progress.deadlineNanoTime =
        loop.nanoTime()
            + (progress.statement != null ? RESUME_TIMEOUT_NANOS : CANCEL_TIMEOUT_NANOS)
            + loop.getRandom().nextLong(MAX_TIMEOUT_JITTER_NANOS);
    scheduleCheck(progress);
  }

  private void scheduleCheck(Progress progress) {
    progress.isBusy = false;
    progress.nextCheckNanoTime = loop.nanoTime() + SAMPLE_INTERVAL_NANOS;
  }
}
