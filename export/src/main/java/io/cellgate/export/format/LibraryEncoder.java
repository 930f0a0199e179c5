package io.cellgate.export.format;

import io.cellgate.sql.type.SqlType;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.values.ValuesWriter;

/** An encoder whose page data comes from one of parquet-java's writers. */
abstract class LibraryEncoder implements ValueEncoder {
  static final int INITIAL_BUFFER_BYTES = 1 << 10;
  static final int EXPECTED_PAGE_BYTES = 64 << 10;

  final SqlType type;
  final ValuesWriter writer;

  LibraryEncoder(SqlType type, ValuesWriter writer) {
    this.type = type;
    this.writer = writer;
  }

  @Override
  public final Encoding getEncoding() {
    return writer.getEncoding();
  }

  @Override
  public final BytesInput finishPage() {
    return writer.getBytes();
  }

  @Override
  public final void startPage() {
    writer.reset();
  }
}
