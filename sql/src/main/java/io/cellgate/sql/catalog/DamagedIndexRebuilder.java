package io.cellgate.sql.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.sql.schema.IndexDefinition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Repeats the rebuild of indexes that a forced recovery has damaged. The router that started it may
 * have failed or died, or be one of the cluster from which this one was restored. Backfills are
 * idempotent, so routers need not coordinate them. A damaged unique index refuses every new key, so
 * its rebuild does not wait for that of another router to stop.
 */
public final class DamagedIndexRebuilder {
  private static final long FIRST_DELAY_NANOS = SECONDS.toNanos(60);
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(900);

  private static final class Schedule {
    final boolean isUnique;
    long delayNanos = FIRST_DELAY_NANOS;

    /** The sum of the job's checkpoints at the last attempt. */
    long rowCount;

    /** When the index was first seen, or its last attempt ended. */
    long startNanoTime;

    Schedule(boolean isUnique, long startNanoTime) {
      this.isUnique = isUnique;
      this.startNanoTime = startNanoTime;
    }
  }

  private final Cluster cluster;
  private final EventLoop loop;
  private final CatalogCache catalogs;
  private Map<SchemaJob, Schedule> schedules = Map.of();
  private long generation = -1;
  private boolean isRunning;

  public DamagedIndexRebuilder(Cluster cluster, EventLoop loop, CatalogCache catalogs) {
    this.cluster = cluster;
    this.loop = loop;
    this.catalogs = catalogs;
  }

  /** Must be called periodically on the event loop. */
  public void startOverdueRebuilds() {
    Catalog catalog = catalogs.getCatalog();
    if (catalog.getGeneration() != generation) {
      generation = catalog.getGeneration();
      schedules = scheduleDamagedIndexes(catalog);
    }
    schedules.forEach((job, schedule) -> {
      if (!isRunning && loop.nanoTime() - schedule.startNanoTime >= schedule.delayNanos) {
        isRunning = true;
        if (schedule.isUnique) {
          rebuildIndex(job, schedule);
        } else {
          JobCheckpoint.readAll(
              cluster,
              job,
              catalog.getPosition(),
              Callback.of(
                  checkpoints ->
                      rebuildIfStopped(job, schedule, JobCheckpoint.countRows(checkpoints)),
                  _ -> finishAttempt(schedule)));
        }
      }
    });
  }

  private void rebuildIfStopped(SchemaJob job, Schedule schedule, long rowCount) {
    if (rowCount == schedule.rowCount) {
      rebuildIndex(job, schedule);
    } else {
      schedule.rowCount = rowCount;
      finishAttempt(schedule);
    }
  }

  private void rebuildIndex(SchemaJob job, Schedule schedule) {
    new DdlExecutor(cluster, loop, catalogs)
        .rebuildIndexes(job, catalogs.getCatalog().getPosition(), () -> finishAttempt(schedule));
  }

  private Map<SchemaJob, Schedule> scheduleDamagedIndexes(Catalog catalog) {
    Map<SchemaJob, Schedule> current = new LinkedHashMap<>();
    for (CatalogTable table : catalog.copyObjects().tables.values()) {
      for (IndexDefinition index : table.definition().indexes()) {
        if (index.damaged() && !catalog.isReadOnly()) {
          SchemaJob job = SchemaJob.ofIndexes(table.definition().id(), List.of(index));
          current.put(
              job, schedules.getOrDefault(job, new Schedule(index.unique(), loop.nanoTime())));
        }
      }
    }
    return current;
  }

  /** A duplicate fails every attempt until it is deleted, so the delay doubles. */
  private void finishAttempt(Schedule schedule) {
    isRunning = false;
    schedule.startNanoTime = loop.nanoTime();
    schedule.delayNanos = Math.min(2 * schedule.delayNanos, MAX_DELAY_NANOS);
  }
}
