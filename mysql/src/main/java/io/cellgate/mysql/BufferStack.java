package io.cellgate.mysql;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The small I/O buffers of one event loop's clients. It reuses the most recent one, which is still
 * in the processor's cache; Netty's allocator cycles through all of its memory.
 */
final class BufferStack {
  static final int BUFFER_BYTES = 512;

  /** For the response to a read of a wide row, or of a few rows. */
  private static final int LARGE_BUFFER_BYTES = 4 << 10;

  private static final int MAX_BUFFER_COUNT = 64;
  private static final int MAX_READ_BYTES = 64 << 10;
  private static final int READ_GROWTH_FACTOR = 8;
  private static final int MAX_READS_PER_EVENT = 16;

  private final Deque<ByteBuf> buffers = new ArrayDeque<>();
  private final Deque<ByteBuf> largeBuffers = new ArrayDeque<>();

  /** Returns an empty buffer of {@link #BUFFER_BYTES}, which can grow. */
  ByteBuf takeBuffer(ByteBufAllocator allocator) {
    return buffers.isEmpty() ? allocator.ioBuffer(BUFFER_BYTES) : buffers.pop();
  }

  /**
   * Returns a buffer with the content of {@code buffer}, which it may release. If {@code byteCount}
   * more bytes need a large buffer and fit it, the result is one.
   */
  ByteBuf prepareForWrite(ByteBuf buffer, int byteCount) {
    if (byteCount <= buffer.writableBytes()
        || byteCount > LARGE_BUFFER_BYTES - buffer.writerIndex()
        || buffer.capacity() >= LARGE_BUFFER_BYTES) {
      return buffer;
    }
    ByteBuf large =
        largeBuffers.isEmpty() ? buffer.alloc().ioBuffer(LARGE_BUFFER_BYTES) : largeBuffers.pop();
    large.writeBytes(buffer, 0, buffer.writerIndex());
    releaseBuffer(buffer);
    return large;
  }

  /** Replaces {@link ByteBuf#release} for any buffer. */
  void releaseBuffer(ByteBuf buffer) {
    int capacity = buffer.capacity();
    Deque<ByteBuf> stack = capacity == BUFFER_BYTES ? buffers : largeBuffers;
    if ((capacity == BUFFER_BYTES || capacity == LARGE_BUFFER_BYTES)
        && buffer.maxCapacity() == Integer.MAX_VALUE
        && buffer.isDirect()
        && buffer.refCnt() == 1
        && stack.size() < MAX_BUFFER_COUNT) {
      stack.push(buffer.clear());
    } else {
      buffer.release();
    }
  }

  /**
   * Returns an allocator that uses the stack of the channel's present loop, if any, for small
   * reads.
   */
  static RecvByteBufAllocator createReceiveAllocator(Supplier<@Nullable BufferStack> findStack) {
    return new DefaultMaxMessagesRecvByteBufAllocator() {
      @Override
      public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
          private int nextBytes = BUFFER_BYTES;

          @Override
          public int guess() {
            return nextBytes;
          }

          @Override
          public ByteBuf allocate(ByteBufAllocator allocator) {
            BufferStack stack = nextBytes == BUFFER_BYTES ? findStack.get() : null;
            return stack == null ? super.allocate(allocator) : stack.takeBuffer(allocator);
          }

          @Override
          public void lastBytesRead(int byteCount) {
            super.lastBytesRead(byteCount);
            if (byteCount > 0) {
              int factor = byteCount == attemptedBytesRead() ? READ_GROWTH_FACTOR : 2;
              nextBytes = Math.clamp((long) factor * byteCount, BUFFER_BYTES, MAX_READ_BYTES);
            }
          }
        };
      }
    }.maxMessagesPerRead(MAX_READS_PER_EVENT);
  }
}
