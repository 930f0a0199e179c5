package io.cellgate.sql.catalog;

import io.cellgate.core.auth.PasswordHash;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.ast.AccessLevel;

/** A user other than root, whose password is part of the configuration. */
public record Account(String user, PasswordHash passwordHash, AccessLevel level) {
  public static final String ROOT_USER = "root";

  void writeTo(ByteWriter writer) {
    writer.writeString(user).writeString(passwordHash.encode()).writeByte(level.getStoredCode());
  }

  static Account readFrom(ByteReader reader) {
    return new Account(
        reader.readString(),
        PasswordHash.parse(reader.readString()),
        AccessLevel.fromStoredCode(reader.readByte()));
  }
}
