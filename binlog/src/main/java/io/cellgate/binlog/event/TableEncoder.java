package io.cellgate.binlog.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Encodes the table map and the row images of one version of a table. Not thread-safe. */
final class TableEncoder {
  static final int TABLE_ID_BYTES = 6;

  private static final int EXACT_BIT_LENGTH_FLAG = 1;
  private static final int SIGNEDNESS_FIELD = 1;
  private static final int COLUMN_CHARSET_FIELD = 3;

  private final TableDefinition table;
  private final StoredRow row;

  /** Omits the row id and the columns of key parts, which MySQL's table lacks. */
  private final int[] columns;

  private final List<ColumnEncoder> encoders;
  private final byte[] tableMap;
  private final byte[] allColumnsBitmap;

  TableEncoder(TableDefinition table) {
    this.table = table;
    row = new StoredRow(table);
    columns = RowIdColumn.getVisibleColumns(table).stream().mapToInt(column -> column).toArray();
    List<ColumnDefinition> definitions =
        IntStream.of(columns).mapToObj(table.columns()::get).toList();
    encoders = definitions.stream().map(column -> ColumnEncoder.forType(column.type())).toList();
    BitSet all = new BitSet();
    all.set(0, columns.length);
    allColumnsBitmap = all.toByteArray();
    tableMap = encodeTableMap(definitions);
  }

  TableDefinition getTable() {
    return table;
  }

  /** Returns the body of the table map event. */
  byte[] getTableMap() {
    return tableMap;
  }

  /** Writes the column count of a rows event, and the columns of each of its images. */
  void writeColumns(ByteBuf output, int imagesPerRow) {
    Integers.writePacked(output, columns.length);
    for (int image = 0; image < imagesPerRow; image++) {
      output.writeBytes(allColumnsBitmap);
    }
  }

  /** Returns the image of a stored row: a bitmap of its NULLs, and the other values. */
  byte[] encodeImage(byte[] rowBytes, ByteBuf scratch) {
    row.reset(rowBytes);
    scratch.clear().writeZero(allColumnsBitmap.length);
    for (int index = 0; index < columns.length; index++) {
      Object value = row.getValue(columns[index]);
      if (value == null) {
        scratch.setByte(index / 8, scratch.getByte(index / 8) | 1 << (index % 8));
      } else {
        encoders.get(index).valueWriter().accept(scratch, value);
      }
    }
    return ByteBufUtil.getBytes(scratch);
  }

  private byte[] encodeTableMap(List<ColumnDefinition> definitions) {
    ByteBuf output = Unpooled.buffer();
    Integers.writeLittleEndian(output, table.id(), TABLE_ID_BYTES);
    output.writeShortLE(EXACT_BIT_LENGTH_FLAG);
    for (String name : List.of(table.database(), table.name())) {
      byte[] bytes = name.getBytes(UTF_8);
      output.writeByte(bytes.length).writeBytes(bytes).writeByte(0);
    }
    Integers.writePacked(output, columns.length);
    ByteBuf metadata = Unpooled.buffer();
    BitSet nullable = new BitSet();
    for (int index = 0; index < columns.length; index++) {
      output.writeByte(encoders.get(index).typeCode());
      metadata.writeBytes(encoders.get(index).metadata());
      nullable.set(index, definitions.get(index).nullable());
    }
    writeWithLength(output, metadata);
    output.writeBytes(Arrays.copyOf(nullable.toByteArray(), allColumnsBitmap.length));
    writeOptionalFields(output, definitions.stream().map(ColumnDefinition::type).toList());
    return ByteBufUtil.getBytes(output);
  }

  /** Writes what MySQL does with {@code binlog_row_metadata = MINIMAL}. */
  private static void writeOptionalFields(ByteBuf output, List<SqlType> types) {
    ByteBuf signedness = Unpooled.buffer();
    ByteBuf collations = Unpooled.buffer();
    int numberCount = 0;
    for (SqlType type : types) {
      TypeFamily family = type.getFamily();
      if (family.isStringOrBytes()
          && type.kind() != TypeKind.ENUM
          && type.kind() != TypeKind.JSON) {
        Integers.writePacked(collations, type.collation().getId());
      } else if ((family.isExactNumber() || family == TypeFamily.FLOATING_POINT)
          && type.kind() != TypeKind.BIT) {
        int index = numberCount / 8;
        signedness.writeZero(index + 1 - signedness.writerIndex());
        signedness.setByte(
            index, signedness.getByte(index) | (type.unsigned() ? 0x80 >> (numberCount % 8) : 0));
        numberCount++;
      }
    }
    if (signedness.isReadable()) {
      writeWithLength(output.writeByte(SIGNEDNESS_FIELD), signedness);
    }
    if (collations.isReadable()) {
      writeWithLength(output.writeByte(COLUMN_CHARSET_FIELD), collations);
    }
  }

  private static void writeWithLength(ByteBuf output, ByteBuf field) {
    Integers.writePacked(output, field.readableBytes());
    output.writeBytes(field);
  }
}
