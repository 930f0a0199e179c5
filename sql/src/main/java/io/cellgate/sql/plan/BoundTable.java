package io.cellgate.sql.plan;

import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One table of a FROM clause.
 *
 * @param alias the table's name if it has no alias
 * @param outer whether it is the right side of a LEFT JOIN
 * @param indexes those that a scan can seek in
 */
record BoundTable(
    String alias, GuardedTable table, int firstSlot, boolean outer, List<IndexDefinition> indexes) {
  TableDefinition getDefinition() {
    return table.definition();
  }

  BoundTable toInner() {
    return new BoundTable(alias, table, firstSlot, false, indexes);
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
    return alias.equalsIgnoreCase(name.name())
        && (name.database() == null
            || name.database().equalsIgnoreCase(getDefinition().database()));
  }

  List<BoundColumn> getColumns() {
    return IntStream.range(0, getDefinition().columns().size())
        .mapToObj(column -> new BoundColumn(this, column))
        .toList();
  }
}
