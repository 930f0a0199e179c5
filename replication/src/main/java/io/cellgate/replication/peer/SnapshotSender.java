package io.cellgate.replication.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.ReplicationEnvironment;
import io.cellgate.replication.SnapshotStore;
import io.cellgate.replication.consensus.ConsensusHost;
import io.cellgate.replication.consensus.RateLimiter;
import io.cellgate.replication.health.BulkPacer;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Service;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Streams the state machine's image to one follower, at a limited rate. It sends an offer (term and
 * last entry), the chunks, and an empty chunk. A chunk travels in parts that fit the link's pace.
 * The receiver acknowledges each of them once it has accepted, written or installed it, and closes
 * the connection to refuse.
 */
public final class SnapshotSender implements ConsensusHost.SnapshotTransfer {
  static final int MAX_UNACKNOWLEDGED_CHUNKS = 8;

  /** A chunk holds whole rows, so their count alone does not bound the receiver's queue. */
  private static final int MAX_UNACKNOWLEDGED_BYTES = 2 << 20;

  private static final long THROTTLE_DELAY_NANOS = MILLISECONDS.toNanos(20);

  /** Releases the image if the receiver's disk hangs. */
  private static final long PROGRESS_TIMEOUT_NANOS = SECONDS.toNanos(120);

  private final EventLoop loop;
  private final SnapshotStore.Source source;
  private final EntryId last;
  private final RateLimiter limiter;
  private final BulkPacer pacer;
  private final LongAdder sentBytes;
  private final Connection connection;
  private Cancellable timer = Cancellable.NONE;

  /** The offer fills the window, so that no chunk is read for a receiver that refuses. */
  private int windowSize = 1;

  /** The size of each message that has no acknowledgement, beginning with the offer. */
  private final Deque<Integer> unacknowledgedSizes = new ArrayDeque<>(List.of(0));

  private boolean throttled = true;
  private boolean reading;
  private boolean sending;
  private boolean sentEnd;
  private boolean installed;
  private boolean finished;

  public SnapshotSender(
      ReplicationEnvironment environment,
      SnapshotStore.Source source,
      String receiverId,
      long term,
      long bytesPerSecond,
      BulkPacer pacer) {
    this.pacer = pacer;
    this.loop = environment.loop();
    this.source = source;
    this.last = source.getLastEntry();
    this.limiter = new RateLimiter(bytesPerSecond, loop.nanoTime());
    this.sentBytes = environment.counters().getCounter("replication_snapshot_sent_bytes_total");
    this.connection = environment.network().connect(receiverId, Service.SNAPSHOT, new Handler());
    connection.send(writer -> last.writeTo(writer.writeVarLong(term)));
    sendNextChunk();
  }

  private void sendNextChunk() {
    if (finished || reading || sending) {
      return;
    }
    timer.cancel();
    if (sentEnd || isWindowFull()) {
      timer = loop.schedule(PROGRESS_TIMEOUT_NANOS, this::cancel);
    } else if (!throttled || limiter.hasCapacity(loop.nanoTime())) {
      reading = true;
      source.readChunk(this::onChunk);
    } else {
      timer = loop.schedule(THROTTLE_DELAY_NANOS, this::sendNextChunk);
    }
  }

  private boolean isWindowFull() {
    return unacknowledgedSizes.size() >= windowSize
        || unacknowledgedSizes.stream().mapToLong(size -> size).sum() >= MAX_UNACKNOWLEDGED_BYTES;
  }

  private void onChunk(byte[] chunk) {
    reading = false;
    if (finished) {
      source.close();
    } else {
      sending = true;
      sendParts(chunk, 0);
    }
  }

  private void sendParts(byte[] chunk, int firstOffset) {
    int nextOffset = firstOffset;
    do {
      int offset = nextOffset;
      // All transfers to a node share one connection, which closes if too much is queued.
      long waitNanos =
          connection.isWritable() ? pacer.getWaitNanos(loop.nanoTime()) : THROTTLE_DELAY_NANOS;
      if (waitNanos > 0) {
        timer = loop.schedule(waitNanos, () -> sendParts(chunk, offset));
        return;
      }
      int length = Math.min(BulkPacer.MAX_MESSAGE_BYTES, chunk.length - offset);
      connection.send(writer -> writer.writeVarInt(chunk.length).writeRaw(chunk, offset, length));
      pacer.recordSend(length, loop.nanoTime());
      nextOffset += length;
    } while (nextOffset < chunk.length);
    sending = false;
    limiter.consume(throttled ? chunk.length : 0);
    sentBytes.add(chunk.length);
    unacknowledgedSizes.addLast(chunk.length);
    sentEnd = chunk.length == 0;
    sendNextChunk();
  }

  @Override
  public void setThrottled(boolean newThrottled) {
    throttled = newThrottled;
    source.setThrottled(newThrottled);
  }

  @Override
  public long getLastIndex() {
    return last.index();
  }

  @Override
  public boolean isInstalled() {
    return installed;
  }

  @Override
  public boolean isFinished() {
    return finished;
  }

  @Override
  public void cancel() {
    if (!finished) {
      finished = true;
      timer.cancel();
      connection.close();
      if (!reading) {
        source.close();
      }
    }
  }

  private final class Handler implements Connection.Handler {
    @Override
    public void onMessage(ByteReader acknowledgement) {
      windowSize = MAX_UNACKNOWLEDGED_CHUNKS;
      unacknowledgedSizes.pollFirst();
      if (sentEnd && unacknowledgedSizes.isEmpty()) {
        installed = true;
        cancel();
      }
      sendNextChunk();
    }

    @Override
    public void onClose() {
      cancel();
    }
  }
}
