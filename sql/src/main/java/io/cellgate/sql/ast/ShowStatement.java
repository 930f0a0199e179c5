package io.cellgate.sql.ast;

import org.jspecify.annotations.Nullable;

/**
 * SHOW or DESCRIBE of what the catalog holds.
 *
 * @param database the database named by the statement, if any
 * @param name the table or user that {@code subject} needs, if any
 * @param like a pattern for the subject's name column
 */
public record ShowStatement(
    Subject subject,
    boolean full,
    @Nullable String database,
    @Nullable String name,
    @Nullable Expression like,
    @Nullable Expression where)
    implements Statement {

  /** What is shown. */
  public enum Subject {
    DATABASES,
    TABLES,
    TABLE_STATUS,
    COLUMNS,
    INDEXES,
    CREATE_DATABASE,
    CREATE_DATABASE_IF_NOT_EXISTS,
    CREATE_TABLE,
    CREATE_VIEW,
    TRIGGERS,
    EVENTS,
    ROUTINE_STATUS,
    CHARACTER_SETS,
    COLLATIONS,
    ENGINES,
    PLUGINS,
    GRANTS;

    /** Returns whether FOUND_ROWS() is unchanged, because MySQL runs no query for the subject. */
    public boolean keepsFoundRows() {
      return switch (this) {
        case CREATE_DATABASE, CREATE_DATABASE_IF_NOT_EXISTS, CREATE_TABLE, CREATE_VIEW, GRANTS ->
            true;
        default -> false;
      };
    }
  }
}
