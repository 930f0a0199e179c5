package io.cellgate.router.session;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/** A KILL statement, with the rights of the connection that sent it. */
record KillRequest(long connectionId, boolean isQueryOnly, ConnectionRights rights) {
  enum Result {
    KILLED,
    UNKNOWN_CONNECTION,
    NOT_OWNER,
    /** The connection's router did not answer, and may or may not have received the request. */
    UNREACHABLE
  }

  void writeTo(ByteWriter writer) {
    Principal sender = rights.principal();
    writer.writeLong(connectionId).writeBoolean(isQueryOnly);
    writer.writeString(sender.user()).writeLong(sender.accountId()).writeBoolean(rights.isAdmin());
  }

  static KillRequest readFrom(ByteReader reader) {
    return new KillRequest(
        reader.readLong(),
        reader.readBoolean(),
        new ConnectionRights(
            new Principal(reader.readString(), reader.readLong()), reader.readBoolean()));
  }
}
