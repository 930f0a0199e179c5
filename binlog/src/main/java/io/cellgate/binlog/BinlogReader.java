package io.cellgate.binlog;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.backup.stream.ChangeStream;
import io.cellgate.backup.stream.ShardChange;
import io.cellgate.backup.stream.StreamCursor;
import io.cellgate.binlog.event.BinlogEncoder;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.export.cut.NodeClient;
import java.time.Duration;
import java.util.List;

/** Follows the shards' logs from a checkpoint, and encodes them. Belongs to one thread. */
final class BinlogReader implements AutoCloseable {
  /** Entries that only unreachable replicas may still have count as lost after this time. */
  static final Duration LOSS_TIMEOUT = Duration.ofMinutes(2);

  private static final long MAX_BUFFERED_BYTES = 16 << 20;

  /** A stream that is further behind than this reads on without a pause. */
  private static final long CATCH_UP_LAG_NANOS = SECONDS.toNanos(1);

  /** From the bytes of a log page to its decoded writes, row images and events. */
  private static final int HEAP_BYTES_PER_LOG_BYTE = 4;

  private final NodeClient nodes;
  private final ChangeStream stream;
  private final BinlogEncoder encoder;
  private final BudgetReservation memory;

  /** At or before every position that the encoder passes in the present batch. */
  private StreamCursor cursor;

  private long batchStartNanoTime;
  private boolean isBehind = true;

  BinlogReader(
      BinlogContext context, long epoch, Checkpoint checkpoint, BinlogEncoder.Listener listener) {
    nodes = context.getNodes();
    memory = context.createReservation();
    cursor = checkpoint.cursor();
    stream =
        new ChangeStream(
            nodes,
            cursor,
            LOSS_TIMEOUT,
            new ChangeStream.Options(context.getSite(), MAX_BUFFERED_BYTES, this::reserveMemory));
    Checkpoint.Header header = checkpoint.header();
    encoder =
        new BinlogEncoder(epoch, header.file(), header.position(), checkpoint.tables(), listener);
  }

  BinlogEncoder getEncoder() {
    return encoder;
  }

  StreamCursor getCursor() {
    return cursor;
  }

  /**
   * Encodes the next changes, but none above {@code maxPosition}, after which no call may follow.
   * Unless it is behind, it starts {@code pollInterval} after the previous batch did.
   */
  void readBatch(long maxPosition, Duration pollInterval) throws InterruptedException {
    if (!isBehind) {
      NANOSECONDS.sleep(batchStartNanoTime + pollInterval.toNanos() - System.nanoTime());
    }
    batchStartNanoTime = System.nanoTime();
    List<ShardChange> changes = stream.readBatch();
    StreamCursor next = stream.getCursor();
    encoder.addChanges(changes, Math.min(next.position(), maxPosition));
    isBehind =
        next.position() > cursor.position()
            && nodes.getPosition() - next.position() > CATCH_UP_LAG_NANOS;
    cursor = next;
    releaseMemory(stream.getBufferedBytes());
  }

  private synchronized void reserveMemory(long pageBytes) {
    memory.reserve(HEAP_BYTES_PER_LOG_BYTE * pageBytes, ClusterError.OVERLOADED);
  }

  private synchronized void releaseMemory(long keptBytes) {
    memory.release(Math.max(0, memory.getBytes() - keptBytes));
  }

  @Override
  public void close() {
    releaseMemory(0);
  }
}
