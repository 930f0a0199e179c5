package io.cellgate.router.cache;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.shard.ShardRequest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Results of point reads, shared by the event loops of a router. A result is a fact about one cut,
 * so none is ever invalidated here: {@link ReadCache} decides where else it holds.
 */
public final class ResultStore {
  private static final int MAX_PROGRAMS = 1024;
  private static final int MAX_REQUEST_BYTES = 1024;
  private static final int CAPACITY_BYTES_PER_BUCKET = 128;
  private static final int MAX_BUCKET_COUNT = 1 << 22;

  private final long capacityBytes;
  private final ChangeIndex changes;
  private final ResultTable table;

  /** Short names for programs, never reused. */
  private final Map<ByteKey, Long> programIds = new ConcurrentHashMap<>();

  private final AtomicLong lastProgramId = new AtomicLong();

  /** Creates a store of {@code capacityBytes}; 0 turns caching off. */
  public ResultStore(int shardCount, long capacityBytes) {
    this(shardCount, capacityBytes, 8);
  }

  /**
   * Creates a store.
   *
   * @param readsPerRefresh a node is asked for changes at most once in this many reads of its
   *     shards, which bounds what caching can cost at a low read rate
   */
  public ResultStore(int shardCount, long capacityBytes, int readsPerRefresh) {
    this.capacityBytes = capacityBytes;
    int bucketCount =
        Integer.highestOneBit(
            Math.clamp(capacityBytes / CAPACITY_BYTES_PER_BUCKET, 1, MAX_BUCKET_COUNT));
    this.changes = new ChangeIndex(shardCount, bucketCount, readsPerRefresh);
    this.table = new ResultTable(capacityBytes);
  }

  ChangeIndex getChanges() {
    return changes;
  }

  boolean accepts(ShardRequest request) {
    return capacityBytes > 0
        && request.program().length + request.arguments().length <= MAX_REQUEST_BYTES;
  }

  ResultTable getTable() {
    return table;
  }

  long getProgramId(byte[] encodedProgram) {
    ByteKey program = new ByteKey(encodedProgram);
    Long programId = programIds.get(program);
    if (programId == null) {
      if (programIds.size() >= MAX_PROGRAMS) {
        programIds.clear();
      }
      programId = programIds.computeIfAbsent(program, _ -> lastProgramId.incrementAndGet());
    }
    return programId;
  }
}
