package io.cellgate.export;

import io.cellgate.export.cut.ShardReader;
import io.cellgate.transport.protocol.RetentionOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How one process takes part in an export. It may differ between workers and runs.
 *
 * @param bytesPerSecond the stored row bytes to read from each shard, or 0 for no limit
 * @param site the site to read from while it can serve
 * @param workerIndex this process exports the shards whose number modulo {@code workerCount} is it
 * @param fileBytes a new file starts after this many stored row bytes; a crash repeats at most that
 * @param timeout how long to wait for replicas, or for worker 0
 */
public record ExportOptions(
    boolean resume,
    long bytesPerSecond,
    @Nullable String site,
    int workerIndex,
    int workerCount,
    long fileBytes,
    Duration lease,
    long diskBudgetBytes,
    Duration timeout) {
  /** The defaults. At this rate, 3 TB on 256 shards take 98 minutes. */
  public static final ExportOptions DEFAULT = create(2_000_000, Duration.ofHours(1));

  /** Returns the options of a new export by one process. */
  public static ExportOptions create(long bytesPerSecond, Duration lease) {
    return new ExportOptions(
        false,
        bytesPerSecond,
        null,
        0,
        1,
        256_000_000,
        lease,
        RetentionOptions.DEFAULT_DISK_BUDGET_BYTES,
        Duration.ofMinutes(2));
  }

  ShardReader.Policy getReadPolicy() {
    return new ShardReader.Policy(site, bytesPerSecond > 0, timeout);
  }
}
