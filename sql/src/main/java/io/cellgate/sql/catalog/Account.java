package io.cellgate.sql.catalog;

import io.cellgate.core.auth.PasswordHash;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.ReplicationPrivilege;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A user. The catalog has all but root, whose password is part of the configuration.
 *
 * @param id differs from that of every earlier account with the same name
 * @param defaults the values of session variables at login, by name
 */
public record Account(
    String user,
    long id,
    PasswordHash passwordHash,
    Grants grants,
    SortedMap<String, String> defaults) {
  public static final String ROOT_USER = "root";

  /**
   * Version 1 ends after the level, without a version byte. Its accounts have id 0. Version 2 has
   * no defaults, version 3 no grants on databases or tables, and version 4 no replication
   * privileges.
   */
  private static final int FORMAT_VERSION = 5;

  public Account(String user, long id, PasswordHash passwordHash, AccessLevel level) {
    this(user, id, passwordHash, Grants.ofGlobalLevel(level), Collections.emptySortedMap());
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeString(user)
        .writeString(passwordHash.encode())
        .writeByte(grants.getGlobalLevel().getStoredCode());
    // An account that an older version can describe keeps its bytes.
    int version =
        !grants.getPrivileges().isEmpty() ? 5 : grants.getScopedLevels().isEmpty() ? 3 : 4;
    writer.writeByte(version).writeVarLong(id);
    writer.writeVarInt(defaults.size());
    defaults.forEach((name, value) -> writer.writeString(name).writeString(value));
    if (version >= 4) {
      grants.writeScopedLevels(writer);
    }
    if (version >= 5) {
      writer.writeList(grants.getPrivileges(), (privilege, output) -> output.writeEnum(privilege));
    }
  }

  static Account readFrom(ByteReader reader) {
    String user = reader.readString();
    PasswordHash passwordHash = PasswordHash.parse(reader.readString());
    AccessLevel level = AccessLevel.fromStoredCode(reader.readByte());
    if (reader.getRemaining() == 0) {
      return new Account(user, 0, passwordHash, level);
    }
    int version = reader.readByte();
    if (version < 2 || version > FORMAT_VERSION) {
      throw ClusterError.INTERNAL.toException(
          "Unknown account format " + version + "; this release reads up to " + FORMAT_VERSION);
    }
    long id = reader.readVarLong();
    SortedMap<String, String> defaults = new TreeMap<>();
    for (int count = version == 2 ? 0 : reader.readVarInt(); count > 0; count--) {
      defaults.put(reader.readString(), reader.readString());
    }
    Grants grants =
        version < 4 ? Grants.ofGlobalLevel(level) : Grants.readScopedLevels(reader, level);
    if (version >= 5) {
      grants =
          grants.withPrivileges(
              reader.readList(input -> input.readEnum(ReplicationPrivilege.values())));
    }
    return new Account(user, id, passwordHash, grants, defaults);
  }
}
