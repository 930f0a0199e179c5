package io.cellgate.backup.stream;

import io.cellgate.backup.BackupException;
import io.cellgate.backup.ParallelTasks;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.node.read.LogPage;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.transport.protocol.ReplicaRequest;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The committed transactions of all shards in commit order, read from followers' logs. Each batch
 * ends at a cut. Not thread-safe. See journal/change-stream.md.
 */
public final class ChangeStream {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int MAX_PAGES_PER_BATCH = 64;
  private static final int MAX_FAILURES_PER_BATCH = 3;

  /**
   * Which replicas a stream reads, and how much it holds.
   *
   * @param site whose replicas are preferred, or empty
   * @param maxBufferedBytes beyond it, only the shards that hold the cut back are read
   * @param pageListener gets the memory of each page before it is decoded, from any thread, and can
   *     throw
   */
  public record Options(String site, long maxBufferedBytes, LongConsumer pageListener) {
    static final Options DEFAULT = new Options("", 64 << 20, _ -> {});
  }

  private final NodeClient client;
  private final Options options;
  private final List<LogDecoder> decoders;
  private final List<LogSource> sources;
  private final Duration timeout;
  private long position;
  private RestartWindow restartWindow = new RestartWindow(0, 0, 0);
  private long lastProgressNanoTime = System.nanoTime();

  /** Entries that only unreachable replicas may still have count as lost after {@code timeout}. */
  public ChangeStream(NodeClient client, StreamCursor cursor, Duration timeout) {
    this(client, cursor, timeout, Options.DEFAULT);
  }

  public ChangeStream(NodeClient client, StreamCursor cursor, Duration timeout, Options options) {
    this.options = options;
    int shardCount = cursor.shards().size();
    this.client = client;
    this.timeout = timeout;
    this.position = cursor.position();
    this.decoders =
        IntStream.range(0, shardCount).mapToObj(shard -> new LogDecoder(shard, cursor)).toList();
    this.sources =
        IntStream.range(0, shardCount)
            .mapToObj(shard -> new LogSource(client, shard, options.site()))
            .toList();
  }

  /** Returns a cursor at a recent cut. */
  public static StreamCursor createCursor(NodeClient client, Duration timeout)
      throws InterruptedException {
    StreamCursor.Shard[] shards = new StreamCursor.Shard[client.getTopology().getShardCount()];
    ParallelTasks.runForShards(
        shards.length,
        shard -> {
          LogPage page =
              waitForPage(client, shard, -1, timeout, candidate -> candidate.startIndex() >= 0);
          shards[shard] = new StreamCursor.Shard(page.startIndex(), page.applied());
        });
    // A RESOLVE is above its commit position, so this covers every PREPARE before a start index.
    long position =
        Stream.of(shards).mapToLong(shard -> shard.last().position()).max().orElseThrow();
    // Each shard's last entry must follow all its writes through that position.
    ParallelTasks.runForShards(
        shards.length,
        shard -> {
          LogPage page =
              waitForPage(
                  client, shard, -1, timeout, candidate -> candidate.closedPosition() >= position);
          shards[shard] = new StreamCursor.Shard(shards[shard].resumeIndex(), page.applied());
        });
    return new StreamCursor(position, List.of(shards));
  }

  /** Throws {@link StreamLostException} unless the cluster's history includes {@code cursor}. */
  public static void confirmHistory(NodeClient client, StreamCursor cursor, Duration timeout)
      throws InterruptedException {
    ParallelTasks.runForShards(
        cursor.shards().size(),
        shard -> {
          EntryId last = cursor.shards().get(shard).last();
          HistoryCheck check = new HistoryCheck(shard);
          waitForPage(
              client,
              shard,
              last.index(),
              timeout,
              page -> {
                check.requireSameHistory(last, page, client.getPosition());
                return page.previous() != null;
              });
        });
  }

  private static LogPage waitForPage(
      NodeClient client, int shard, long afterIndex, Duration timeout, Predicate<LogPage> isUsable)
      throws InterruptedException {
    LogSource source = new LogSource(client, shard, "");
    long startNanoTime = System.nanoTime();
    do {
      LogPage page = source.readPage(afterIndex);
      if (page != null && isUsable.test(page)) {
        return page;
      }
      Thread.sleep(RETRY_DELAY);
    } while (System.nanoTime() - startNanoTime < timeout.toNanos());
    throw new BackupException(
        "no replica has served the log of shard %d for %d s".formatted(shard, timeout.toSeconds()));
  }

  /**
   * Returns the next changes, in {@link ShardChange#COMMIT_ORDER}, and advances the cursor. The
   * cursor stands still while a shard has no primary or an undecided transaction.
   */
  public List<ShardChange> readBatch() throws InterruptedException {
    ParallelTasks.runForShards(decoders.size(), this::readShard);
    long resolvedPosition =
        decoders.stream().mapToLong(LogDecoder::getResolvedPosition).min().orElseThrow();
    if (resolvedPosition > position) {
      lastProgressNanoTime = System.nanoTime();
    } else if (System.nanoTime() - lastProgressNanoTime > timeout.toNanos()) {
      sources.forEach(LogSource::requireUnpurged);
    }
    restartWindow = RestartWindow.of(decoders);
    position =
        position < restartWindow.firstPosition()
            ? Math.min(resolvedPosition, restartWindow.firstPosition())
            : resolvedPosition;
    return decoders.stream()
        .flatMap(decoder -> decoder.takeChanges(position).stream())
        .sorted(ShardChange.COMMIT_ORDER)
        .toList();
  }

  /**
   * Returns the window above the start of the last batch, which does not span its first position.
   */
  public RestartWindow getRestartWindow() {
    return restartWindow;
  }

  private void readShard(int shard) throws InterruptedException {
    LogDecoder decoder = decoders.get(shard);
    int failureCount = 0;
    for (int pageCount = 0;
        pageCount < MAX_PAGES_PER_BATCH && failureCount < MAX_FAILURES_PER_BATCH;
        pageCount++) {
      // The shard that holds the cut back must read on, whatever it has buffered.
      if (decoder.getBufferedBytes() > options.maxBufferedBytes() / decoders.size()
          && decoder.getResolvedPosition() > position) {
        return;
      }
      LogPage page = sources.get(shard).readPage(decoder.getReadIndex());
      if (page != null) {
        options.pageListener().accept(LogEntry.sumMemoryBytes(page.entries()));
        decoder.addPage(page, client.getPosition());
      }
      if (page == null || page.previous() == null) {
        failureCount++;
      } else if (decoder.getReadIndex() == page.applied().index()) {
        if (decoder.isHistoryConfirmed()) {
          return;
        }
        // Only the primary shows whether this log lags or has forked.
        sources.get(shard).leaveReplica();
        failureCount++;
      }
    }
  }

  /** Returns the memory of the changes that were read, and are above the cursor. */
  public long getBufferedBytes() {
    return decoders.stream().mapToLong(LogDecoder::getBufferedBytes).sum();
  }

  public StreamCursor getCursor() {
    return new StreamCursor(position, decoders.stream().map(LogDecoder::getCursor).toList());
  }

  /**
   * Asks every replica to keep the log after {@code cursor} for {@code lease}, without waiting.
   * Nodes report the backup's lag only if the cursor's position {@code isRestorable}.
   */
  public void retainLog(long readerId, StreamCursor cursor, boolean isRestorable, Duration lease) {
    client.sendToAll(replica ->
        new ReplicaRequest.RetainLog(
            readerId,
            cursor.shards().get(replica.shard()).resumeIndex(),
            isRestorable ? cursor.position() : 0,
            lease.toNanos()));
  }
}
