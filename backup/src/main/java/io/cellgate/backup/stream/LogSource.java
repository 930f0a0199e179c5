package io.cellgate.backup.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.backup.ParallelTasks;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.node.read.LogPage;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one shard's log from a replica, and moves on if that is a remote primary, lags or fails.
 */
final class LogSource {
  private static final long MAX_LAG_NANOS = SECONDS.toNanos(1);
  private static final long MIN_TIMEOUT_MILLIS = 700;
  private static final long MAX_TIMEOUT_MILLIS = 10_000;
  private static final Duration DISK_READ_DELAY = Duration.ofMillis(2);
  private static final int MAX_DISK_READ_POLLS = 100;
  private static final long LOCAL_RETRY_NANOS = SECONDS.toNanos(60);

  private final NodeClient client;
  private final int shard;
  private final String site;
  private long nextLocalNanoTime = System.nanoTime();

  /** The replicas that have purged the requested entries. */
  private final Set<ReplicaSpec> purgedReplicas = new HashSet<>();

  /** Counts down, as the replicas that are least likely to be the primary come last. */
  private int replicaIndex;

  private int lastReplicaIndex;
  private int failureCount;

  /** Replicas in {@code site} are asked first, and again some time after another has served. */
  LogSource(NodeClient client, int shard, String site) {
    this.site = site;
    this.client = client;
    this.shard = shard;
    this.replicaIndex = -1 - shard % 2;
  }

  /**
   * Asks one replica for the entries above {@code afterIndex}, or with -1 only for its state.
   *
   * @return null if it did not answer
   * @throws StreamLostException once every replica has reported that it lacks the entries
   */
  @Nullable LogPage readPage(long afterIndex) throws InterruptedException {
    List<ReplicaSpec> replicas = client.getTopology().getReplicas(shard);
    if (System.nanoTime() - nextLocalNanoTime >= 0) {
      nextLocalNanoTime = System.nanoTime() + LOCAL_RETRY_NANOS;
      replicaIndex =
          IntStream.range(0, replicas.size())
              .filter(index -> replicas.get(index).site().equals(site))
              .max()
              .orElse(replicaIndex);
    }
    ReplicaSpec replica = replicas.get(Math.floorMod(replicaIndex, replicas.size()));
    lastReplicaIndex = replicaIndex;
    long timeoutMillis =
        Math.min(MAX_TIMEOUT_MILLIS, MIN_TIMEOUT_MILLIS * (1 + failureCount / replicas.size()));
    LogPage page = requestPage(replica, afterIndex, timeoutMillis);
    for (int count = 0;
        count < MAX_DISK_READ_POLLS && page != null && isReadingDisk(page, afterIndex);
        count++) {
      Thread.sleep(DISK_READ_DELAY);
      page = requestPage(replica, afterIndex, timeoutMillis);
    }
    failureCount = page == null ? failureCount + 1 : 0;
    if (page == null
        || page.previous() == null
        || (page.isPrimary() && !replica.site().equals(site))
        || client.getPosition() - page.closedPosition() > MAX_LAG_NANOS) {
      replicaIndex--;
    }
    if (page != null && page.previous() != null) {
      purgedReplicas.clear();
    } else if (page != null && afterIndex >= 0 && afterIndex < page.retainedIndex()) {
      purgedReplicas.add(replica);
      if (purgedReplicas.containsAll(replicas)) {
        throw createPurgeError();
      }
    }
    return page;
  }

  /** Asks the next replica from now on, unless {@link #readPage} has just moved on to it. */
  void leaveReplica() {
    replicaIndex = lastReplicaIndex - 1;
  }

  /** Throws if a replica has purged the entries that no other has served. */
  void requireUnpurged() {
    if (!purgedReplicas.isEmpty()) {
      throw createPurgeError();
    }
  }

  private StreamLostException createPurgeError() {
    return new StreamLostException(
        "the stream has fallen behind the log that the replicas of shard " + shard + " retain");
  }

  private static boolean isReadingDisk(LogPage page, long afterIndex) {
    return page.previous() == null
        && afterIndex >= page.retainedIndex()
        && afterIndex < page.applied().index();
  }

  private @Nullable LogPage requestPage(ReplicaSpec replica, long afterIndex, long timeoutMillis)
      throws InterruptedException {
    Reply reply =
        ParallelTasks.getResult(
            client
                .call(replica, new ReplicaRequest.ReadLog(afterIndex))
                .completeOnTimeout(new Reply.Unavailable(false), timeoutMillis, MILLISECONDS));
    return reply instanceof Reply.Rows rows
        ? LogPage.readFrom(new ByteReader(rows.page().output()))
        : null;
  }
}
