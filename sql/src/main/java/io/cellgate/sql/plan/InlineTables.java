package io.cellgate.sql.plan;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.TableGuard;
import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.RowFormat;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.Literals;
import io.cellgate.sql.type.SqlType;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Stores constant rows as a shard would, so that the router can run a node's program on them. */
final class InlineTables {
  private InlineTables() {}

  /** Adds the rows of {@code inline} to {@code entries}, under a key that has no columns. */
  static GuardedTable storeTable(
      TableSource.Inline inline, int tableId, NavigableMap<byte[], byte[]> entries) {
    List<ColumnDefinition> columns =
        inline.columns().stream()
            .map(column ->
                ColumnDefinition.of(
                    column.name(),
                    column.integer()
                        ? SqlType.BIGINT
                        : SqlType.ofString(
                            column.caseSensitive() ? Collation.BIN : Collation.DEFAULT),
                    true))
            .toList();
    GuardedTable guarded =
        defineTable(tableId, Catalog.INFORMATION_SCHEMA, inline.alias(), columns);
    byte[] prefix = Keys.getIndexPrefix(tableId, IndexDefinition.PRIMARY_ID);
    for (List<Literal> row : inline.rows()) {
      // Text is stored as its UTF-8 bytes, which is what a string literal holds.
      @Nullable Object[] values = row.stream().map(Literal::value).toArray();
      byte[] key = new ByteWriter().writeRaw(prefix).writeInt(entries.size()).toByteArray();
      entries.put(key, RowFormat.encode(guarded.definition(), values));
    }
    return guarded;
  }

  static List<@Nullable Object[]> toValues(TableSource.Inline inline) {
    return inline.rows().stream()
        .<@Nullable Object[]>map(row -> row.stream().map(Literals::toValue).toArray())
        .toList();
  }

  /** Returns a table that is on no shard, and whose key has no columns. */
  static GuardedTable defineTable(
      long tableId, String database, String name, List<ColumnDefinition> columns) {
    TableDefinition table =
        new TableDefinition(
            tableId,
            database,
            name,
            columns,
            List.of(IndexDefinition.ofPrimaryKey(List.of())),
            -1,
            Collation.DEFAULT,
            "");
    return new GuardedTable(table, new TableGuard(tableId, 0));
  }
}
