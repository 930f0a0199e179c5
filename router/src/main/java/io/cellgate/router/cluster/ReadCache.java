package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.transport.protocol.KeyChange;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers point reads from a {@link ResultStore}, for one event loop. A result that a copy computed
 * at cut R also holds at cut C if none of its keys changed between the two, so the cache follows
 * each busy shard's changes. A hit passes a replica's three checks, on this router's clock: the
 * changes are known through C, nothing at or below C is in doubt, and a copy recently proved the
 * freshness of C. See journal/read-cache.md.
 */
final class ReadCache {
  /**
   * The copy's proof may be this old, and is then trusted for {@link #PROOF_VALIDITY_NANOS} more.
   */
  private static final long MAX_PROOF_AGE_NANOS = SECONDS.toNanos(4);

  private static final long PROOF_VALIDITY_NANOS = MILLISECONDS.toNanos(800);

  private static final int CAPACITY_BYTES_PER_BUCKET = 512;

  /** What is known about one shard's changes. */
  private static final class Window {
    /** Every change above {@code start} and at or below {@code end} is in the change table. */
    long start;

    long end;

    /** The lowest cut that is fresh enough until {@code expiryNanoTime}. */
    long freshnessFloor;

    long expiryNanoTime;
    int readCount;
    boolean refreshing;
  }

  private final ClusterClient client;
  private final ResultStore results;
  private final List<Window> windows;

  /** By hash of shard and key, the position of the last change. A collision only causes a miss. */
  private final long[] changePositions;

  ReadCache(ClusterClient client, int shardCount, ResultStore results) {
    this.client = client;
    this.results = results;
    this.windows = Stream.generate(Window::new).limit(shardCount).toList();
    this.changePositions =
        new long
            [Integer.highestOneBit(
                Math.clamp(results.getCapacityBytes() / CAPACITY_BYTES_PER_BUCKET, 1, 1 << 20))];
  }

  /** Returns the result of {@code request} at the cut {@code position}, or null. */
  @Nullable Page find(ShardRequest request, long position) {
    if (!results.accepts(request)) {
      return null;
    }
    int shard = request.shard();
    Window window = windows.get(shard);
    window.readCount = Math.min(window.readCount + 1, results.getReadsPerRefresh());
    if (position > window.end || !hasValidProof(window)) {
      refreshWindow(shard, window);
      return null;
    }
    ByteReader result = position < window.freshnessFloor ? null : results.find(request);
    if (result == null) {
      return null;
    }
    long resultPosition = result.readLong();
    if (resultPosition == position) {
      // The only hit that a key which changes all the time can have.
      result.skip(result.readByte() * Integer.BYTES);
      return new Page(result.readRaw(result.getRemaining()), null);
    }
    long lowerPosition = Math.min(position, resultPosition);
    if (lowerPosition < window.start || resultPosition > window.end) {
      return null;
    }
    for (int remaining = result.readByte(); remaining > 0; remaining--) {
      if (changePositions[getBucket(shard, result.readInt())] > lowerPosition) {
        return null;
      }
    }
    return new Page(result.readRaw(result.getRemaining()), null);
  }

  void add(ShardRequest request, long position, Reply.Rows rows) {
    int[] keyHashes = rows.keyHashes();
    if (keyHashes.length == 0
        || !results.accepts(request)
        || !hasValidProof(windows.get(request.shard()))) {
      return;
    }
    ByteWriter result = new ByteWriter(256).writeLong(position).writeByte(keyHashes.length);
    Arrays.stream(keyHashes).forEach(result::writeInt);
    results.put(request, result.writeRaw(rows.page().output()).toByteArray());
  }

  private boolean hasValidProof(Window window) {
    return window.end > 0 && client.getLoop().nanoTime() - window.expiryNanoTime < 0;
  }

  private void refreshWindow(int shard, Window window) {
    if (window.refreshing || window.readCount < results.getReadsPerRefresh()) {
      return;
    }
    window.refreshing = true;
    window.readCount = 0;
    long startNanoTime = client.getLoop().nanoTime();
    long knownPosition = window.end;
    CopyCall.Target target =
        new CopyCall.Target(client.chooseCut(1), MAX_PROOF_AGE_NANOS, startNanoTime);
    new CopyCall(
            client,
            shard,
            target,
            0,
            pin -> new Request.GetChanges(pin, knownPosition),
            (reply, _) -> {
              window.refreshing = false;
              if (reply instanceof Reply.Changes changes) {
                for (KeyChange change : changes.changes()) {
                  int bucket = getBucket(shard, change.keyHash());
                  changePositions[bucket] =
                      Math.max(changePositions[bucket], change.commitPosition());
                }
                window.start =
                    changes.start() == knownPosition
                        ? Math.min(window.start, knownPosition)
                        : changes.start();
                // Even if it is lower than before: the floor holds only where its own copy had no
                // doubt.
                window.end = changes.end();
                window.freshnessFloor = changes.freshnessFloor();
                window.expiryNanoTime = startNanoTime + PROOF_VALIDITY_NANOS;
              }
            })
        .start();
  }

  private int getBucket(int shard, int keyHash) {
    return (keyHash + shard) & (changePositions.length - 1);
  }
}
