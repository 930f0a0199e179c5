package io.cellgate.export.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TextRows;
import io.cellgate.sql.type.SqlType;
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

  private static final String PADDING_NAME = "_empty";

  private final OutputStream output;
  private final boolean isPadded;
  private final TypeKind[] kinds;
  private final boolean escapesFormulas;
  private final ByteWriter buffer = new ByteWriter();

  CsvRowWriter(OutputStream output, List<ColumnDefinition> columns, boolean escapesFormulas) {
    this.output = output;
    this.kinds = columns.stream().map(column -> column.type().kind()).toArray(TypeKind[]::new);
    this.escapesFormulas = escapesFormulas;
    List<ColumnDefinition> header = addPaddingColumn(columns);
    this.isPadded = header.size() > columns.size();
    for (int column = 0; column < header.size(); column++) {
      byte[] name = header.get(column).name().getBytes(UTF_8);
      writeText(name, 0, name.length);
      endField(column == header.size() - 1);
    }
  }

  /**
   * Adds a column of NULLs to a single nullable one. Its NULL would be an empty line, which readers
   * skip, and a quoted empty field is the empty string.
   */
  static List<ColumnDefinition> addPaddingColumn(List<ColumnDefinition> columns) {
    ColumnDefinition first = columns.getFirst();
    if (columns.size() > 1 || !first.nullable()) {
      return columns;
    }
    String name = first.name().equalsIgnoreCase(PADDING_NAME) ? PADDING_NAME + "2" : PADDING_NAME;
    return List.of(first, ColumnDefinition.of(name, SqlType.BIGINT, true));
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
      endField(column == kinds.length - 1 && !isPadded);
    }
    if (isPadded) {
      endField(true);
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

  private void endField(boolean isLast) {
    if (isLast) {
      buffer.writeByte('\r').writeByte('\n');
    } else {
      buffer.writeByte(',');
    }
  }

  private void flushBuffer() throws IOException {
    output.write(buffer.getBuffer(), 0, buffer.getSize());
    buffer.truncate(0);
  }
}
