package io.cellgate.replication;

import io.cellgate.replication.consensus.RaftMessage;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The messages that wait under load for a replica's next poll, when they first have an effect.
 * Handling both together reads the replica's state into the processor's caches once. To consensus,
 * the wait is a delay of the network.
 */
final class HeldMessages {
  static final int MAX_HELD_BYTES = 32 << 10;

  /** An estimate of a decoded message without its entries. */
  private static final int MESSAGE_BYTES = 256;

  /** Consumes a message from the replica {@code sender}. */
  interface Handler {
    void handleMessage(int sender, RaftMessage message);
  }

  private record Held(int sender, RaftMessage message) {}

  private final Handler handler;
  private final Queue<Held> messages = new ArrayDeque<>(4);
  private long heldBytes;

  HeldMessages(Handler handler) {
    this.handler = handler;
  }

  /** Holds an append or acknowledgement that fits. Any other message ends the wait of all. */
  void addMessage(int sender, RaftMessage message) {
    messages.add(new Held(sender, message));
    heldBytes +=
        switch (message) {
          case RaftMessage.Append append ->
              MESSAGE_BYTES + LogEntry.sumMemoryBytes(append.entries());
          case RaftMessage.Acknowledgement _ -> MESSAGE_BYTES;
          default -> MAX_HELD_BYTES;
        };
    if (heldBytes >= MAX_HELD_BYTES) {
      releaseMessages();
    }
  }

  /** Passes all messages to the handler, in their order. */
  void releaseMessages() {
    heldBytes = 0;
    for (Held held = messages.poll(); held != null; held = messages.poll()) {
      handler.handleMessage(held.sender(), held.message());
    }
  }
}
