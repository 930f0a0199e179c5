package io.cellgate.sql.metadata;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.ShowStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.expression.SessionTimeZone;
import io.cellgate.sql.schema.TableDefinition;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Rewrites SHOW, DESCRIBE and queries on information_schema as a SELECT from constant rows. */
public final class MetadataQueries {
  private static final Pattern SIZE_COLUMN =
      Pattern.compile("(?i)TABLE_ROWS|(ROW|DATA|INDEX)_LENGTH");

  private MetadataQueries() {}

  public static boolean isMetadataQuery(Statement statement, @Nullable String currentDatabase) {
    return statement instanceof ShowStatement
        || (statement instanceof Select select
            && select.listTableNames().stream()
                .anyMatch(name -> isInInformationSchema(name, currentDatabase)));
  }

  /**
   * Returns whether the result has AUTO_INCREMENT values or job progress, which only shards know.
   */
  public static boolean showsCounters(Statement statement, @Nullable String currentDatabase) {
    return switch (statement) {
      case ShowStatement show ->
          show.subject() == ShowStatement.Subject.CREATE_TABLE
              || show.subject() == ShowStatement.Subject.TABLE_STATUS;
      case Select select ->
          readsTable("TABLES", select.from(), currentDatabase)
              || showsJobs(select, currentDatabase);
      default -> false;
    };
  }

  /** Returns whether the result can depend on the sizes of tables, which are costly to estimate. */
  public static boolean showsSizes(Statement statement, @Nullable String currentDatabase) {
    return switch (statement) {
      case ShowStatement show -> show.subject() == ShowStatement.Subject.TABLE_STATUS;
      // The text of the syntax tree has the name of every column in it.
      case Select select ->
          readsTable("TABLES", select.from(), currentDatabase)
              && (select.items().stream().anyMatch(Select.AllColumns.class::isInstance)
                  || SIZE_COLUMN.matcher(select.toString()).find());
      default -> false;
    };
  }

  public static boolean showsJobs(Statement statement, @Nullable String currentDatabase) {
    return statement instanceof Select select
        && readsTable("SCHEMA_JOBS", select.from(), currentDatabase);
  }

  public static List<TableDefinition> findShownTables(
      Statement statement, Catalog catalog, @Nullable String currentDatabase) {
    if (!(statement instanceof ShowStatement show)) {
      return InformationSchema.getAllTables(catalog);
    }
    String database = Catalog.resolveDatabaseName(show.database(), currentDatabase);
    if (show.name() == null) {
      return catalog.getTables(database);
    }
    TableDefinition table = catalog.findTable(database, show.name());
    return table == null ? List.of() : List.of(table);
  }

  /** Rewrites a statement for which {@link #isMetadataQuery} holds. Its parameters stay. */
  public static Select rewrite(
      Statement statement,
      Catalog catalog,
      @Nullable String currentDatabase,
      String currentUser,
      SessionTimeZone timeZone) {
    if (statement instanceof ShowStatement show) {
      return rewriteShow(
          show,
          new ShowResults(show, catalog, currentDatabase, currentUser, timeZone)
              .createTable()
              .toInline("result"));
    }
    Select select = (Select) statement;
    if (select.from() == null) {
      return select;
    }
    // Only a PREPARE leaves an ActivityTable here, and needs no rows.
    TableSource from =
        replaceTables(
            select.from(),
            currentDatabase,
            table -> {
              ActivityTable activity = ActivityTable.findTable(table.name().name());
              return activity == null
                  ? readTable(table.name().name(), getAlias(table), catalog)
                  : activity.createSource(getAlias(table), List.of());
            });
    // Dump tools and drivers filter the tables of features that we lack by columns and functions
    // that we lack too. A filter on no rows has no effect.
    return select.withFrom(from, isEmpty(from) ? null : select.where());
  }

  /** Returns those that {@code select} names in its own FROM. */
  public static Set<ActivityTable> listActivityTables(
      Select select, @Nullable String currentDatabase) {
    Set<ActivityTable> tables = EnumSet.allOf(ActivityTable.class);
    tables.removeIf(table -> !readsTable(table.name(), select.from(), currentDatabase));
    return tables;
  }

  /** Replaces the tables of {@link #listActivityTables} by their rows. */
  public static Select insertActivity(
      Select select,
      @Nullable String currentDatabase,
      Function<ActivityTable, List<@Nullable Object[]>> listRows) {
    TableSource from =
        replaceTables(
            Objects.requireNonNull(select.from()),
            currentDatabase,
            table -> {
              ActivityTable activity = ActivityTable.findTable(table.name().name());
              return activity == null
                  ? table
                  : activity.createSource(getAlias(table), listRows.apply(activity));
            });
    return select.withFrom(from, select.where());
  }

  private static String getAlias(TableSource.Table table) {
    return Objects.requireNonNullElse(table.alias(), table.name().name());
  }

  /** Returns the rows of a table of information_schema. */
  public static TableSource.Inline readTable(String name, String alias, Catalog catalog) {
    if (ActivityTable.findTable(name) != null) {
      throw SqlError.unsupported(name + " anywhere but in the FROM of the outermost SELECT");
    }
    return InformationSchema.createTable(name, catalog).toInline(alias);
  }

  private static boolean isInInformationSchema(TableName name, @Nullable String currentDatabase) {
    return Catalog.isInformationSchema(name.database() == null ? currentDatabase : name.database());
  }

  private static Select rewriteShow(ShowStatement show, TableSource.Inline rows) {
    Expression pattern = show.like();
    Expression name = new Expression.Column(null, rows.columns().getFirst().name());
    Expression where = pattern == null ? show.where() : new Expression.Like(name, pattern, null);
    return new Select(
        false,
        List.of(new Select.AllColumns(null)),
        rows,
        where,
        List.of(),
        null,
        List.of(),
        null,
        null,
        Select.Lock.NONE,
        0);
  }

  private static boolean readsTable(
      String name, @Nullable TableSource source, @Nullable String currentDatabase) {
    return switch (source) {
      case TableSource.Table table ->
          table.name().name().equalsIgnoreCase(name)
              && isInInformationSchema(table.name(), currentDatabase);
      case TableSource.Join join ->
          readsTable(name, join.left(), currentDatabase)
              || readsTable(name, join.right(), currentDatabase);
      case null, default -> false;
    };
  }

  private static TableSource replaceTables(
      TableSource source,
      @Nullable String currentDatabase,
      Function<TableSource.Table, TableSource> replace) {
    return switch (source) {
      case TableSource.Table table when isInInformationSchema(table.name(), currentDatabase) ->
          replace.apply(table);
      case TableSource.Join join ->
          new TableSource.Join(
              join.type(),
              replaceTables(join.left(), currentDatabase, replace),
              replaceTables(join.right(), currentDatabase, replace),
              join.condition(),
              join.usingColumns(),
              join.natural());
      default -> source;
    };
  }

  private static boolean isEmpty(TableSource source) {
    return switch (source) {
      case TableSource.Inline inline -> inline.rows().isEmpty();
      case TableSource.Join join ->
          (join.type() != TableSource.JoinType.RIGHT && isEmpty(join.left()))
              || (join.type() != TableSource.JoinType.LEFT && isEmpty(join.right()));
      default -> false;
    };
  }
}
