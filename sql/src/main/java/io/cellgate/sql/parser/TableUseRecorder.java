package io.cellgate.sql.parser;

import io.cellgate.sql.ast.TableName;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Collects the table names of one statement while it is parsed, for the check of its rights. */
final class TableUseRecorder {
  private final Set<TableUse> uses = new LinkedHashSet<>();

  /** The names of common tables, for each query that encloses the parser's position. */
  private final Deque<Set<String>> commonTableNames = new ArrayDeque<>();

  private boolean hasLockClause;

  <T> T parseQuery(Supplier<T> parser) {
    commonTableNames.push(new HashSet<>());
    try {
      return parser.get();
    } finally {
      commonTableNames.pop();
    }
  }

  /** From here to the end of the current query, {@code name} is not that of a stored table. */
  void addCommonTable(String name) {
    commonTableNames.getFirst().add(name);
  }

  void recordName(TableName name) {
    if (name.database() != null
        || commonTableNames.stream().noneMatch(names -> names.contains(name.name()))) {
      uses.add(new TableUse(name, !commonTableNames.isEmpty()));
    }
  }

  void recordLockClause() {
    hasLockClause = true;
  }

  /** Returns the uses in the order of the text. A lock clause counts for all of them. */
  List<TableUse> listUses() {
    return uses.stream().map(use -> hasLockClause ? new TableUse(use.name(), false) : use).toList();
  }
}
