package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Cluster;
import io.cellgate.sql.schema.TableDefinition;
import java.time.LocalDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What information_schema shows of a schema job.
 *
 * @param doneRowCount null unless the job is running and its checkpoints were read
 */
public record JobStatus(
    TableDefinition table,
    int jobId,
    String state,
    LocalDateTime startTime,
    @Nullable Long doneRowCount,
    String statement,
    @Nullable DatabaseException error) {
  /** Returns the running jobs of {@code table}, and the last few that have ended. */
  public static List<JobStatus> listJobs(Catalog catalog, TableDefinition table) {
    return requireNonNull(catalog.findTableById(table.id())).jobs().stream()
        .map(job ->
            new JobStatus(
                table,
                job.job().id(),
                job.state().name(),
                job.startTime(),
                catalog.findDoneRowCount(job.job()),
                job.text(),
                job.error()))
        .toList();
  }

  /** Returns a copy of {@code catalog}, only for display, with the progress of its running jobs. */
  public static void readProgress(Cluster cluster, Catalog catalog, Callback<Catalog> callback) {
    readProgress(cluster, catalog, catalog.getRunningJobs(), new HashMap<>(), callback);
  }

  private static void readProgress(
      Cluster cluster,
      Catalog catalog,
      List<SchemaJob> jobs,
      Map<SchemaJob, Long> doneRowCounts,
      Callback<Catalog> callback) {
    if (jobs.isEmpty()) {
      callback.onSuccess(catalog.withDoneRowCounts(doneRowCounts));
      return;
    }
    JobCheckpoint.readAll(
        cluster,
        jobs.getFirst(),
        catalog.getPosition(),
        Callback.of(
            checkpoints -> {
              doneRowCounts.put(jobs.getFirst(), JobCheckpoint.countRows(checkpoints));
              readProgress(cluster, catalog, jobs.subList(1, jobs.size()), doneRowCounts, callback);
            },
            // The list of jobs is most needed while a shard is unavailable.
            _ -> readProgress(cluster, catalog, List.of(), doneRowCounts, callback)));
  }
}
