package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.type.Collation;

/** A database. {@code collation} is the default for its new tables. */
public record Database(String name, Collation collation) {
  void writeTo(ByteWriter writer) {
    writer.writeString(name).writeEnum(collation);
  }

  static Database readFrom(ByteReader reader) {
    return new Database(reader.readString(), reader.readEnum(Collation.values()));
  }
}
