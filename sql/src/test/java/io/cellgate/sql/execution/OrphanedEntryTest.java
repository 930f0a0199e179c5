package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.program.ExportProgram;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.schema.EntryPlacement;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.schema.TextRows;
import io.cellgate.sql.type.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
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
    assertThat(exportIdsByIndex(database, table)).containsExactly(3L, -1L, 127L);
    assertThat(database.run("DELETE FROM t WHERE k = -1")).containsExactly("affected 3, matched 3");
    assertThat(database.run(select)).isEmpty();
  }

  private static List<Object> exportIdsByIndex(TestDatabase database, TableDefinition table) {
    KeyRange range =
        KeyRange.ofPrefix(Keys.getIndexPrefix(table.id(), table.indexes().getLast().id()));
    ShardRequest request =
        new ExportProgram(table, List.of(0), null, ExportProgram.Source.PRIMARY_KEYS)
            .createRequest(0, 1 << 20, List.of(range), null);
    CompletableFuture<List<Page>> pages = new CompletableFuture<>();
    database
        .cluster
        .openCut(new CutOptions(0, 0))
        .execute(List.of(request), Callback.of(pages::complete, pages::completeExceptionally));
    database.loop.runUntil(pages::isDone);
    ByteReader rows = ExportProgram.Output.decode(pages.join().getFirst().output()).rows();
    List<Object> ids = new ArrayList<>();
    while (rows.getRemaining() > 0) {
      ids.add(TextRows.readValue(rows, table.getColumnType(0)));
    }
    return ids;
  }

  @ParameterizedTest
  @ValueSource(strings = {"ON DELETE CASCADE", "ON DELETE SET NULL", "ON DELETE RESTRICT"})
  void referentialActionSkipsTheFormerChild(String action) {
    TestDatabase database = createOrdersWithOrphanedEntries(action, 1);
    database.run("UPDATE orders SET buyer_id = 4");

    database.run("DELETE FROM buyers WHERE id = 2");

    assertThat(database.run("SELECT id, buyer_id FROM orders")).containsExactly("1 | 4");
  }

  @Test
  void restrictFindsAChildBehindAPageOfOrphanedEntries() {
    TestDatabase database = createOrdersWithOrphanedEntries("ON DELETE RESTRICT", 100);
    database.run("DELETE FROM orders WHERE id < 100");

    database.assertFails("DELETE FROM buyers WHERE id = 2", 1451);
    database.run("DELETE FROM orders");
    database.run("DELETE FROM buyers WHERE id = 2");
  }

  @Test
  void anyShardCanHoldAnEntryWithAnUnknownShardKey() {
    TestDatabase database = new TestDatabase(1, PageLimits.ON_PRIMARIES);
    database.run(
        "CREATE TABLE t (state ENUM('new'), id INT, k INT, PRIMARY KEY (state, id), KEY (k))");
    TableDefinition table = database.catalogCache.getCatalog().findTable("app", "t");
    EntryPlacement placement = new EntryPlacement();
    placement.addTable(table, 10);

    byte[] key =
        Keys.encodeKey(table, table.indexes().getLast(), Row.of(new Object[] {"unknown", 1L, 1L}));

    assertThat(placement.computeHash(key, new byte[0])).isEmpty();
  }

  /** Buyer 2 has {@code orderCount} orders, each of which also has an orphaned entry. */
  private static TestDatabase createOrdersWithOrphanedEntries(String action, int orderCount) {
    TestDatabase database = new TestDatabase(1, PageLimits.ON_PRIMARIES);
    database.run("CREATE TABLE buyers (id INT PRIMARY KEY)");
    database.run(
        "CREATE TABLE orders (id INT PRIMARY KEY, buyer_id INT, state ENUM('paid'), KEY (buyer_id, state), FOREIGN KEY (buyer_id) REFERENCES buyers (id) %s)"
            .formatted(action));
    database.run("INSERT INTO buyers VALUES (2), (4)");
    TableDefinition table = database.catalogCache.getCatalog().findTable("app", "orders");
    for (long id = 1; id <= orderCount; id++) {
      database.run("INSERT INTO orders VALUES (%d, 2, 'paid')".formatted(id));
      Row row = Row.of(new Object[] {id, 2L, "unknown"});
      NavigableMap<byte[], byte[]> entries = new TreeMap<>(database.cluster.getEntries(0));
      entries.put(
          Keys.encodeKey(table, table.indexes().getLast(), row),
          Keys.encodeKey(table, table.getPrimaryKey(), row));
      database.cluster.replaceEntries(0, entries);
    }
    return database;
  }
}
