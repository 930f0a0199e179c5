package io.cellgate.binlog;

import io.cellgate.binlog.event.BinlogEncoder;
import io.cellgate.binlog.event.BinlogEndedException;
import io.cellgate.binlog.event.BinlogFile;
import io.cellgate.binlog.event.EventWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.mysql.BinlogRequest;
import io.cellgate.router.binlog.BinlogConsumer;
import io.cellgate.router.binlog.ConsumerStatus;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.GtidSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the events of one dump command. It encodes from the checkpoint before the requested start,
 * and skips what precedes that. A slow consumer only blocks this thread.
 */
final class BinlogDump implements BinlogEncoder.Listener {
  /** Each poll asks every shard, and adds half of this to the delay. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /** How far the events have been passed to the consumer. */
  private record Progress(String fileName, long offset, long position) {}

  private final BinlogContext context;
  private final BinlogHead head;
  private final Supplier<@Nullable BinlogHead> recentHead;
  private final BinlogRequest request;
  private final BinlogConsumer consumer;
  private final UUID source;
  private final GtidSet executedGtids = new GtidSet();
  private final EventWriter writer;
  private final ByteBuf chunk = Unpooled.buffer();

  private BinlogFile file;
  private long startNumber;
  private long startOffset = EventWriter.FIRST_OFFSET;
  private boolean hasStarted;

  /** The end of the last event that was sent or skipped. */
  private long offset;

  private boolean hasSkippedEvents;
  private long lastSendNanoTime = System.nanoTime();
  private @Nullable BinlogReader reader;
  private volatile @Nullable Progress progress;

  BinlogDump(
      BinlogContext context,
      BinlogHead head,
      Supplier<@Nullable BinlogHead> recentHead,
      BinlogRequest request,
      BinlogConsumer consumer) {
    this.context = context;
    this.head = head;
    this.recentHead = recentHead;
    this.request = request;
    this.consumer = consumer;
    file = head.getLastFile();
    source = file.source();
    writer = new EventWriter(source);
    if (request.executedGtids() != null) {
      request
          .executedGtids()
          .forEach(gtids -> executedGtids.addInterval(gtids.source(), gtids.first(), gtids.last()));
    }
  }

  /** Returns only at the end of a non-blocking request. */
  void sendEvents() throws InterruptedException {
    long presentPosition = context.findStrongPosition();
    startNumber = findStartNumber();
    // The checkpoints can be behind the consumer.
    Checkpoint checkpoint =
        context.getStore().readCheckpoint(Math.min(startNumber, head.getLastFile().number()));
    file = checkpoint.header().file();
    try (BinlogReader opened = new BinlogReader(context, head.epoch(), checkpoint, this)) {
      reader = opened;
      BinlogEncoder encoder = opened.getEncoder();
      do {
        try {
          opened.readBatch(Long.MAX_VALUE, POLL_INTERVAL);
        } catch (BinlogEndedException end) {
          sendChunk();
          throw end;
        }
        if (!hasStarted && file.number() == startNumber && offset == startOffset) {
          writeStart();
        }
        if (encoder.getPosition() >= presentPosition) {
          requireReachedStart(encoder);
        }
        long heartbeatNanos = consumer.heartbeatInterval().toNanos();
        if (hasStarted
            && (hasSkippedEvents
                || (heartbeatNanos > 0
                    && !chunk.isReadable()
                    && System.nanoTime() - lastSendNanoTime >= heartbeatNanos))) {
          writeHeartbeat();
        }
        sendChunk();
      } while (request.isBlocking() || encoder.getPosition() < presentPosition);
    }
  }

  private long findStartNumber() throws InterruptedException {
    String name = request.fileName();
    if (name.isEmpty() && request.executedGtids() != null) {
      long missingGtid = executedGtids.findMissingNumber(source, 1);
      long number =
          context.getStore().findLastFile(head, start -> start.firstGtid() <= missingGtid);
      if (number < 0) {
        BinlogFile first = context.getStore().readHeader(head.firstNumber()).file();
        throw createError(
            "The consumer lacks %s, which the binlog has purged; load it from a new snapshot",
            GtidSet.parse(first.formatGtidsBefore(first.firstGtid())).removeAll(executedGtids));
      }
      return number;
    }
    startOffset = request.offset();
    if (name.isEmpty()) {
      return head.firstNumber();
    }
    String digits =
        name.startsWith(file.getNamePrefix()) ? name.substring(name.indexOf('.') + 1) : "";
    if (!digits.matches("\\d{1,18}") || Long.parseLong(digits) < head.firstNumber()) {
      throw createError(
          "Could not find first log file name in binary log index file: '%.100s' is purged or unknown",
          name);
    }
    return Long.parseLong(digits);
  }

  /** A consumer that claims more than the cluster has committed belongs to another history. */
  private void requireReachedStart(BinlogEncoder encoder) {
    if (!hasStarted) {
      throw createError(
          "The binlog ends before offset %d of '%s'", startOffset, request.fileName());
    }
    if (executedGtids.findHighestNumber(source) >= encoder.getNextGtid()) {
      throw createError(
          "The consumer has GTIDs beyond those of the binlog, which are %s",
          file.formatGtidsBefore(encoder.getNextGtid()));
    }
  }

  @Override
  public BinlogFile startFile(BinlogFile next) throws InterruptedException {
    BinlogHead recent = recentHead.get();
    BinlogFile last =
        recent != null && recent.getLastFile().source().equals(source)
            ? recent.getLastFile()
            : head.getLastFile();
    BinlogFile stored =
        next.number() >= last.number() ? last : context.getStore().readHeader(next.number()).file();
    file = next.withClockOffset(stored.clockOffsetNanos());
    if (hasStarted) {
      appendEvents(
          writer
              .reset(0, 0)
              .writeStart(file.getName(), EventWriter.FIRST_OFFSET, true)
              .getEvents());
    }
    return file;
  }

  @Override
  public void addEvents(ByteBuf events, long eventsOffset, long gtid) throws InterruptedException {
    long endOffset = eventsOffset + events.readableBytes();
    offset = eventsOffset;
    if (!hasStarted && file.number() == startNumber && startOffset < endOffset) {
      while (offset < startOffset) {
        int size = EventWriter.getEventSize(events, events.readerIndex());
        events.skipBytes(size);
        offset += size;
      }
      if (offset != startOffset) {
        throw createError("No event starts at offset %d of '%s'", startOffset, file.getName());
      }
      writeStart();
    }
    if (hasStarted
        && gtid != BinlogEncoder.NO_GTID
        && executedGtids.findMissingNumber(source, gtid) != gtid) {
      hasSkippedEvents = true;
    } else if (hasStarted) {
      if (hasSkippedEvents) {
        writeHeartbeat();
      }
      appendEvents(events);
    }
    offset = endOffset;
    if (chunk.readableBytes() >= MAX_CHUNK_BYTES) {
      sendChunk();
    }
  }

  private void writeStart() {
    hasStarted = true;
    appendEvents(
        writer
            .reset(0, 0)
            .writeStart(file.getName(), offset, consumer.expectsChecksum())
            .getEvents());
  }

  /** It also moves the consumer's offset past skipped events. */
  private void writeHeartbeat() {
    hasSkippedEvents = false;
    appendEvents(writer.reset(0, 0).writeHeartbeat(file.getName(), offset).getEvents());
  }

  private void appendEvents(ByteBuf events) {
    while (events.isReadable()) {
      BinlogRequest.writeEventPacket(
          chunk, events, EventWriter.getEventSize(events, events.readerIndex()));
    }
  }

  /** Also an empty chunk makes the router check the consumer's rights. */
  private void sendChunk() throws InterruptedException {
    if (chunk.isReadable()) {
      lastSendNanoTime = System.nanoTime();
    }
    // One large transaction is sent in parts, each of which ends between two packets.
    do {
      consumer.output().sendPackets(BinlogRequest.readPackets(chunk, 2 * MAX_CHUNK_BYTES));
    } while (chunk.isReadable());
    chunk.clear().capacity(Math.min(chunk.capacity(), 2 * MAX_CHUNK_BYTES));
    if (reader != null) {
      progress = new Progress(file.getName(), offset, reader.getEncoder().getPosition());
    }
  }

  /** Returns null until the first batch. Any thread may call it. */
  @Nullable ConsumerStatus findStatus() {
    Progress sent = progress;
    return sent == null
        ? null
        : new ConsumerStatus(
            consumer.connectionId(),
            consumer.user(),
            consumer.address(),
            request.serverId(),
            sent.fileName,
            sent.offset,
            Math.max(0, context.getNodes().getPosition() - sent.position));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private static DatabaseException createError(String format, Object... arguments) {
    return SqlError.BINLOG_UNREADABLE.toException(format.formatted(arguments));
  }
}
