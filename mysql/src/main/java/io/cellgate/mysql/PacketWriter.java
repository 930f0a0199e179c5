package io.cellgate.mysql;

import static io.cellgate.mysql.PacketDecoder.HEADER_LENGTH;
import static io.cellgate.mysql.PacketDecoder.MAX_PACKET_LENGTH;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Frames payloads into one buffer, so that a short response is one write system call. */
final class PacketWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(PacketWriter.class);
  private static final int FLUSH_THRESHOLD_BYTES = 32 * 1024;

  /** Shorter buffers are charged only if the kernel does not take them at once. */
  private static final int SMALL_BUFFER_BYTES = 16 * 1024;

  private final Channel channel;
  private final ByteBufAllocator allocator;
  private final ConnectionBudget outputBudget;
  private final ConnectionBudget bufferBudget;
  private final PacketSequence sequence;
  private BufferStack buffers;

  /** Null if output must pass the channel's pipeline. */
  private @Nullable Socket socket;

  /** Whether the channel has been given output since its queue was last seen to be empty. */
  private boolean mayHaveQueuedOutput;

  /** Null between responses, so that an idle connection holds no buffer. */
  private @Nullable ByteBuf buffer;

  /** The index in {@link #buffer} after the last complete packet. */
  private int completeLength;

  /** What {@link #outputBudget} holds for {@link #buffer}. */
  private int reservedBytes;

  /** Whether {@link #reserveResult} has covered the current packets, so that none is refused. */
  private boolean isResultReserved;

  private long reservedResultBytes;

  PacketWriter(
      Channel channel,
      BufferStack buffers,
      PacketSequence sequence,
      ConnectionBudget outputBudget,
      ConnectionBudget bufferBudget) {
    this.bufferBudget = bufferBudget;
    this.outputBudget = outputBudget;
    this.channel = channel;
    this.allocator = channel.alloc();
    this.socket =
        channel instanceof UnixChannel unix && unix.fd() instanceof Socket opened ? opened : null;
    this.mayHaveQueuedOutput = socket == null;
    this.buffers = buffers;
    this.sequence = sequence;
  }

  /**
   * Returns the buffer to which the caller appends a payload before {@link #endPacket}. A payload
   * that was begun and not ended is discarded.
   */
  ByteBuf beginPacket() {
    return getBuffer().writeIntLE(0);
  }

  /**
   * Like {@link #beginPacket}, for a payload of up to {@code maxLength} bytes that can be refused.
   * Its memory counts against the output budget until the kernel has taken it.
   */
  ByteBuf beginBudgetedPacket(int maxLength) {
    int requiredBytes = completeLength + HEADER_LENGTH + maxLength;
    if (requiredBytes > Math.max(SMALL_BUFFER_BYTES, reservedBytes)) {
      int capacity = Math.max(requiredBytes, 2 * FLUSH_THRESHOLD_BYTES);
      if (!isResultReserved) {
        outputBudget.reserve(capacity - reservedBytes);
        reservedBytes = capacity;
      }
      getBuffer().capacity(capacity);
    } else {
      buffer = buffers.prepareForWrite(getBuffer(), HEADER_LENGTH + maxLength);
    }
    return beginPacket();
  }

  /**
   * Reserves, until {@link #releaseResult}, the most that the rows of one result hold at once if
   * they are written only while the channel is writable. Throws if the output budget refuses that.
   */
  void reserveResult(long totalPacketBytes, int maxPacketBytes) {
    if (totalPacketBytes > SMALL_BUFFER_BYTES) {
      // A flushed buffer is at least half full.
      long queuedBytes =
          2 * Math.min(totalPacketBytes, channel.config().getWriteBufferHighWaterMark());
      long byteCount = queuedBytes + 2 * FLUSH_THRESHOLD_BYTES + maxPacketBytes;
      outputBudget.reserve(byteCount);
      reservedResultBytes = byteCount;
    }
    isResultReserved = true;
  }

  /** Idempotent. */
  void releaseResult() {
    isResultReserved = false;
    if (reservedResultBytes > 0) {
      flush();
      releaseAfterWrite(outputBudget, reservedResultBytes);
      reservedResultBytes = 0;
    }
  }

  void endPacket() {
    ByteBuf output = requireNonNull(buffer);
    int payloadLength = output.writerIndex() - completeLength - HEADER_LENGTH;
    if (payloadLength < MAX_PACKET_LENGTH) {
      output.setIntLE(completeLength, createHeader(payloadLength));
      completeLength = output.writerIndex();
      if (completeLength >= FLUSH_THRESHOLD_BYTES) {
        flush();
      }
    } else {
      sendSplitPayload(output, payloadLength);
    }
  }

  /**
   * Appends complete packets, and corrects their sequence ids. {@code count} is their number if
   * those ids are consecutive, else 0.
   */
  void writePackets(byte[] packets, int count) {
    buffer = buffers.prepareForWrite(getBuffer(), packets.length);
    ByteBuf output = buffer.writeBytes(packets);
    if (count > 0 && sequence.tryTakeIds(packets[HEADER_LENGTH - 1] & 0xFF, count)) {
      completeLength += packets.length;
    }
    while (completeLength < output.writerIndex()) {
      output.setByte(completeLength + HEADER_LENGTH - 1, sequence.takeId());
      completeLength += HEADER_LENGTH + output.getUnsignedMediumLE(completeLength);
    }
  }

  void setBuffers(BufferStack newBuffers) {
    buffers = newBuffers;
  }

  boolean hasUnsentPackets() {
    return buffer != null;
  }

  /** Returns false if the channel's queue is known to be empty, and it is therefore writable. */
  boolean mayHaveQueuedOutput() {
    return mayHaveQueuedOutput;
  }

  /** Sends all later output through the channel's pipeline, which is about to encrypt it. */
  void usePipeline() {
    socket = null;
    mayHaveQueuedOutput = true;
  }

  void flush() {
    if (buffer == null) {
      return;
    }
    ByteBuf output = takeBuffer(buffer.writerIndex(completeLength));
    if (trySendDirectly(output)) {
      buffers.releaseBuffer(output);
    } else {
      int capacity = output.capacity();
      sendBuffer(output.retain());
      buffers.releaseBuffer(output);
      if (reservedBytes == 0 && reservedResultBytes == 0 && hasQueuedOutput()) {
        reserveQueuedBuffer(capacity);
      }
    }
    releaseAfterWrite();
  }

  /**
   * Writes to the socket without the channel's queue, whose objects would all be out of the
   * processor's cache. Returns false if {@code output} has bytes left for the channel.
   */
  private boolean trySendDirectly(ByteBuf output) {
    if (socket == null || !output.hasMemoryAddress()) {
      return false;
    }
    mayHaveQueuedOutput = mayHaveQueuedOutput && hasQueuedOutput();
    // A closed socket's descriptor can belong to another connection.
    if (mayHaveQueuedOutput || !socket.isOpen()) {
      return false;
    }
    try {
      output.skipBytes(socket.sendAddress(output.memoryAddress(), 0, output.writerIndex()));
    } catch (IOException _) {
      // The channel's write fails too, and closes it.
      return false;
    }
    return !output.isReadable();
  }

  private ByteBuf getBuffer() {
    if (buffer == null) {
      buffer = buffers.takeBuffer(allocator);
    }
    return buffer.writerIndex(completeLength);
  }

  private ByteBuf takeBuffer(ByteBuf output) {
    buffer = null;
    completeLength = 0;
    return output;
  }

  private void sendSplitPayload(ByteBuf output, int payloadLength) {
    int previousLength = completeLength;
    sendBuffer(takeBuffer(output).readRetainedSlice(previousLength));
    output.skipBytes(HEADER_LENGTH);
    for (int remaining = payloadLength; remaining >= 0; remaining -= MAX_PACKET_LENGTH) {
      int length = Math.min(remaining, MAX_PACKET_LENGTH);
      sendBuffer(allocator.ioBuffer(HEADER_LENGTH).writeIntLE(createHeader(length)));
      sendBuffer(output.readRetainedSlice(length));
    }
    output.release();
    releaseAfterWrite();
  }

  boolean hasQueuedOutput() {
    return channel.isActive()
        && channel.bytesBeforeUnwritable() < channel.config().getWriteBufferHighWaterMark();
  }

  /** A response cannot be taken back, so a refusal closes the connection. */
  private void reserveQueuedBuffer(int byteCount) {
    if (bufferBudget.tryReserve(byteCount)) {
      releaseAfterWrite(bufferBudget, byteCount);
    } else {
      LOGGER.info("Closing {}: the memory for connection buffers is in use", channel);
      var _ = channel.close();
    }
  }

  private void releaseAfterWrite() {
    int byteCount = reservedBytes;
    if (byteCount > 0) {
      reservedBytes = 0;
      releaseAfterWrite(outputBudget, byteCount);
    }
  }

  /** Writes complete in order, and fail when the channel closes. */
  private void releaseAfterWrite(ConnectionBudget budget, long byteCount) {
    var _ =
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> budget.release(byteCount));
  }

  private int createHeader(int length) {
    return length | sequence.takeId() << 24;
  }

  // A failed write reaches the connection's exception handler through the void promise.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendBuffer(ByteBuf output) {
    mayHaveQueuedOutput = true;
    if (channel.isActive()) {
      channel.writeAndFlush(output, channel.voidPromise());
    } else {
      output.release();
    }
  }
}
