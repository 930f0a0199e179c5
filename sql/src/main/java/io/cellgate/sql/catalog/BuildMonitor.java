package io.cellgate.sql.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.sql.schema.IndexDefinition;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the index builds whose checkpoints have stopped advancing, as after a crash of their
 * router. It resumes them, or drops their indexes if the ALTER TABLE had other clauses, which only
 * its own router knew. A build that is merely slow is not harmed by a second one.
 */
public final class BuildMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(BuildMonitor.class);

  /** Each router adds a random part of this, so that usually only one resumes a build. */
  private static final long RESUME_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** Longer than a live build waits for a lock or a failover. */
  private static final long DROP_TIMEOUT_NANOS = SECONDS.toNanos(120);

  private final Cluster cluster;
  private final EventLoop loop;
  private final CatalogCache catalogs;
  private final Map<IndexBuild, Progress> progressByBuild = new HashMap<>();

  private static final class Progress {
    private List<byte[]> checkpoints = List.of();
    private long nextCheckNanoTime;
    private boolean isBusy;
  }

  public BuildMonitor(Cluster cluster, EventLoop loop, CatalogCache catalogs) {
    this.cluster = cluster;
    this.loop = loop;
    this.catalogs = catalogs;
  }

  /** Is called periodically, and sends nothing unless an index is unfinished. */
  public void checkBuilds() {
    List<IndexBuild> builds = catalogs.getCatalog().getUnfinishedBuilds();
    progressByBuild.keySet().retainAll(builds);
    for (IndexBuild build : builds) {
      Progress progress = progressByBuild.computeIfAbsent(build, _ -> new Progress());
      if (!progress.isBusy
          && (progress.checkpoints.isEmpty()
              || loop.nanoTime() - progress.nextCheckNanoTime >= 0)) {
        progress.isBusy = true;
        readCheckpoints(build, progress);
      }
    }
  }

  private void readCheckpoints(IndexBuild build, Progress progress) {
    ShardSession session =
        cluster.openCut(
            new CutOptions(catalogs.getCatalog().getPosition(), Cluster.MAX_STALENESS_NANOS));
    session.execute(
        IntStream.range(0, cluster.getShardCount())
            .mapToObj(shard ->
                BackfillPrograms.createCheckpointRequest(
                    shard, build.tableId(), build.indexes().getFirst().id()))
            .toList(),
        Sessions.closeBefore(
            session,
            Callback.of(
                pages ->
                    compareCheckpoints(build, progress, pages.stream().map(Page::output).toList()),
                _ -> scheduleCheck(build, progress))));
  }

  private void compareCheckpoints(IndexBuild build, Progress progress, List<byte[]> checkpoints) {
    if (!Arrays.deepEquals(checkpoints.toArray(), progress.checkpoints.toArray())) {
      progress.checkpoints = checkpoints;
      scheduleCheck(build, progress);
      return;
    }
    List<String> names = build.indexes().stream().map(IndexDefinition::name).toList();
    LOGGER.info(
        "The build of indexes {} of table id {} has stopped; taking it over",
        names,
        build.tableId());
    Callback<Long> onCompletion =
        Callback.of(
            _ -> scheduleCheck(build, progress),
            error -> {
              LOGGER.warn(
                  "Indexes {} of table id {} were not built: {}",
                  names,
                  build.tableId(),
                  error.getMessage());
              scheduleCheck(build, progress);
            });
    DdlExecutor executor = new DdlExecutor(cluster, loop, catalogs);
    if (build.isResumable()) {
      executor.resumeBuild(build, checkpoints, onCompletion);
    } else {
      executor.abortBuild(
          build,
          ClusterError.INTERRUPTED.toException("The router of their ALTER TABLE has stopped"),
          onCompletion);
    }
  }

  private void scheduleCheck(IndexBuild build, Progress progress) {
    progress.isBusy = false;
    progress.nextCheckNanoTime =
        loop.nanoTime()
            + (build.isResumable() ? RESUME_TIMEOUT_NANOS : DROP_TIMEOUT_NANOS)
            + loop.getRandom().nextLong(RESUME_TIMEOUT_NANOS);
  }
}
