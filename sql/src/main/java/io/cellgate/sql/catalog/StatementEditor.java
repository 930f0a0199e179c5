package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.ClusterError;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies one DDL statement to a catalog. */
final class StatementEditor {
  private final CatalogEditor editor;
  private final CatalogObjects objects;
  private final @Nullable String currentDatabase;
  private final String currentUser;
  private final AccountEditor accounts;
  private final LocalDateTime statementTime;
  private final ViewEditor views;
  private long affectedRows;

  private final DdlChecks checks;
  private final RelatedTables relatedTables;

  StatementEditor(
      CatalogEditor editor,
      @Nullable String currentDatabase,
      String currentUser,
      LocalDateTime statementTime,
      DdlChecks checks) {
    this.checks = checks;
    this.relatedTables = new RelatedTables(editor, checks.foreignKeys());
    this.statementTime = statementTime;
    this.editor = editor;
    editor.setStatementTime(statementTime);
    this.objects = editor.getObjects();
    this.currentDatabase = currentDatabase;
    this.currentUser = currentUser;
    this.accounts = new AccountEditor(objects, currentUser);
    this.views = new ViewEditor(editor);
  }

  /** Returns MySQL's count for the statement: 1 for a database, or the tables that were in it. */
  long getAffectedRows() {
    return affectedRows;
  }

  /** Returns the job that must run before {@link #completeStatement}, if any. */
  Optional<SchemaJob> applyStatement(DdlStatement statement) {
    if (statement instanceof DdlStatement.TableCreation
        || statement instanceof DdlStatement.CreatePrivateTable
        || statement instanceof DdlStatement.CreateView
        || statement instanceof DdlStatement.AlterTable) {
      editor.limitGrowth();
    }
    if (objects.areWritesStopped && !runsWhileWritesAreStopped(statement)) {
      throw Catalog.createStoppedWritesError();
    }
    switch (statement) {
      case DdlStatement.CreateDatabase create -> createDatabase(create);
      case DdlStatement.AlterDatabase alter -> {
        Database database = editor.getDatabase(resolveDatabase(alter.name()));
        objects.putDatabase(
            new Database(
                database.name(),
                ColumnBuilder.resolveCollation(alter.options(), database.collation())));
        affectedRows = 1;
      }
      case DdlStatement.DropDatabase drop -> checkDrops(() -> dropDatabase(drop));
      case DdlStatement.TableCreation create -> {
        if (create instanceof DdlStatement.CreateTableLike like) {
          getTable(like.source()); // A missing source is an error even with IF NOT EXISTS.
        }
        if (isCreatable(create.table(), create.ifNotExists())) {
          putCheckedTable(defineTable(create));
        }
      }
      case DdlStatement.CreatePrivateTable create -> createPrivateTable(create);
      case DdlStatement.Temporary _ -> throw SqlError.unsupported("TEMPORARY without a connection");
      case DdlStatement.DropTables drop ->
          checkDrops(() -> dropObjects(drop.tables(), drop.ifExists(), this::dropTable));
      case DdlStatement.CreateView create -> {
        String database = resolveDatabase(create.view().database());
        views.createView(create, database, currentDatabase, currentUser);
      }
      case DdlStatement.DropViews drop ->
          dropObjects(
              drop.views(),
              drop.ifExists(),
              name -> views.dropView(resolveDatabase(name.database()), name.name()));
      case DdlStatement.TruncateTable truncate -> {
        CatalogTable table = getUnlockedTable(truncate.table());
        relatedTables.checkTruncated(table.definition());
        objects.tables.remove(table.definition().id());
        editor.putTable(TableBuilder.createEmptyCopy(table, editor.allocateTableId()));
      }
      case DdlStatement.RenameTables rename -> rename.renames().forEach(this::renameTable);
      case DdlStatement.AlterTable alter -> {
        return alterTable(alter);
      }
      case DdlStatement.CancelJob cancel -> cancelJob(cancel);
      case DdlStatement.CreateUser create -> accounts.createUser(create);
      case DdlStatement.SetUserDefault set -> accounts.setDefault(set);
      case DdlStatement.AlterUser alter -> accounts.alterUser(alter);
      case DdlStatement.DropUsers drop -> accounts.dropUsers(drop);
      case DdlStatement.Grant grant -> accounts.grantLevel(grant);
      case DdlStatement.Revoke revoke -> accounts.revokeLevel(revoke);
      case DdlStatement.ChangeTableLocks change ->
          TableLock.applyChange(change, this::getTable, editor);
      case DdlStatement.AnalyzeTables analyze ->
          analyze.statistics().forEach(objects::putStatistics);
      case DdlStatement.SetBinlog set -> editor.setBinlog(set.retention());
      case DdlStatement.SetReadOnly(boolean isReadOnly) -> editor.setWritesStopped(isReadOnly);
      case DdlStatement.FlushPrivileges _, DdlStatement.UpdateHistogram _ -> {}
    }
    return Optional.empty();
  }

  /** Returns whether {@code statement} leaves all permanent tables and views as they are. */
  private boolean runsWhileWritesAreStopped(DdlStatement statement) {
    return switch (statement) {
      case DdlStatement.SetReadOnly _,
          DdlStatement.SetBinlog _,
          DdlStatement.CreateUser _,
          DdlStatement.AlterUser _,
          DdlStatement.SetUserDefault _,
          DdlStatement.DropUsers _,
          DdlStatement.Grant _,
          DdlStatement.Revoke _,
          DdlStatement.FlushPrivileges _,
          DdlStatement.AnalyzeTables _,
          DdlStatement.CancelJob _ ->
          true;
      case DdlStatement.ChangeTableLocks change -> change.tables().isEmpty();
      case DdlStatement.DropTables drop ->
          drop.tables().stream()
              .allMatch(table -> Catalog.isPrivateDatabase(resolveDatabase(table.database())));
      default -> false;
    };
  }

  private void createDatabase(DdlStatement.CreateDatabase create) {
    String name =
        Names.checkName(resolveDatabase(create.name()), SqlError.INVALID_DATABASE_NAME, "database");
    affectedRows = 1;
    if (!objects.databases.containsKey(name)) {
      CatalogEditor.checkObjectCount(objects.databases, "databases");
      objects.putDatabase(
          new Database(name, ColumnBuilder.resolveCollation(create.options(), Collation.DEFAULT)));
    } else {
      DdlWarnings.raiseOrNote(
          create.ifNotExists(),
          SqlError.DATABASE_EXISTS,
          "Can't create database '" + name + "'; database exists");
    }
  }

  private void dropDatabase(DdlStatement.DropDatabase drop) {
    String name = resolveDatabase(drop.name());
    if (objects.databases.remove(name) == null) {
      DdlWarnings.raiseOrNote(
          drop.ifExists(),
          SqlError.DROP_UNKNOWN_DATABASE,
          "Can't drop database '" + name + "'; database doesn't exist");
    }
    int tableCount = objects.tables.size() + objects.views.size();
    objects.views.values().removeIf(view -> view.shape().database().equals(name));
    objects.tables.values().removeIf(table -> table.definition().database().equals(name));
    affectedRows = (long) tableCount - objects.tables.size() - objects.views.size();
  }

  private TableBuilder defineTable(DdlStatement.TableCreation creation) {
    Database database = editor.getDatabase(resolveDatabase(creation.table().database()));
    return switch (creation) {
      case DdlStatement.CreateTable create -> {
        TableBuilder builder = TableBuilder.createTable(editor.allocateTableId(), database, create);
        builder.setChecksSizes(checks.tableSizes());
        yield builder;
      }
      case DdlStatement.CreateTableLike create -> {
        TableBuilder copy =
            TableBuilder.createEmptyCopy(getTable(create.source()), editor.allocateTableId());
        copy.rename(database.name(), create.table().name());
        copy.getConstraints().detachCopy(create.table().name());
        yield copy;
      }
      case DdlStatement.CreateTableSelect _ ->
          throw SqlError.unsupported("CREATE TABLE ... SELECT without a connection");
    };
  }

  private void createPrivateTable(DdlStatement.CreatePrivateTable create) {
    CatalogEditor.checkObjectCount(objects.tables, "tables");
    TableBuilder builder = defineTable(create.creation());
    if (!builder.getAddedForeignKeys().isEmpty()) {
      throw SqlError.INVALID_FOREIGN_KEY.toException("Cannot add foreign key constraint");
    }
    builder.rename(create.privateDatabase(), create.creation().table().name());
    putCheckedTable(builder);
  }

  private void putCheckedTable(TableBuilder builder) {
    relatedTables.checkTable(
        builder.build(editor.getGeneration()).definition(), builder.getAddedForeignKeys());
    editor.putTable(builder);
  }

  /** Runs {@code dropTables}, which may drop a parent only together with its children. */
  private void checkDrops(Runnable dropTables) {
    List<TableDefinition> tables =
        objects.tables.values().stream().map(CatalogTable::definition).toList();
    dropTables.run();
    tables.stream()
        .filter(table -> !objects.tables.containsKey(table.id()))
        .forEach(relatedTables::checkDropped);
  }

  private boolean isCreatable(TableName name, boolean ifNotExists) {
    if (ifNotExists && isNameUsed(name)) {
      Warnings.raiseNote(SqlError.TABLE_EXISTS, "Table '" + name.name() + "' already exists");
      return false;
    }
    checkUnusedName(name);
    CatalogEditor.checkObjectCount(objects.tables, "tables");
    return true;
  }

  private void checkUnusedName(TableName name) {
    editor.getDatabase(resolveDatabase(name.database()));
    if (isNameUsed(name)) {
      throw SqlError.TABLE_EXISTS.toException("Table '" + name.name() + "' already exists");
    }
  }

  private boolean dropTable(TableName name) {
    CatalogTable table = findTable(name);
    return table != null && objects.tables.remove(table.definition().id()) != null;
  }

  /** {@code dropObject} returns false for an unknown name. */
  private void dropObjects(
      List<TableName> objectNames, boolean ifExists, Predicate<TableName> dropObject) {
    Set<String> names = new HashSet<>();
    List<String> unknownNames = new ArrayList<>();
    for (TableName name : objectNames) {
      String qualifiedName = resolveDatabase(name.database()) + "." + name.name();
      if (!names.add(qualifiedName)) {
        throw SqlError.DUPLICATE_ALIAS.toException("Not unique table/alias: '" + name.name() + "'");
      }
      if (!dropObject.test(name)) {
        unknownNames.add(qualifiedName);
      }
    }
    if (!ifExists && !unknownNames.isEmpty()) {
      throw SqlError.DROP_UNKNOWN_TABLE.toException(
          "Unknown table '" + String.join(",", unknownNames) + "'");
    }
    unknownNames.forEach(
        name -> Warnings.raiseNote(SqlError.DROP_UNKNOWN_TABLE, "Unknown table '" + name + "'"));
  }

  private boolean isNameUsed(TableName name) {
    return findTable(name) != null || findView(name) != null;
  }

  private @Nullable View findView(TableName name) {
    return objects.findView(resolveDatabase(name.database()), name.name());
  }

  private void renameTable(DdlStatement.Rename rename) {
    View view = findView(rename.source());
    if (view != null) {
      checkUnusedName(rename.target());
      views.renameView(view, resolveDatabase(rename.target().database()), rename.target().name());
      return;
    }
    TableBuilder builder = new TableBuilder(getUnlockedTable(rename.source()));
    checkUnusedName(rename.target());
    builder.rename(resolveDatabase(rename.target().database()), rename.target().name());
    putCheckedTable(builder);
  }

  private Optional<SchemaJob> alterTable(DdlStatement.AlterTable alter) {
    if (alter.ifExists() && findTable(alter.table()) == null) {
      return Optional.empty();
    }
    CatalogTable table = JobPlanner.removeRepeatedJob(alter, getUnlockedTable(alter.table()));
    if (checks.timeZone()) {
      DdlTimeZone.checkAlteration(alter, table.definition());
    }
    TableBuilder builder = applyClauses(alter, table);
    if (alter.alterations().stream().anyMatch(StatementEditor::invalidatesStatements)) {
      builder.requireNewVersion();
    }
    CatalogTable altered = builder.build(editor.getGeneration());
    relatedTables.checkTable(altered.definition(), builder.getAddedForeignKeys());
    JobPlanner planner =
        new JobPlanner(
            alter,
            table,
            altered,
            builder.copiesRows(),
            relatedTables.resolveLinks(altered.definition(), builder.getAddedForeignKeys()));
    planner.requireNoConflict();
    views.checkAlteration(table, altered);
    if (planner.needsJob()) {
      return Optional.of(planner.startJob(editor, currentDatabase, statementTime));
    }
    builder.sortFinishedIndexes();
    editor.putTable(builder);
    return Optional.empty();
  }

  /** Applies {@code alter} now that its {@code job} has read all rows, and returns the job. */
  SchemaJob completeStatement(DdlStatement.AlterTable alter, SchemaJob job) {
    CatalogTable staged = job.requireUnfailed(editor.findJobTable(job));
    if (job.isComplete(staged)) {
      return job; // An earlier attempt or another router has committed.
    }
    // A new index can replace an implicit one.
    if (!hasOtherClauses(alter)
        && job.findPendingDefinition(staged.definition()) == null
        && staged.definition().constraints().implicitIndexes().isEmpty()) {
      return editor.completeIndexes(job);
    }
    if (!staged.equals(findTable(alter.table()))) {
      throw StagedIndexes.createChangedError(staged);
    }
    TableBuilder unstaged = new TableBuilder(staged);
    unstaged.endJob(job, null);
    CatalogTable table = unstaged.build(staged.version());
    TableBuilder builder = applyClauses(alter, table);
    builder.requireNewVersion();
    new JobPlanner(alter, table, builder.build(table.version()), builder.copiesRows(), List.of())
        .requireSameChecks(job.findPendingDefinition(staged.definition()));
    TableDefinition copy = job.copiesRows() ? requireNonNull(staged.definition().findCopy()) : null;
    if (copy == null) {
      StagedIndexes.adoptIndexes(
          builder, table, staged.definition().indexes().stream().filter(job::includes).toList());
    } else {
      builder.adoptCopy(copy);
    }
    CatalogTable altered = builder.build(editor.getGeneration());
    // The checks that depend on foreign_key_checks ran when the job started.
    new RelatedTables(editor, false)
        .checkTable(altered.definition(), builder.getAddedForeignKeys());
    if (job.checksParents()
        && !relatedTables
            .resolveLinks(altered.definition(), builder.getAddedForeignKeys())
            .equals(staged.definition().getPendingLinks())) {
      throw StagedIndexes.createChangedError(staged);
    }
    views.checkAlteration(table, altered);
    builder.sortFinishedIndexes();
    editor.putTable(builder);
    if (copy != null) {
      editor.replaceByCopy(job.tableId(), copy.id());
    }
    return job;
  }

  private void cancelJob(DdlStatement.CancelJob cancel) {
    SchemaJob job =
        getTable(cancel.table()).getRunningJobs().stream()
            .filter(running -> running.id() == cancel.jobId())
            .findFirst()
            .orElseThrow(() ->
                SqlError.DROP_UNKNOWN_KEY.toException(
                    "Table '%s' has no running schema job %d; see information_schema.SCHEMA_JOBS"
                        .formatted(cancel.table().name(), cancel.jobId())));
    editor.failJob(
        job,
        ClusterError.INTERRUPTED.toException(
            "ALTER TABLE ... CANCEL JOB has ended the schema job"));
  }

  /** Returns whether MySQL prepares statements again even if {@code clause} changes nothing. */
  private static boolean invalidatesStatements(DdlStatement.Alteration clause) {
    return clause instanceof DdlStatement.ChangeColumn
        || clause instanceof DdlStatement.RenameColumn
        || clause instanceof DdlStatement.SetColumnDefault
        || clause instanceof DdlStatement.SetOptions;
  }

  /** Returns whether {@code alter} does more than add keys. */
  private static boolean hasOtherClauses(DdlStatement.AlterTable alter) {
    return !alter.alterations().stream().allMatch(DdlStatement.AddKey.class::isInstance);
  }

  private TableBuilder applyClauses(DdlStatement.AlterTable alter, CatalogTable table) {
    TableBuilder builder = new TableBuilder(table);
    // As in MySQL, the order of the clauses is irrelevant: options apply to every column that the
    // statement defines, and a key can name a column that a later clause adds.
    builder.setOptions(mergeOptions(alter.alterations()));

    for (DdlStatement.Alteration alteration : alter.alterations()) {
      switch (alteration) {
        case DdlStatement.DropKey drop -> builder.dropKey(drop);
        case DdlStatement.DropCheck drop -> builder.getConstraints().dropCheck(drop.name());
        case DdlStatement.DropForeignKey drop ->
            builder.getConstraints().dropForeignKey(drop.name());
        case DdlStatement.RenameTo(TableName target) -> {
          CatalogTable existing = findTable(target);
          if (existing == null || existing.definition().id() != table.definition().id()) {
            checkUnusedName(target);
          }
          builder.rename(resolveDatabase(target.database()), target.name());
        }
        case DdlStatement.ToggleKeys _ ->
            Warnings.raiseNote(
                SqlError.UNSUPPORTED_ENGINE_OPTION,
                "Table storage engine for '"
                    + table.definition().name()
                    + "' doesn't have this option");
        default -> {}
      }
    }

    builder.renameKeys(alter.getClauses(DdlStatement.RenameKey.class));
    builder.alterColumns(alter.alterations(), statementTime);
    List<DdlStatement.AddKey> addedKeys = alter.getClauses(DdlStatement.AddKey.class);
    builder.addKeys(
        addedKeys.stream().map(DdlStatement.AddKey::key).toList(),
        addedKeys.stream().anyMatch(DdlStatement.AddKey::ifNotExists));
    builder.alterRowKeys(alter.getClauses(DdlStatement.SetShardKey.class));
    builder.addConstraints(alter.alterations());
    alter
        .getClauses(DdlStatement.SetCheckEnforced.class)
        .forEach(builder.getConstraints()::setEnforced);
    builder.checkDuplicateIndexes();
    return builder;
  }

  /** Returns the last value that {@code alterations} give for each option. */
  private static DdlStatement.Options mergeOptions(List<DdlStatement.Alteration> alterations) {
    DdlStatement.Options merged = new DdlStatement.Options(null, null, null, null);
    for (DdlStatement.Alteration alteration : alterations) {
      if (alteration instanceof DdlStatement.SetOptions(DdlStatement.Options options)) {
        merged =
            new DdlStatement.Options(
                options.characterSet() == null ? merged.characterSet() : options.characterSet(),
                options.collation() == null ? merged.collation() : options.collation(),
                options.autoIncrement() == null ? merged.autoIncrement() : options.autoIncrement(),
                options.comment() == null ? merged.comment() : options.comment());
      }
    }
    return merged;
  }

  private @Nullable CatalogTable findTable(TableName name) {
    return editor.findTable(resolveDatabase(name.database()), name.name());
  }

  private CatalogTable getTable(TableName name) {
    CatalogTable table = findTable(name);
    if (table == null) {
      String database = resolveDatabase(name.database());
      throw findView(name) == null
          ? Catalog.createUnknownTableError(database, name.name())
          : Catalog.createWrongTypeError(database, name.name(), "BASE TABLE");
    }
    return table;
  }

  /** DROP ignores locks, so that the lock of a crashed router does not block a repeated restore. */
  private CatalogTable getUnlockedTable(TableName name) {
    checks
        .lockOwnerId()
        .ifPresent(ownerId -> TableLock.claimTable(getTable(name), ownerId, editor));
    return getTable(name);
  }

  private String resolveDatabase(@Nullable String database) {
    String name = Catalog.resolveDatabaseName(database, currentDatabase);
    if (Catalog.isInformationSchema(name)) {
      throw SqlError.DATABASE_ACCESS_DENIED.toException("Database '" + name + "' is read-only");
    }
    return name;
  }
}
