package io.cellgate.transport.netty;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.transport.Message;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames: a big-endian 32-bit payload length, then the payload. The
 * negative lengths below have no payload. Whole frames are read in place; only a frame that spans
 * reads is copied.
 */
final class FrameDecoder {
  static final int HEADER_BYTES = Integer.BYTES;
  static final int KEEPALIVE = -1;
  static final int IDLE_KEEPALIVE = -2;

  /** Ends a batch whose sender is paced for its clients; see {@link LoopPacer}. */
  static final int PACED_BATCH = -3;

  /** The read that completes a frame can bring this much more. */
  private static final int MAX_READ_BYTES = 64 << 10;

  /** The consumer of frames. */
  interface Receiver {
    /** Returns the largest legal payload of the next frame. */
    int getMaxFrameBytes();

    /** Returns whether an incomplete frame may be allocated whole. Repeated after each read. */
    default boolean tryReserveFrame(int frameBytes) {
      return true;
    }

    /** Runs after the read that completes a frame of earlier reads. */
    default void releaseFrame() {}

    void onFrame(ByteReader payload);

    void onKeepalive(boolean isPeerIdle);

    void onPacedBatch();

    void onInvalidLength(int length);
  }

  private final Receiver receiver;
  private @Nullable ByteWriter partialFrame;

  FrameDecoder(Receiver receiver) {
    this.receiver = receiver;
  }

  void decode(byte[] bytes, int length) {
    ByteWriter pending = partialFrame;
    ByteReader input =
        pending == null
            ? new ByteReader(bytes, 0, length)
            : new ByteReader(pending.writeRaw(bytes, 0, length).getBuffer(), 0, pending.getSize());
    int endOffset = input.getRemaining();
    int frameOffset = 0;
    int missingBytes = 0;
    while (input.getRemaining() >= HEADER_BYTES) {
      int payloadLength = input.readInt();
      if (payloadLength == KEEPALIVE || payloadLength == IDLE_KEEPALIVE) {
        receiver.onKeepalive(payloadLength == IDLE_KEEPALIVE);
      } else if (payloadLength == PACED_BATCH) {
        receiver.onPacedBatch();
      } else {
        if (payloadLength < 0 || payloadLength > receiver.getMaxFrameBytes()) {
          receiver.onInvalidLength(payloadLength);
          return;
        }
        if (payloadLength > input.getRemaining()) {
          missingBytes = payloadLength - input.getRemaining();
          break;
        }
        receiver.onFrame(
            new ByteReader(input.getBuffer(), input.skip(payloadLength), payloadLength));
      }
      frameOffset = input.getOffset();
    }
    int remainingBytes = endOffset - frameOffset;
    if (pending != null && frameOffset > 0) {
      receiver.releaseFrame();
    }
    int spareBytes =
        missingBytes > 0 && receiver.tryReserveFrame(remainingBytes + missingBytes)
            ? missingBytes + Math.min(missingBytes, MAX_READ_BYTES)
            : 0;
    if (remainingBytes == 0) {
      partialFrame = null;
    } else if (pending == null || frameOffset > 0) {
      partialFrame =
          new ByteWriter(remainingBytes + spareBytes)
              .writeRaw(input.getBuffer(), frameOffset, remainingBytes);
    } else {
      pending.ensureCapacity(spareBytes);
    }
  }

  /** Appends {@code message} to {@code output} as one frame, and returns its payload length. */
  static int writeFrame(Message message, ByteWriter output) {
    int headerOffset = output.getSize();
    message.writeTo(output.writeInt(0));
    int payloadLength = output.getSize() - headerOffset - HEADER_BYTES;
    ByteBuffer.wrap(output.getBuffer()).putInt(headerOffset, payloadLength);
    return payloadLength;
  }
}
