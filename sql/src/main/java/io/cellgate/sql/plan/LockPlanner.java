package io.cellgate.sql.plan;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.Locking;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.TableName;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies the locking clauses of a SELECT to its tables. */
final class LockPlanner {
  private LockPlanner() {}

  /**
   * Returns null if no clause of {@code lock} applies to the table. {@code aliases} are those of
   * all tables of its query.
   */
  static @Nullable Locking findLocking(
      Select.Lock lock, String database, String alias, Set<String> aliases) {
    Locking locking = null;
    for (Select.LockClause clause : lock.clauses()) {
      long matchCount =
          clause.tables().isEmpty()
              ? 1
              : clause.tables().stream()
                  .filter(name -> BoundTable.matchesName(name, database, alias))
                  .filter(name -> name.name().equals(alias) || !aliases.contains(name.name()))
                  .count();
      if (matchCount > (locking == null ? 1 : 0)) {
        throw ClusterError.TABLE_LOCKED_TWICE.toException(
            "Table `%s` appears in multiple locking clauses.".formatted(alias));
      }
      locking = matchCount == 0 ? locking : clause.locking();
    }
    return locking;
  }

  static void checkTableNames(Select.Lock lock, List<BoundTable> tables) {
    for (Select.LockClause clause : lock.clauses()) {
      for (TableName name : clause.tables()) {
        if (tables.stream().noneMatch(table -> table.hasNameIgnoringCase(name))) {
          throw ClusterError.UNKNOWN_LOCKED_TABLE.toException(
              "Unresolved table name `%s` in locking clause.".formatted(name.name()));
        }
      }
    }
  }
}
