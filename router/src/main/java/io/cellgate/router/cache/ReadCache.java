package io.cellgate.router.cache;

import io.cellgate.core.shard.ShardRequest;
import io.cellgate.router.cache.ChangeIndex.Window;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.transport.protocol.Reply;
import java.util.IdentityHashMap;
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

  private static final int MAX_PROGRAMS = 256;

  private final ClusterMonitor monitor;
  private final ResultStore results;
  private final ResultTable table;
  private final ChangeIndex changes;
  private final ChangePoller poller;

  /** A cached plan passes the same array each time, whose bytes then need no hashing. */
  private final IdentityHashMap<byte[], Long> programIds = new IdentityHashMap<>();

  public ReadCache(ClusterClient client, ResultStore results) {
    this.monitor = client.getMonitor();
    this.results = results;
    this.table = results.getTable();
    this.changes = results.getChanges();
    this.poller = new ChangePoller(client, changes);
  }

  /**
   * Returns the result of {@code request} at the cut {@code position}, or null. The caller checks
   * the hit's expiry again once another host has confirmed the clock.
   *
   * @param proofTime the {@link io.cellgate.core.position.PositionClock#getProofTime} of the read
   */
  public @Nullable Hit find(ShardRequest request, long position, long proofTime) {
    if (!results.accepts(request)) {
      return null;
    }
    int shard = request.shard();
    Window window = changes.getWindow(shard);
    changes.recordRead(shard);
    poller.ensurePolling();
    ResultTable.Result result =
        hasValidProof(shard, window, proofTime) && window.provesFreshness(position)
            ? table.findResult(getNamespace(request), request.arguments())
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
  public void add(
      ShardRequest request, long position, Reply.Rows rows, boolean isSharedCut, long proofTime) {
    int[] keyHashes = rows.readSet().keyHashes();
    Window window = changes.getWindow(request.shard());
    if (keyHashes.length == 0
        || !results.accepts(request)
        || !hasValidProof(request.shard(), window, proofTime)
        || (position > window.end() && !isSharedCut)) {
      return;
    }
    table.putResult(getNamespace(request), request.arguments(), position, rows);
  }

  private long getNamespace(ShardRequest request) {
    Long programId = programIds.get(request.program());
    if (programId == null) {
      if (programIds.size() >= MAX_PROGRAMS) {
        programIds.clear();
      }
      programId = results.getProgramId(request.program());
      programIds.put(request.program(), programId);
    }
    return programId * changes.getShardCount() + request.shard();
  }

  private boolean hasValidProof(int shard, Window window, long proofTime) {
    return window.end() > 0
        && window.recoveryEpoch() >= monitor.getRoute(shard).recoveryEpoch()
        && proofTime - window.expiryProofTime() < 0;
  }
}
