package io.cellgate.workload.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** Consumes the packets of one response, except for an error packet. */
interface ResponseReader<T> {
  /** Returns the response if {@code payload} completes it, or else null. */
  @Nullable T readPacket(Channel channel, int sequenceId, ByteBuf payload);
}
