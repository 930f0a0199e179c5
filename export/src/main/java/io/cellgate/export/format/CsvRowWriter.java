package io.cellgate.export.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TextRows;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.List;

/**
 * RFC 4180 in UTF-8, with a header row. Text is always quoted and NULL is an empty field, so the
 * two stay distinct. Binary values are hexadecimal.
 */
final class CsvRowWriter implements RowWriter {
  private static final int FLUSH_BYTES = 128 << 10;
  private static final String FORMULA_STARTS = "=+-@\t\r\n";

  private final OutputStream output;
  private final TypeKind[] kinds;
  private final boolean escapesFormulas;
  private final ByteWriter buffer = new ByteWriter();

  CsvRowWriter(OutputStream output, List<ColumnDefinition> columns, boolean escapesFormulas) {
    this.output = output;
    this.kinds = columns.stream().map(column -> column.type().kind()).toArray(TypeKind[]::new);
    this.escapesFormulas = escapesFormulas;
    for (int column = 0; column < kinds.length; column++) {
      byte[] name = columns.get(column).name().getBytes(UTF_8);
      writeText(name, 0, name.length);
      endField(column);
    }
  }

  @Override
  public int writeRows(ByteReader rows) throws IOException {
    int rowCount = 0;
    for (; rows.getRemaining() > 0; rowCount++) {
      writeRow(rows);
      if (buffer.getSize() >= FLUSH_BYTES) {
        flushBuffer();
      }
    }
    return rowCount;
  }

  @Override
  public void close() throws IOException {
    try (output) {
      flushBuffer();
    }
  }

  private void writeRow(ByteReader rows) {
    for (int column = 0; column < kinds.length; column++) {
      int length = TextRows.readLength(rows);
      if (length != TextRows.NULL_LENGTH) {
        writeValue(kinds[column], rows.getBuffer(), rows.skip(length), length);
      }
      endField(column);
    }
  }

  private void writeValue(TypeKind kind, byte[] bytes, int offset, int length) {
    if (kind == TypeKind.BIT) {
      buffer.writeByte('0' + bytes[offset]);
    } else if (kind.getFamily() == TypeFamily.STRING) {
      writeText(bytes, offset, offset + length);
    } else if (kind.getFamily() == TypeFamily.BYTES) {
      byte[] digits = HexFormat.of().formatHex(bytes, offset, offset + length).getBytes(UTF_8);
      writeText(digits, 0, digits.length);
    } else {
      buffer.writeRaw(bytes, offset, length);
    }
  }

  private void writeText(byte[] bytes, int start, int end) {
    buffer.writeByte('"');
    if (escapesFormulas && needsEscape(bytes, start, end)) {
      buffer.writeByte('\'');
    }
    int runStart = start;
    for (int index = start; index < end; index++) {
      if (bytes[index] == '"') {
        // The next run starts at the same quote, which doubles it.
        buffer.writeRaw(bytes, runStart, index + 1 - runStart);
        runStart = index;
      }
    }
    buffer.writeRaw(bytes, runStart, end - runStart).writeByte('"');
  }

  /** Text that already looks escaped is escaped again, so that a reader can undo every escape. */
  private static boolean needsEscape(byte[] bytes, int start, int end) {
    int index = start;
    while (index < end && bytes[index] == '\'') {
      index++;
    }
    return index < end && FORMULA_STARTS.indexOf(bytes[index]) >= 0;
  }

  private void endField(int column) {
    if (column < kinds.length - 1) {
      buffer.writeByte(',');
    } else {
      buffer.writeByte('\r').writeByte('\n');
    }
  }

  private void flushBuffer() throws IOException {
    output.write(buffer.getBuffer(), 0, buffer.getSize());
    buffer.truncate(0);
  }
}
