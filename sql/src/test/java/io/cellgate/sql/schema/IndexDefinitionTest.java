package io.cellgate.sql.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.type.SqlType;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexDefinitionTest {
  private static final List<ColumnDefinition> STAGED_COLUMNS =
      List.of(ColumnDefinition.of("added", SqlType.BIGINT, true));

  @Test
  void readsStagedColumnsOfEarlierRelease() {
    ByteWriter stored =
        new ByteWriter()
            .writeVarInt(3)
            .writeString("i")
            .writeVarInt(1)
            .writeVarInt(-1)
            .writeBoolean(false)
            .writeByte(1 << 2)
            .writeList(STAGED_COLUMNS, ColumnDefinition::writeTo);

    assertThat(IndexDefinition.readFrom(new ByteReader(stored.toByteArray())))
        .isEqualTo(createIndex(IndexOptions.NONE));
  }

  @Test
  void storesOptionsBesideStagedColumns() {
    IndexDefinition index = createIndex(new IndexOptions(true, 1, false, "comment"));
    ByteWriter stored = new ByteWriter();
    index.writeTo(stored);

    assertThat(IndexDefinition.readFrom(new ByteReader(stored.toByteArray()))).isEqualTo(index);
  }

  private static IndexDefinition createIndex(IndexOptions options) {
    return new IndexDefinition(3, "i", List.of(-1), false, false, false, options, STAGED_COLUMNS);
  }
}
