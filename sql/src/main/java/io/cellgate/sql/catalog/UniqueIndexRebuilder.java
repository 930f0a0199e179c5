package io.cellgate.sql.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.sql.schema.IndexDefinition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Repeats the rebuild of unique indexes that a forced recovery has damaged, since they refuse every
 * new key. The router that started it may have failed or died. Backfills are idempotent, so routers
 * need not coordinate them.
 */
public final class UniqueIndexRebuilder {
  private static final long FIRST_DELAY_NANOS = SECONDS.toNanos(60);
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(900);

  private static final class Schedule {
    long delayNanos = FIRST_DELAY_NANOS;

    /** When the index was first seen, or its last attempt ended. */
    long startNanoTime;

    Schedule(long startNanoTime) {
      this.startNanoTime = startNanoTime;
    }
  }

  private final Cluster cluster;
  private final EventLoop loop;
  private final CatalogCache catalogs;
  private Map<SchemaJob, Schedule> schedules = Map.of();
  private long generation = -1;
  private boolean isRunning;

  public UniqueIndexRebuilder(Cluster cluster, EventLoop loop, CatalogCache catalogs) {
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
        new DdlExecutor(cluster, loop, catalogs)
            .rebuildIndexes(job, catalog.getPosition(), () -> finishAttempt(schedule));
      }
    });
  }

  private Map<SchemaJob, Schedule> scheduleDamagedIndexes(Catalog catalog) {
    Map<SchemaJob, Schedule> current = new LinkedHashMap<>();
    for (CatalogTable table : catalog.copyObjects().tables.values()) {
      for (IndexDefinition index : table.definition().indexes()) {
        if (index.damaged() && index.unique()) {
          SchemaJob job = SchemaJob.ofIndexes(table.definition().id(), List.of(index));
          current.put(job, schedules.getOrDefault(job, new Schedule(loop.nanoTime())));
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
