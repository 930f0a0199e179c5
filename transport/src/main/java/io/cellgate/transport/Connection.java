package io.cellgate.transport;

import io.cellgate.core.codec.ByteReader;

/**
 * An authenticated, ordered stream of messages. The peer receives a prefix of what was sent. Both
 * ends close after about {@link #LIVENESS_TIMEOUT_NANOS} without hearing from the other process;
 * the transport sends its own keepalives.
 */
public interface Connection {
  long LIVENESS_TIMEOUT_NANOS = 2_000_000_000L;

  /**
   * Replaces {@link #LIVENESS_TIMEOUT_NANOS} at an end while {@link Handler#isIdle} holds there.
   */
  long IDLE_LIVENESS_TIMEOUT_NANOS = 12_000_000_000L;

  int MAX_MESSAGE_BYTES = 128 << 20;

  String getPeerId();

  /**
   * Encodes {@code message} now and queues it. Messages queued in one loop iteration share a system
   * call. On a closed connection it does nothing.
   */
  void send(Message message);

  /** Returns false while so much is queued that optional senders should wait; true once closed. */
  boolean isWritable();

  /** Returns whether the replies that a node has queued for all routers leave room for one more. */
  default boolean canQueue(long messageBytes) {
    return true;
  }

  /** Closes the connection. The handler's {@code onClose} follows later, not within this call. */
  void close();

  /** Receives the events of one connection. */
  interface Handler {
    /** Handles one message. The buffer behind {@code message} is valid only during the call. */
    void onMessage(ByteReader message);

    /** Runs exactly once, whichever end closed. No message follows. */
    void onClose();

    /** Returns whether nothing at this end waits for the peer, so that keepalives may be rare. */
    default boolean isIdle() {
      return false;
    }
  }
}
