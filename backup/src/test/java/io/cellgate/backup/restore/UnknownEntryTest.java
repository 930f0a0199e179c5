package io.cellgate.backup.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.backup.BackupException;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.catalog.RestoredCatalog;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.EntryPlacement;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import io.cellgate.storage.Write;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restore skips the entries of dropped tables and indexes, and no others. */
class UnknownEntryTest {
  private final EntryPlacement placement = new EntryPlacement();

  @BeforeEach
  void addTable() {
    ColumnDefinition column = ColumnDefinition.of("id", SqlType.BIGINT, false);
    placement.addTable(
        new TableDefinition(
            2,
            "app",
            "t",
            List.of(column),
            List.of(IndexDefinition.ofPrimaryKey(List.of(0))),
            0,
            Collation.DEFAULT,
            ""),
        2);
    placement.setNextTableId(3);
  }

  @Test
  void skipsDroppedTablesAndIndexes() {
    assertThat(routeKey(Keys.getIndexPrefix(2, 0))).containsExactly(0);
    assertThat(routeKey(Keys.getIndexPrefix(1, 0))).isEmpty();
    assertThat(routeKey(Keys.getIndexPrefix(2, 1))).isEmpty();
    assertThat(routeKey(Keys.getIndexPrefix(2, -1))).isEmpty();
  }

  @Test
  void refusesTablesAndIndexesThatNeverExisted() {
    assertRefused(Keys.getIndexPrefix(3, 0), "no index 0 of table 3");
    assertRefused(Keys.getIndexPrefix(2, 2), "no index 2 of table 2");
    assertRefused(Keys.getIndexPrefix(2, -2), "no index -2 of table 2");
    assertRefused(new byte[] {2, 0}, "key 0200 of shard 0: unknown key format 2");
  }

  /** A standby commits the build of an index and the drop of its table as one transaction. */
  @Test
  void skipsUnknownIndexesOfATableOnceItsDefinitionIsDeleted() {
    RestoredCatalog catalog = new RestoredCatalog(2, 2, placement);
    catalog.addEntry(0, createTableKey(1), null);
    assertRefused(Keys.getIndexPrefix(2, 2), "no index 2 of table 2");

    catalog.addEntry(0, createTableKey(2), null);

    assertThat(routeKey(Keys.getIndexPrefix(2, 2))).isEmpty();
    assertThat(routeKey(Keys.getIndexPrefix(2, -2))).isEmpty();
    assertRefused(Keys.getIndexPrefix(3, 0), "no index 0 of table 3");
  }

  @Test
  void refusesUnknownCatalogKeys() {
    RestoredCatalog catalog = new RestoredCatalog(2, 2, placement);
    byte[] value = {1};
    catalog.addEntry(
        1, new ByteWriter().writeByte(0).writeByte('l').writeString("name").toByteArray(), value);
    assertThatThrownBy(() -> catalog.addEntry(1, new byte[] {0, '?'}, value))
        .hasMessageContaining("unknown catalog key");
    assertThatThrownBy(() -> catalog.addEntry(0, new byte[] {0, 'o', '?'}, value))
        .hasMessageContaining("Unknown catalog key");
  }

  private static byte[] createTableKey(long tableId) {
    return new ByteWriter()
        .writeRaw(new byte[] {0, 'o', 't'}, 0, 3)
        .writeLong(tableId)
        .toByteArray();
  }

  private void assertRefused(byte[] key, String expectedMessage) {
    assertThatThrownBy(() -> routeKey(key))
        .isInstanceOf(BackupException.class)
        .hasMessageContaining(expectedMessage);
  }

  private List<Integer> routeKey(byte[] key) {
    List<Integer> shards = new ArrayList<>();
    new EntryRouter(placement, 2, 2).routeWrite(0, new Write(key, new byte[1]), shards::add);
    return shards;
  }
}
