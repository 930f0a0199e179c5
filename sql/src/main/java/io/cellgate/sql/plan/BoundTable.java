package io.cellgate.sql.plan;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One table of a FROM clause.
 *
 * @param alias the table's name if it has no alias
 * @param outer whether it is the right side of a LEFT JOIN
 * @param indexes those that a scan can seek in
 * @param derivedColumns for a derived table, its slots, or the columns' values if it is merged into
 *     its query
 */
record BoundTable(
    String alias,
    GuardedTable table,
    int firstSlot,
    boolean outer,
    List<IndexDefinition> indexes,
    List<BoundExpression> derivedColumns) {
  static BoundTable bindStored(TableSource.Table source, StatementBinder binder) {
    GuardedTable stored = binder.getTable(source.name());
    return new BoundTable(
        source.alias() == null ? source.name().name() : source.alias(),
        stored,
        0,
        false,
        selectIndexes(stored.definition(), source.indexHints()),
        List.of());
  }

  TableDefinition getDefinition() {
    return table.definition();
  }

  BoundTable toOuter() {
    return new BoundTable(alias, table, firstSlot, true, indexes, derivedColumns);
  }

  BoundTable moveTo(int newFirstSlot) {
    return new BoundTable(alias, table, newFirstSlot, outer, indexes, derivedColumns);
  }

  boolean isStored() {
    return getDefinition().shardKeyColumn() >= 0;
  }

  BitSet getSlots() {
    BitSet slots = new BitSet();
    slots.set(firstSlot, getEndSlot());
    return slots;
  }

  int getEndSlot() {
    return firstSlot + getDefinition().columns().size();
  }

  int getShardKeySlot() {
    return firstSlot + getDefinition().shardKeyColumn();
  }

  boolean containsSlot(int slot) {
    return firstSlot <= slot && slot < getEndSlot();
  }

  boolean hasName(TableName name) {
    return alias.equals(name.name())
        && (name.database() == null || name.database().equals(getDefinition().database()));
  }

  boolean hasNameIgnoringCase(TableName name) {
    return matchesName(name, getDefinition().database(), alias);
  }

  static boolean matchesName(TableName name, String database, String alias) {
    return alias.equalsIgnoreCase(name.name())
        && (name.database() == null || name.database().equalsIgnoreCase(database));
  }

  static List<IndexDefinition> selectIndexes(
      TableDefinition table, List<TableSource.IndexHint> hints) {
    List<IndexDefinition> ignored = new ArrayList<>();
    List<IndexDefinition> named = new ArrayList<>();
    for (TableSource.IndexHint hint : hints) {
      hint.indexNames()
          .forEach(name -> (hint.ignored() ? ignored : named).add(getIndex(table, name)));
    }
    boolean usesAll = hints.stream().allMatch(TableSource.IndexHint::ignored);
    return table.indexes().stream()
        .filter(index -> index.readable() && !ignored.contains(index))
        .filter(index -> usesAll || named.contains(index))
        .toList();
  }

  private static IndexDefinition getIndex(TableDefinition table, String name) {
    return table.indexes().stream()
        .filter(index -> index.readable() && index.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() ->
            SqlError.UNKNOWN_INDEX.toException(
                "Key '%s' doesn't exist in table '%s'".formatted(name, table.name())));
  }

  List<BoundColumn> getColumns() {
    return IntStream.range(0, getDefinition().columns().size())
        .mapToObj(column -> new BoundColumn(this, column))
        .toList();
  }
}
