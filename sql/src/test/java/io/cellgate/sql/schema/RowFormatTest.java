package io.cellgate.sql.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.type.SqlType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RowFormatTest {
  @Property(tries = 5000, seed = "1")
  void rowReadsAndCopiesItsValuesAfterColumnsAreAdded(@ForAll long seed) {
    RandomValues random = new RandomValues(seed);
    Object[] values = new Object[1 + random.nextInt(8)];
    int storedCount = 1 + random.nextInt(values.length);
    List<ColumnDefinition> columns = new ArrayList<>();
    for (int column = 0; column < values.length; column++) {
      SqlType type = random.nextType();
      values[column] = random.nextValue(type);
      Object absentValue = column < storedCount ? null : values[column];
      columns.add(
          new ColumnDefinition(
              "c" + column, type, true, DefaultKind.NONE, null, false, false, "", absentValue));
    }
    ByteWriter definition = new ByteWriter();
    RandomValues.createTable(columns).writeTo(definition);
    StoredRow row =
        new StoredRow(TableDefinition.readFrom(new ByteReader(definition.toByteArray())));

    row.reset(RowFormat.encode(RandomValues.createTable(columns.subList(0, storedCount)), values));

    int column = random.nextInt(values.length);
    ByteWriter copy = new ByteWriter();
    row.copyValue(column, copy);
    assertThat(TextRows.readValue(new ByteReader(copy.toByteArray()), columns.get(column).type()))
        .isEqualTo(values[column]);
    assertThat(row.getValues()).isEqualTo(values);
  }

  @Test
  void valuesSurviveEverySizeOfLengthPrefix() {
    for (int length : new int[] {0, 250, 251, 65_535, 65_536, (1 << 24) - 1, 1 << 24}) {
      ByteWriter writer = new ByteWriter();
      TextRows.writeValue(writer, SqlType.BYTES, new byte[length]);
      ByteReader reader = new ByteReader(writer.toByteArray());
      assertThat(TextRows.readLength(reader)).isEqualTo(length).isEqualTo(reader.getRemaining());
    }
  }

  @Test
  void rowIsAVersionAndATextProtocolRow() {
    TableDefinition table =
        RandomValues.createTable(
            List.of(
                ColumnDefinition.of("price", SqlType.ofDecimal(2), false),
                ColumnDefinition.of("note", SqlType.STRING, true)));

    assertThat(RowFormat.encode(table, new Object[] {new BigDecimal("1.50"), null}))
        .containsExactly(1, 4, '1', '.', '5', '0', 0xFB);
    assertThatThrownBy(() -> new StoredRow(table).reset(new byte[] {2}))
        .hasMessage("Unknown row format 2");
  }
}
