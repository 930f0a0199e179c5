package io.cellgate.sql.parser;

import io.cellgate.sql.ast.TableName;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the table names of one statement while it is parsed, for the check of its rights. */
final class TableUseRecorder {
  private final Set<TableUse> uses = new LinkedHashSet<>();

  /** The names of common tables, for each query that encloses the parser's position. */
  private final Deque<Set<String>> commonTableNames = new ArrayDeque<>();

  private boolean hasLockClause;

  /** Null unless the statement is parsed for {@link QualifiedQuery}. */
  @Nullable QualifiedQuery rewrite;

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

  /** The first token of {@code name} has {@code tokenIndex}. */
  void recordName(TableName name, int tokenIndex) {
    boolean hasCommonTable =
        commonTableNames.stream().anyMatch(names -> names.contains(name.name()));
    if (name.database() != null || !hasCommonTable) {
      uses.add(new TableUse(name, !commonTableNames.isEmpty()));
      if (rewrite != null) {
        rewrite.recordTable(name, tokenIndex, hasCommonTable);
      }
    }
  }

  /**
   * Records a result column that is named by its text, from {@code firstIndex} to {@code endIndex}.
   */
  void recordImplicitName(String name, int firstIndex, int endIndex) {
    if (rewrite != null) {
      rewrite.recordImplicitName(name, firstIndex, endIndex);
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
