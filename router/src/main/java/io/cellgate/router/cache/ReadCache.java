package io.cellgate.router.cache;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.router.cache.ChangeIndex.Window;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.transport.protocol.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Answers point reads from a {@link ResultStore}, for one event loop. A result that a replica
 * computed at cut R also holds at cut C if none of its keys changed between the two, so the cache
 * follows each busy shard's changes. A hit passes a replica's three checks, on this router's clock:
 * the changes are known through C, none of its keys is in doubt at C, and a replica recently proved
 * the freshness of C. See journal/read-cache.md.
 */
public final class ReadCache {
  /** A result that is fresh enough for a read that began before {@code expiryProofTime}. */
  public record Hit(Reply.Rows rows, long expiryProofTime) {}

  private final ClusterClient client;
  private final ResultStore results;
  private final ChangeIndex changes;
  private final ChangePoller poller;
  private final KeyEncoder keys;
  private final ByteWriter scratch = new ByteWriter();

  public ReadCache(ClusterClient client, ResultStore results) {
    this.client = client;
    this.results = results;
    this.keys = new KeyEncoder(results);
    this.changes = results.getChanges();
    this.poller = new ChangePoller(client, changes);
  }

  /** Returns the result of {@code request} at the cut {@code position}, or null. */
  public @Nullable Hit find(ShardRequest request, long position) {
    if (!results.accepts(request)) {
      return null;
    }
    int shard = request.shard();
    Window window = changes.getWindow(shard);
    changes.recordRead(shard);
    poller.ensurePolling();
    ResultStore.Result result =
        hasValidProof(shard, window) && window.provesFreshness(position)
            ? results.find(keys.encodeKey(request))
            : null;
    if (result == null || result.rows().readSet().recoveryEpoch() != window.recoveryEpoch()) {
      return null;
    }
    long resultPosition = result.position();
    int[] keyHashes = result.rows().readSet().keyHashes();
    // An equal position is the only hit that a key which changes all the time can have.
    if (resultPosition == position
        ? isInDoubtAtFloor(window, keyHashes)
        : !isUnchanged(shard, window, keyHashes, position, resultPosition)) {
      return null;
    }
    return new Hit(result.rows(), window.expiryProofTime());
  }

  private static boolean isInDoubtAtFloor(Window window, int[] keyHashes) {
    for (int keyHash : keyHashes) {
      if (window.isInDoubt(keyHash, window.freshnessFloor())) {
        return true;
      }
    }
    return false;
  }

  private boolean isUnchanged(
      int shard, Window window, int[] keyHashes, long position, long resultPosition) {
    if (Math.min(position, resultPosition) < window.start()
        || Math.max(position, resultPosition) > window.end()) {
      return false;
    }
    for (int keyHash : keyHashes) {
      if (changes.mayHaveChanged(shard, window, keyHash, position, resultPosition)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Stores a replica's result at the cut {@code position}.
   *
   * @param isSharedCut whether other reads of these keys will use that cut. If not, a result that
   *     is ahead of the window would only replace one that they can use
   */
  public void add(ShardRequest request, long position, Reply.Rows rows, boolean isSharedCut) {
    int[] keyHashes = rows.readSet().keyHashes();
    Window window = changes.getWindow(request.shard());
    if (keyHashes.length == 0
        || !results.accepts(request)
        || !hasValidProof(request.shard(), window)
        || (position > window.end() && !isSharedCut)) {
      return;
    }
    results.put(keys.encodeKey(request), position, rows, scratch);
  }

  private boolean hasValidProof(int shard, Window window) {
    return window.end() > 0
        && window.recoveryEpoch() >= client.getMonitor().getRoute(shard).recoveryEpoch()
        && client.getMonitor().getClock().getProofTime() - window.expiryProofTime() < 0;
  }
}
