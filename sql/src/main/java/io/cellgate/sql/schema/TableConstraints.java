package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/** The conditions on a table's rows beyond those of its columns and indexes. */
public record TableConstraints() {
  public static final TableConstraints NONE = new TableConstraints();

  void writeTo(ByteWriter writer) {}

  static TableConstraints readFrom(ByteReader reader) {
    return NONE;
  }
}
