package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteWriter;

/** What a {@link SelectProgram} makes of its joined rows. */
public sealed interface RowOutput permits Projection, Aggregation {
  void writeTo(ByteWriter writer);
}
