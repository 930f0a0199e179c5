package io.cellgate.router.session;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.catalog.Catalog;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies one connection's temporary tables to the names in a DDL statement. {@code database} is
 * the current one.
 */
record TemporaryTableDdl(SessionState state, @Nullable String database) {
  TableName qualifyName(TableName name) {
    return new TableName(Catalog.resolveDatabaseName(name.database(), database), name.name());
  }

  /**
   * Returns {@code statement} with the stored names of temporary tables. {@link #dropTables} must
   * follow a DROP TABLE.
   */
  DdlStatement resolveNames(DdlStatement statement) {
    if (state.temporaryTables.isEmpty()) {
      return statement;
    }
    return switch (statement) {
      case DdlStatement.CreateTableLike like ->
          new DdlStatement.CreateTableLike(
              like.table(), like.ifNotExists(), resolveName(like.source()));
      case DdlStatement.TruncateTable(TableName table) ->
          new DdlStatement.TruncateTable(resolveName(table));
      case DdlStatement.DropTables drop ->
          new DdlStatement.DropTables(
              drop.tables().stream().map(this::resolveName).toList(), drop.ifExists());
      case DdlStatement.AlterTable alter when isTemporary(alter.table()) -> {
        if (!alter.getClauses(DdlStatement.AddForeignKey.class).isEmpty()) {
          throw SqlError.INVALID_FOREIGN_KEY.toException("Cannot add foreign key constraint");
        }
        if (!alter.getClauses(DdlStatement.RenameTo.class).isEmpty()) {
          throw createRenameError();
        }
        // Without its text, no other router resumes the job on a permanent table of that name.
        yield new DdlStatement.AlterTable(
            resolveName(alter.table()),
            alter.ifExists(),
            alter.alterations(),
            alter.requiresInstant(),
            "");
      }
      case DdlStatement.CreateView create -> {
        checkView(create);
        yield create;
      }
      case DdlStatement.RenameTables rename
          when rename.renames().stream().anyMatch(pair -> isTemporary(pair.source())) ->
          throw createRenameError();
      default -> statement;
    };
  }

  /** Such a statement needs no more rights than the creation of its tables. */
  boolean changesOnlyTemporaryTables(DdlStatement statement) {
    return !state.temporaryTables.isEmpty()
        && switch (statement) {
          case DdlStatement.TruncateTable(TableName table) -> isTemporary(table);
          case DdlStatement.DropTables drop -> drop.tables().stream().allMatch(this::isTemporary);
          case DdlStatement.AlterTable alter -> isTemporary(alter.table());
          default -> false;
        };
  }

  /** Throws error 1352 if the query of a view reads a temporary table. */
  private void checkView(DdlStatement.CreateView create) {
    for (TableName name : create.query().listTableNames()) {
      if (isTemporary(name)) {
        throw SqlError.VIEW_OF_TEMPORARY_TABLE.toException(
            "View's SELECT refers to a temporary table '" + name.name() + "'");
      }
    }
  }

  /** Runs DROP TEMPORARY TABLE. */
  void dropOnlyTemporaryTables(DdlStatement.DropTables drop) {
    for (TableName name : drop.tables()) {
      if (!isTemporary(name)) {
        String message =
            "Unknown table '%s.%s'".formatted(qualifyName(name).database(), name.name());
        if (!drop.ifExists()) {
          throw SqlError.DROP_UNKNOWN_TABLE.toException(message);
        }
        state
            .getWarnings()
            .runCollecting(() -> Warnings.raiseNote(SqlError.DROP_UNKNOWN_TABLE, message));
      }
    }
    dropTables(drop.tables());
  }

  void dropTables(List<TableName> names) {
    for (TableName name : names) {
      state.temporaryTables.dropTable(qualifyName(name));
    }
    state.temporaryTables.releaseDroppedTables(state.transaction.catalogChecks::hasUsedTable);
  }

  boolean isTemporary(TableName name) {
    return state.temporaryTables.findStoredName(qualifyName(name)) != null;
  }

  private static DatabaseException createRenameError() {
    return SqlError.unsupported(
        "renaming a temporary table; use CREATE TEMPORARY TABLE ... SELECT");
  }

  private TableName resolveName(TableName name) {
    return Objects.requireNonNullElse(
        state.temporaryTables.findStoredName(qualifyName(name)), name);
  }
}
