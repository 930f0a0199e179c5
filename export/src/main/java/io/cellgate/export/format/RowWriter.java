package io.cellgate.export.format;

import io.cellgate.core.codec.ByteReader;
import java.io.Closeable;
import java.io.IOException;

/** Writes one file of an export. Closing it completes the file and closes its stream. */
public interface RowWriter extends Closeable {
  /** Consumes all {@link io.cellgate.sql.schema.TextRows} rows, and returns their number. */
  int writeRows(ByteReader rows) throws IOException;
}
