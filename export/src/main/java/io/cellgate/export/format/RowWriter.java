package io.cellgate.export.format;

import io.cellgate.core.codec.ByteReader;
import java.io.Closeable;
import java.io.IOException;

/** Writes one file of an export. Closing it completes the file and closes its stream. */
public interface RowWriter extends Closeable {
  /** Consumes one {@link io.cellgate.sql.schema.TextRows} row of {@code rows}. */
  void writeRow(ByteReader rows) throws IOException;
}
