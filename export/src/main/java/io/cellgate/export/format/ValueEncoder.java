package io.cellgate.export.format;

import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.statistics.Statistics;

/** Converts a column's values from their text form to the data of one Parquet page at a time. */
interface ValueEncoder {
  /** Appends {@code values}, at least one, and adds their bounds to {@code statistics}. */
  void encodeValues(byte[] rows, ValueBatch values, Statistics<?> statistics);

  Encoding getEncoding();

  /** Ends the page. The result is valid until {@link #startPage}. */
  BytesInput finishPage();

  void startPage();
}
