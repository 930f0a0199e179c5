package io.cellgate.router.cache;

import io.cellgate.core.codec.ByteCache;
import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.transport.protocol.Reply;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Results of point reads, shared by the event loops of a router. A result is a fact about one cut,
 * so none is ever invalidated here: {@link ReadCache} decides where else it holds.
 */
public final class ResultStore {
  private static final int STRIPE_COUNT = 16;
  private static final int MAX_PROGRAMS = 1024;
  private static final int MAX_REQUEST_BYTES = 1024;
  private static final int CAPACITY_BYTES_PER_BUCKET = 128;
  private static final int MAX_BUCKET_COUNT = 1 << 22;

  /** The {@code rows} of a request at the cut {@code position}. */
  record Result(long position, Reply.Rows rows) {}

  private final long capacityBytes;
  private final ChangeIndex changes;
  private final List<ByteCache> stripes;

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
    this.stripes =
        Stream.generate(() -> new ByteCache(capacityBytes / STRIPE_COUNT))
            .limit(STRIPE_COUNT)
            .toList();
  }

  ChangeIndex getChanges() {
    return changes;
  }

  boolean accepts(ShardRequest request) {
    return capacityBytes > 0
        && request.program().length + request.arguments().length <= MAX_REQUEST_BYTES;
  }

  @Nullable Result find(byte[] key) {
    ByteCache stripe = getStripe(key);
    synchronized (stripe) {
      ByteReader reader = stripe.find(key);
      if (reader == null) {
        return null;
      }
      long recoveryEpoch = reader.readVarLong();
      long position = reader.readLong();
      int[] keyHashes = new int[reader.readByte()];
      for (int index = 0; index < keyHashes.length; index++) {
        keyHashes[index] = reader.readInt();
      }
      Page page = new Page(reader.readRaw(reader.getRemaining()), null);
      return new Result(
          position, new Reply.Rows(page, new Reply.ReadSet(keyHashes, recoveryEpoch)));
    }
  }

  /** Overwrites {@code scratch}. */
  void put(byte[] key, long position, Reply.Rows rows, ByteWriter scratch) {
    int[] keyHashes = rows.readSet().keyHashes();
    scratch.truncate(0);
    scratch
        .writeVarLong(rows.readSet().recoveryEpoch())
        .writeLong(position)
        .writeByte(keyHashes.length);
    for (int keyHash : keyHashes) {
      scratch.writeInt(keyHash);
    }
    byte[] output = rows.page().output();
    byte[] value = Arrays.copyOf(scratch.getBuffer(), scratch.getSize() + output.length);
    System.arraycopy(output, 0, value, scratch.getSize(), output.length);
    ByteCache stripe = getStripe(key);
    synchronized (stripe) {
      stripe.put(key, value);
    }
  }

  private ByteCache getStripe(byte[] key) {
    // The high bits, since a stripe indexes by the low ones.
    return stripes.get((ByteKey.computeHash(key) >>> 24) % STRIPE_COUNT);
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
