package io.cellgate.sql.catalog;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.schema.CheckConstraint;
import io.cellgate.sql.schema.ColumnConversion;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.ForeignKeyLink;
import io.cellgate.sql.schema.GeneratedColumns;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.PendingDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which rows an ALTER TABLE must read, and adds that work to its table as a job. */
final class JobPlanner {
  private final DdlStatement.AlterTable statement;
  private final CatalogTable table;
  private final CatalogTable altered;
  private final List<IndexDefinition> newIndexes;
  private final boolean rewritesRows;
  private final boolean copiesRows;
  private final List<ForeignKeyLink> links;

  /**
   * {@code altered} is the result of applying {@code statement} to {@code table}, and {@code links}
   * are its foreign keys to validate.
   */
  JobPlanner(
      DdlStatement.AlterTable statement,
      CatalogTable table,
      CatalogTable altered,
      boolean copiesRows,
      List<ForeignKeyLink> links) {
    this.copiesRows = copiesRows;
    this.links = links;
    this.statement = statement;
    this.table = table;
    this.altered = altered;
    newIndexes = copiesRows ? List.of() : altered.findIndexesAddedTo(table);
    rewritesRows = statement.alterations().contains(new DdlStatement.RewriteRows());
  }

  /** Returns {@code table} without a pending definition that an equal statement has left. */
  static CatalogTable removeRepeatedJob(DdlStatement.AlterTable statement, CatalogTable table) {
    PendingDefinition pending = table.definition().pending();
    StatementJob running = pending == null ? null : table.findJob(pending.jobId());
    if (running == null || !running.text().equals(statement.text())) {
      return table;
    }
    TableBuilder builder = new TableBuilder(table);
    builder.endJob(
        running.job(),
        ClusterError.INTERRUPTED.toException(
            "A repetition of the statement has replaced its schema job"));
    return builder.build(table.version());
  }

  /** Returns whether the statement can take effect only after a job. */
  boolean needsJob() {
    return !newIndexes.isEmpty() || needsPendingDefinition();
  }

  /**
   * A job with a pending definition excludes other jobs, and changes of what it checks. MySQL would
   * wait for the table's metadata lock, so the error is that of a timeout.
   */
  void requireNoConflict() {
    boolean isLocked = table.definition().pending() != null;
    List<SchemaJob> otherJobs =
        table.jobs().stream().filter(StatementJob::isRunning).map(StatementJob::job).toList();
    boolean conflicts =
        isLocked
            ? needsJob()
                || (table.definition().findCopy() != null
                    && !altered.definition().indexes().equals(table.definition().indexes()))
                || !altered.definition().columns().equals(table.definition().columns())
                || !altered.definition().constraints().equals(table.definition().constraints())
            : !otherJobs.isEmpty() && needsPendingDefinition();
    if (conflicts) {
      throw createLockedError(table.definition(), otherJobs.getFirst().id());
    }
  }

  static DatabaseException createLockedError(TableDefinition table, int jobId) {
    return ClusterError.LOCK_WAIT_TIMEOUT.toException(
        "Table '%s' is locked by schema job %d; wait for it, or use ALTER TABLE ... CANCEL JOB %d"
            .formatted(table.name(), jobId, jobId));
  }

  /**
   * Throws error 1317 if other DDL has changed the table so that the statement now needs checks
   * that its job did not make. {@code checked} is the pending definition of the job.
   */
  void requireSameChecks(@Nullable PendingDefinition checked) {
    // A new default collation can have changed the columns that the statement defines.
    if (checked == null
        ? needsPendingDefinition()
        : !listTypes(checked.target()).equals(listTypes(altered.definition()))) {
      throw StagedIndexes.createChangedError(table);
    }
  }

  /** Gives the unchanged table the job, its write-only indexes and its pending definition. */
  SchemaJob startJob(
      CatalogEditor editor, @Nullable String currentDatabase, LocalDateTime statementTime) {
    refuseInstant();
    if (copiesRows && !links.isEmpty()) {
      throw SqlError.unsupported(
          "adding a foreign key while changing the primary key or shard key; use two statements");
    }
    TableDefinition target =
        copiesRows
            ? altered
                .definition()
                .withIdentity(
                    editor.allocateCopyId(table.definition().id()), altered.definition().database())
            : altered.definition();
    long tableId = table.definition().id();
    List<Integer> indexIds = newIndexes.stream().map(IndexDefinition::id).toList();
    PendingDefinition pending =
        needsPendingDefinition()
            ? new PendingDefinition(altered.nextIndexId(), indexIds, target, links)
            : null;
    SchemaJob job =
        pending == null
            ? SchemaJob.ofIndexes(tableId, newIndexes)
            : new SchemaJob(
                tableId, pending.jobId(), indexIds, rewritesRows, !links.isEmpty(), copiesRows);
    List<String> droppedKeys =
        statement.getClauses(DdlStatement.DropKey.class).stream()
            .map(DdlStatement.DropKey::name)
            .toList();
    TableBuilder staged =
        copiesRows
            ? new TableBuilder(table)
            : StagedIndexes.stageIndexes(table, altered, droppedKeys);
    staged.startJob(
        new StatementJob(
            job,
            statement.text(),
            currentDatabase,
            statementTime,
            StatementJob.State.RUNNING,
            null),
        pending);
    editor.putTable(staged);
    return job;
  }

  /** Includes the earlier types, since a job of version 7 can have converted in fewer steps. */
  private static List<SqlType> listTypes(TableDefinition table) {
    return table.columns().stream()
        .flatMap(column ->
            Stream.concat(
                column.conversions().stream().map(ColumnConversion::sourceType),
                Stream.of(column.type())))
        .toList();
  }

  private boolean needsPendingDefinition() {
    TableDefinition target = altered.definition();
    return rewritesRows
        || copiesRows
        || !links.isEmpty()
        || needsExpressionCheck()
        || needsRowCheck()
        // The rows of another index on the same expression can exceed the key by trailing spaces.
        || findUniqueExpressions(newIndexes).findAny().isPresent()
        || newIndexes.stream()
            .flatMap(index -> index.columns().stream().map(target.columns()::get))
            .anyMatch(column ->
                GeneratedColumns.isVisibleVirtual(column)
                    || findSource(column)
                        .filter(source -> !ColumnConversion.keepsKeys(source.type(), column.type()))
                        .isPresent());
  }

  /** Returns whether a row of the table can fail {@link PendingDefinition#checkRow}. */
  private boolean needsRowCheck() {
    return altered.definition().columns().stream()
        .anyMatch(column ->
            findSource(column)
                .map(source -> !column.acceptsAllValuesOf(source))
                .orElseGet(() -> PendingDefinition.lacksInitialValue(column)));
  }

  /**
   * Returns whether a generated column or an enforced check is new, or reads other values than
   * before.
   */
  private boolean needsExpressionCheck() {
    TableDefinition target = altered.definition();
    return target.columns().stream()
            .anyMatch(column -> column.isGenerated() && findSource(column).isEmpty())
        || target.constraints().checks().stream()
            .filter(CheckConstraint::enforced)
            .anyMatch(check ->
                !table.definition().constraints().checks().contains(check)
                    || check.condition().findSourceColumns(target.columns()).stream()
                        .map(target.columns()::get)
                        .anyMatch(column ->
                            findSource(column)
                                .filter(source -> source.type().equals(column.type()))
                                .isEmpty()));
  }

  private Optional<ColumnDefinition> findSource(ColumnDefinition alteredColumn) {
    int source = table.definition().findColumnById(alteredColumn.getId());
    return source < 0 ? Optional.empty() : Optional.of(table.definition().columns().get(source));
  }

  /** Returns the expressions of the unique keys among {@code indexes} of the altered table. */
  private Stream<ColumnDefinition> findUniqueExpressions(List<IndexDefinition> indexes) {
    return indexes.stream()
        .filter(IndexDefinition::unique)
        .flatMap(index -> index.columns().stream().map(altered.definition().columns()::get))
        .filter(KeyPartColumns::isExpression);
  }

  private void refuseInstant() {
    if (!statement.requiresInstant()) {
      return;
    }
    boolean changesType =
        altered.definition().columns().stream()
            .anyMatch(column ->
                findSource(column)
                    .filter(source -> !source.type().equals(column.type()))
                    .isPresent());
    throw changesType
        ? SqlError.ALGORITHM_NOT_SUPPORTED_WITH_REASON.toException(
            "ALGORITHM=INSTANT is not supported. Reason: Need to rebuild the table to change column type. Try ALGORITHM=COPY/INPLACE.")
        : SqlError.ALGORITHM_NOT_SUPPORTED.toException(
            "ALGORITHM=INSTANT is not supported for this operation. Try ALGORITHM=COPY/INPLACE.");
  }
}
