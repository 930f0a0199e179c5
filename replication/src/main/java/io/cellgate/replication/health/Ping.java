package io.cellgate.replication.health;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.transport.Message;

/** Asks a node for an immediate response, or is that response. */
public record Ping(boolean isResponse) implements Message {
  public static final Ping REQUEST = new Ping(false);
  public static final Ping RESPONSE = new Ping(true);

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBoolean(isResponse);
  }

  public static Ping readFrom(ByteReader reader) {
    return new Ping(reader.readBoolean());
  }
}
