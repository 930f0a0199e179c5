package io.cellgate.transport.multiplex;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.transport.Message;

/**
 * One message of a shared connection: a varint with the channel id above {@link #KIND_BITS} bits
 * for the kind, and then the body.
 */
public record ChannelFrame(int channelId, Kind kind, Message body) implements Message {
  static final int KIND_BITS = 2;

  /** What a frame does to its channel. */
  public enum Kind {
    /** The body is a message for the channel's handler. */
    DATA,
    /** The body names the dialing endpoint and the accepting one. */
    OPEN,
    /** There is no body. */
    CLOSE
  }

  @Override
  public void writeTo(ByteWriter writer) {
    body.writeTo(writer.writeVarLong((long) channelId << KIND_BITS | kind.ordinal()));
  }
}
