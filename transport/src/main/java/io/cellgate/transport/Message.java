package io.cellgate.transport;

import io.cellgate.core.codec.ByteWriter;

/** Something that can be sent on a {@link Connection}. */
@FunctionalInterface
public interface Message {
  void writeTo(ByteWriter writer);
}
