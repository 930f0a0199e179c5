package io.cellgate.sql.catalog;

import io.cellgate.core.auth.PasswordHash;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.sql.ast.AccessLevel;

/**
 * A user. The catalog has all but root, whose password is part of the configuration.
 *
 * @param id differs from that of every earlier account with the same name
 */
public record Account(String user, long id, PasswordHash passwordHash, AccessLevel level) {
  public static final String ROOT_USER = "root";

  /** Version 1 ends after the level, without a version byte. Its accounts have id 0. */
  private static final int FORMAT_VERSION = 2;

  void writeTo(ByteWriter writer) {
    writer.writeString(user).writeString(passwordHash.encode()).writeByte(level.getStoredCode());
    writer.writeByte(FORMAT_VERSION).writeVarLong(id);
  }

  static Account readFrom(ByteReader reader) {
    String user = reader.readString();
    PasswordHash passwordHash = PasswordHash.parse(reader.readString());
    AccessLevel level = AccessLevel.fromStoredCode(reader.readByte());
    if (reader.getRemaining() == 0) {
      return new Account(user, 0, passwordHash, level);
    }
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw ClusterError.INTERNAL.toException(
          "Unknown account format " + version + "; this release reads up to " + FORMAT_VERSION);
    }
    return new Account(user, reader.readVarLong(), passwordHash, level);
  }
}
