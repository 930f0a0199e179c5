package io.cellgate.sql.plan;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.Locking;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.program.TableScan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Applies the locking clauses of a SELECT to its scans. */
final class LockPlanner {
  private LockPlanner() {}

  static List<TableScan> addLocking(List<TableScan> scans, Select.Lock lock, FromClause from) {
    Map<Integer, Locking> lockingByFirstSlot = new HashMap<>();
    for (Select.LockClause clause : lock.clauses()) {
      List<BoundTable> tables =
          clause.tables().isEmpty()
              ? from.getTables()
              : clause.tables().stream().map(name -> getTable(from, name)).toList();
      for (BoundTable table : tables) {
        if (lockingByFirstSlot.put(table.firstSlot(), clause.locking()) != null
            && from.getInlineRows() == null) {
          throw ClusterError.TABLE_LOCKED_TWICE.toException(
              "Table `%s` appears in multiple locking clauses.".formatted(table.alias()));
        }
      }
    }
    return from.getInlineRows() != null
        ? scans
        : scans.stream()
            .map(scan -> scan.withLocking(lockingByFirstSlot.get(scan.firstSlot())))
            .toList();
  }

  private static BoundTable getTable(FromClause from, TableName name) {
    return from.getTables().stream()
        .filter(table -> table.hasName(name))
        .findFirst()
        .orElseThrow(() ->
            ClusterError.UNKNOWN_LOCKED_TABLE.toException(
                "Unresolved table name `%s` in locking clause.".formatted(name.name())));
  }
}
