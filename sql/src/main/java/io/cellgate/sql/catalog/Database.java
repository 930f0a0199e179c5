package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Collation;

/** A database. {@code collation} is the default for its new tables. */
public record Database(String name, Collation collation) {
  public Database {
    if (collation == Collation.AI_CI_1400) {
      throw SqlError.unsupported(collation.getName() + " for a database; give it to the table");
    }
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(name).writeEnum(collation);
  }

  static Database readFrom(ByteReader reader) {
    String name = reader.readString();
    Collation stored = reader.readEnum(Collation.values());
    // No key depends on a database's default, so new tables get the weights that were declared.
    return new Database(name, stored == Collation.AI_CI_1400 ? Collation.AI_CI_0900 : stored);
  }
}
