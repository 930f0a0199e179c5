package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first release indexed a row a second time if its ENUM member was added during the build. */
class OrphanedEntryTest {
  /** The keys of this text have spaces, zeros, weights of each length, and the byte 0x7F. */
  private static final String TEXT = "~ \t é中😀\0\u007f ";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VARCHAR(20)",
        "VARCHAR(20) COLLATE utf8mb4_bin",
        "VARCHAR(20) COLLATE utf8mb4_0900_bin",
        "VARCHAR(20) COLLATE utf8mb4_general_ci",
        "VARCHAR(20) COLLATE utf8mb4_unicode_ci",
        "VARBINARY(40)"
      })
  void scansSkipAnEntryWithAnUnknownMember(String textType) {
    TestDatabase database = new TestDatabase(1, new PageLimits(1, 1 << 10));
    database.run(
        "CREATE TABLE t (id INT PRIMARY KEY, k INT, name %s, state ENUM('new', 'void'), KEY i (k, name, state))"
            .formatted(textType));
    database.run(
        "INSERT INTO t VALUES (-1, -1, '@', 'new'), (127, -1, '@', 'void'), (3, -1, NULL, NULL)"
            .replace("@", TEXT));
    TableDefinition table = database.catalogCache.getCatalog().getTables("app").getFirst();
    Row row =
        Row.of(new Object[] {127L, -1L, table.columns().get(2).convertValue(TEXT), "unknown"});
    NavigableMap<byte[], byte[]> entries = new TreeMap<>(database.cluster.getEntries(0));
    entries.put(
        Keys.encodeKey(table, table.indexes().getLast(), row),
        Keys.encodeKey(table, table.getPrimaryKey(), row));
    database.cluster.replaceEntries(0, entries);

    String select = "SELECT id, state FROM t FORCE INDEX (i) WHERE k = -1";
    assertThat(database.run(select)).containsExactly("3 | NULL", "-1 | new", "127 | void");
    assertThat(database.run("SELECT COUNT(*) FROM t WHERE k = -1")).containsExactly("3");
    assertThat(database.run("DELETE FROM t WHERE k = -1")).containsExactly("affected 3, matched 3");
    assertThat(database.run(select)).isEmpty();
  }
}
