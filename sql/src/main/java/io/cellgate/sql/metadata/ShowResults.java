package io.cellgate.sql.metadata;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.GrantScope;
import io.cellgate.sql.ast.ReplicationPrivilege;
import io.cellgate.sql.ast.ShowStatement;
import io.cellgate.sql.ast.ShowStatement.Subject;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.ast.TableSource.InlineColumn;
import io.cellgate.sql.catalog.Account;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.Database;
import io.cellgate.sql.catalog.Grants;
import io.cellgate.sql.catalog.View;
import io.cellgate.sql.expression.SessionTimeZone;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The unfiltered result of one SHOW statement. */
record ShowResults(
    ShowStatement show,
    Catalog catalog,
    @Nullable String currentDatabase,
    String currentUser,
    SessionTimeZone timeZone) {
  MetadataTable createTable() {
    return switch (show.subject()) {
      case DATABASES ->
          InformationSchema.describeDatabases(catalog).project("Database=SCHEMA_NAME");
      case TABLES -> listTables();
      case TABLE_STATUS ->
          SchemaTables.describeTables(catalog, catalog.getTablesAndViews(getDatabaseName()))
              .project(
                  """
                  Name=TABLE_NAME Engine Version Row_format Rows=TABLE_ROWS Avg_row_length Data_length
                  Max_data_length Index_length Data_free Auto_increment Create_time Update_time Check_time
                  Collation=TABLE_COLLATION Checksum Create_options Comment=TABLE_COMMENT
                  """);
      case COLUMNS ->
          SchemaTables.describeColumns(List.of(getTable()))
              .project(
                  "Field=COLUMN_NAME Type=COLUMN_TYPE %s Null=IS_NULLABLE Key=COLUMN_KEY Default=COLUMN_DEFAULT Extra %s"
                      .formatted(
                          show.full() ? "Collation=COLLATION_NAME" : "",
                          show.full() ? "Privileges Comment=COLUMN_COMMENT" : ""));
      case INDEXES ->
          SchemaTables.describeIndexes(List.of(getTable()))
              .project(
                  """
                  Table=TABLE_NAME Non_unique Key_name=INDEX_NAME Seq_in_index Column_name Collation
                  Cardinality Sub_part Packed Null=NULLABLE Index_type Comment Index_comment
                  Visible=IS_VISIBLE Expression
                  """);
      case CREATE_DATABASE, CREATE_DATABASE_IF_NOT_EXISTS -> {
        String name = getDatabaseName();
        Database database =
            catalog.isVirtual(name)
                ? new Database(name, Collation.DEFAULT)
                : catalog.getDatabase(name);
        yield MetadataTable.ofRow(
            List.of("Database", "Create Database"),
            database.name(),
            CreateStatements.formatDatabase(database, show.subject() != Subject.CREATE_DATABASE));
      }
      case CREATE_TABLE, CREATE_VIEW -> {
        View view = findView();
        if (view != null) {
          view.requireVisibleQuery();
          view.checkDefinition(catalog);
          yield ViewTables.describeDefinition(view, currentDatabase);
        }
        TableDefinition table = getTable();
        if (show.subject() == Subject.CREATE_VIEW) {
          throw Catalog.createWrongTypeError(table.database(), table.name(), "VIEW");
        }
        yield MetadataTable.ofRow(
            List.of("Table", "Create Table"),
            table.name(),
            CreateStatements.formatTable(
                table,
                catalog.isTemporary(table.id()),
                catalog.getAutoIncrementStart(table),
                timeZone));
      }
      case TRIGGERS ->
          new MetadataTable("Trigger Event Table Statement Timing Created sql_mode Definer");
      case EVENTS -> new MetadataTable("Db Name Definer Type Starts Ends Status");
      case ROUTINE_STATUS ->
          new MetadataTable("Db Name Type Definer Modified Created Security_type Comment");
      case PLUGINS -> new MetadataTable("Name Status Type Library License");
      case CHARACTER_SETS ->
          InformationSchema.describeCharacterSets()
              .project(
                  "Charset=CHARACTER_SET_NAME Description Default_collation=DEFAULT_COLLATE_NAME Maxlen");
      case COLLATIONS ->
          InformationSchema.describeCollations()
              .project(
                  "Collation=COLLATION_NAME Charset=CHARACTER_SET_NAME Id Default=IS_DEFAULT Compiled=IS_COMPILED Sortlen Pad_attribute");
      case ENGINES ->
          InformationSchema.describeEngines()
              .project("Engine Support Comment Transactions XA Savepoints");
      case GRANTS -> listGrants();
    };
  }

  private MetadataTable listTables() {
    String database = getDatabaseName();
    InlineColumn nameColumn = new InlineColumn("Tables_in_" + database, false, true);
    MetadataTable result =
        new MetadataTable(
            show.full()
                ? List.of(nameColumn, new InlineColumn("Table_type", false))
                : List.of(nameColumn));
    boolean system = Catalog.isInformationSchema(database);
    for (String name :
        system
            ? InformationSchema.getTableNames()
            : catalog.getTablesAndViews(database).stream().map(TableDefinition::name).toList()) {
      result.addRow(
          show.full()
              ? new Object[] {
                name,
                system
                    ? "SYSTEM VIEW"
                    : catalog.findView(database, name) == null ? "BASE TABLE" : "VIEW"
              }
              : new Object[] {name});
    }
    return result;
  }

  private MetadataTable listGrants() {
    String user = Objects.requireNonNullElse(show.name(), currentUser);
    if (!user.equals(currentUser) && getGrants(currentUser).getGlobalLevel() != AccessLevel.ADMIN) {
      throw SqlError.DATABASE_ACCESS_DENIED.toException(
          "Only an admin account can show the grants of another");
    }
    Map<GrantScope, AccessLevel> levels = new TreeMap<>(getGrants(user).getScopedLevels());
    levels.put(GrantScope.GLOBAL, getGrants(user).getGlobalLevel());
    MetadataTable result =
        new MetadataTable(List.of(new InlineColumn("Grants for " + user + "@%", false)));
    levels.forEach((scope, level) ->
        result.addRow(
            "GRANT %s ON %s.%s TO %s@`%%`"
                .formatted(
                    formatPrivileges(
                        level,
                        scope.equals(GrantScope.GLOBAL)
                            ? getGrants(user).getPrivileges()
                            : List.of()),
                    formatScopePart(scope.database()),
                    formatScopePart(scope.table()),
                    CreateStatements.quoteIdentifier(user))));
    return result;
  }

  private static String formatPrivileges(AccessLevel level, List<ReplicationPrivilege> privileges) {
    if (privileges.isEmpty() || level == AccessLevel.ADMIN) {
      return level.getPrivileges();
    }
    return (level == AccessLevel.NONE ? "" : level.getPrivileges() + ", ")
        + String.join(", ", privileges.stream().map(ReplicationPrivilege::toSql).toList());
  }

  private static String formatScopePart(String name) {
    return name.isEmpty() ? "*" : CreateStatements.quoteIdentifier(name);
  }

  private Grants getGrants(String user) {
    if (user.equals(Account.ROOT_USER)) {
      return Grants.ofGlobalLevel(AccessLevel.ADMIN);
    }
    Account account = catalog.findAccount(user);
    if (account == null) {
      throw SqlError.UNKNOWN_ACCOUNT.toException("There is no account '" + user + "'");
    }
    return account.grants();
  }

  private String getDatabaseName() {
    String name = Catalog.resolveDatabaseName(show.database(), currentDatabase);
    return catalog.isVirtual(name) ? name : catalog.getDatabase(name).name();
  }

  private @Nullable View findView() {
    return catalog.findView(
        Catalog.resolveDatabaseName(show.database(), currentDatabase), requireNonNull(show.name()));
  }

  private TableDefinition getTable() {
    View view = findView();
    return view != null
        ? view.shape()
        : catalog.getTable(
            new TableName(show.database(), requireNonNull(show.name())), currentDatabase);
  }
}
