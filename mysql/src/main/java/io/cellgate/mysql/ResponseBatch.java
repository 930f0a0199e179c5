package io.cellgate.mysql;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Sends the responses of one event loop's pass together. Back-to-back writes find the kernel's code
 * in the processor's caches, and the client's threads already awake. See journal/loop-pacing.md.
 */
public final class ResponseBatch {
  /** Bounds how long a response waits in the long pass of an overloaded loop. */
  private static final int MAX_RESPONSE_COUNT = 32;

  final BufferStack buffers = new BufferStack();
  private final Executor loop;
  private final Queue<PacketWriter> writers = new ArrayDeque<>();
  private final Runnable flushTask = this::flushWriters;

  /** Creates the batch for all connections of {@code loop}, which runs tasks after its I/O. */
  public ResponseBatch(Executor loop) {
    this.loop = loop;
  }

  void add(PacketWriter writer) {
    writers.add(writer);
    if (writers.size() == 1) {
      loop.execute(flushTask);
    } else if (writers.size() >= MAX_RESPONSE_COUNT) {
      flushWriters();
    }
  }

  private void flushWriters() {
    while (!writers.isEmpty()) {
      writers.remove().flush();
    }
  }
}
