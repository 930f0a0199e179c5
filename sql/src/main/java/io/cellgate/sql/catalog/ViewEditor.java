package io.cellgate.sql.catalog;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.expression.ConnectionEncoding;
import io.cellgate.sql.expression.SessionTimeZone;
import io.cellgate.sql.metadata.MetadataQueries;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.parser.QualifiedQuery;
import io.cellgate.sql.plan.Plan;
import io.cellgate.sql.plan.PlanContext;
import io.cellgate.sql.plan.PlanOptions;
import io.cellgate.sql.plan.Planner;
import io.cellgate.sql.plan.ResultColumn;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.DefaultKind;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies the statements that define views. Its methods take names with their databases. */
final class ViewEditor {
  private static final int MAX_COLUMN_NAME_LENGTH = 64;
  private static final int MAX_QUERY_LENGTH = 64 * 1024;

  private final CatalogEditor editor;
  private final CatalogObjects objects;

  ViewEditor(CatalogEditor editor) {
    this.editor = editor;
    this.objects = editor.getObjects();
  }

  /** Unqualified names in the query are in {@code currentDatabase}. */
  void createView(
      DdlStatement.CreateView create,
      String database,
      @Nullable String currentDatabase,
      String currentUser) {
    String name = Names.checkName(create.view().name(), SqlError.INVALID_TABLE_NAME, "table");
    editor.getDatabase(database);
    View previous = objects.findView(database, name);
    if (!create.replaces() && (previous != null || editor.findTable(database, name) != null)) {
      throw SqlError.TABLE_EXISTS.toException("Table '" + name + "' already exists");
    }
    refuseTable(database, name);
    if (previous != null) {
      objects.views.remove(previous.shape().id());
    } else if (create.mustExist()) {
      throw Catalog.createUnknownTableError(database, name);
    }
    CatalogEditor.checkObjectCount(objects.views, "views");
    if (create.queryText().length() > MAX_QUERY_LENGTH
        || create.queryText().indexOf('\uFFFD') >= 0) {
      throw SqlError.unsupported(
          "a view whose query is not UTF-8, or has more than " + MAX_QUERY_LENGTH + " characters");
    }
    List<ResultColumn> results = describeQuery(create.query(), currentDatabase, create.collation());
    List<ColumnDefinition> columns = createColumns(results, create.columnNames());
    String queryText = fixColumns(create, results);
    if (currentDatabase != null && !currentDatabase.equals(database)) {
      queryText = QualifiedQuery.addDatabase(queryText, currentDatabase);
    }
    Select storedQuery = (Select) Parser.parse(queryText).statement();
    describeQuery(storedQuery, database, create.collation());
    List<String> resolutions =
        Planner.describeResolutions(
            storedQuery,
            createContext(createCatalog(objects.copy()), database, create.collation()));
    boolean hasColumnList =
        IntStream.range(0, columns.size())
            .anyMatch(index -> !columns.get(index).name().equals(results.get(index).name()));
    if (create.asksForDefinerRights()) {
      Warnings.raiseWarning(
          ClusterError.UNSUPPORTED,
          "SQL SECURITY DEFINER is not supported: view '%s' is SQL SECURITY INVOKER, so its readers need SELECT on its tables"
              .formatted(name));
    }
    objects.putView(
        new View(
            new TableDefinition(
                editor.allocateTableId(),
                database,
                name,
                columns,
                List.of(),
                0,
                create.collation(),
                ""),
            editor.getGeneration(),
            queryText,
            hasColumnList,
            Objects.requireNonNullElse(create.definer(), currentUser),
            View.hashResolutions(resolutions)));
  }

  /** Returns false if there is no such view. */
  boolean dropView(String database, String name) {
    refuseTable(database, name);
    View view = objects.findView(database, name);
    return view != null && objects.views.remove(view.shape().id()) != null;
  }

  void renameView(View view, String database, String name) {
    if (!database.equals(view.shape().database())) {
      throw SqlError.VIEW_DATABASE_CHANGE.toException(
          "Changing schema from '%s' to '%s' is not allowed."
              .formatted(view.shape().database(), database));
    }
    objects.putView(
        view.rename(
            Names.checkName(name, SqlError.INVALID_TABLE_NAME, "table"), editor.getGeneration()));
  }

  /**
   * Refuses a change of column names or their order that changes the meaning of a view. MySQL
   * resolves the names in a view once, but here each statement resolves the stored text, as does
   * the restore of a dump.
   */
  void checkAlteration(CatalogTable table, CatalogTable altered) {
    List<View> candidates =
        objects.views.values().stream()
            .filter(view -> view.queryText().contains(table.definition().name().replace("`", "``")))
            .toList();
    if (candidates.isEmpty() || getColumnNames(table).equals(getColumnNames(altered))) {
      return;
    }
    CatalogObjects alteredObjects = objects.copy();
    alteredObjects.putTable(altered);
    Catalog before = createCatalog(objects.copy());
    Catalog after = createCatalog(alteredObjects);
    for (View view : candidates) {
      if (changesMeaning(view, before, after)) {
        throw SqlError.unsupported(
            "a column name that changes the meaning of view '%s'; qualify or list the view's columns first"
                .formatted(view.shape().name()));
      }
    }
  }

  private static boolean changesMeaning(View view, Catalog before, Catalog after) {
    try {
      view.requireResolutions(describeResolutions(view, before));
    } catch (DatabaseException _) {
      return false; // The view is already invalid.
    }
    try {
      return View.hashResolutions(describeResolutions(view, after)) != view.resolutionHash();
    } catch (DatabaseException error) {
      // As in MySQL, renaming a column that a view reads makes the view invalid.
      return !error.hasCode(SqlError.UNKNOWN_COLUMN) && !error.hasCode(SqlError.INVALID_VIEW);
    }
  }

  static List<String> describeResolutions(View view, Catalog catalog) {
    return Planner.describeResolutions(
        view.parseQuery(),
        createContext(catalog, view.shape().database(), view.shape().collation()));
  }

  private static List<String> getColumnNames(CatalogTable table) {
    return table.definition().columns().stream().map(ColumnDefinition::name).toList();
  }

  private Catalog createCatalog(CatalogObjects contents) {
    return new Catalog(editor.getGeneration(), 0, contents);
  }

  private static PlanContext createContext(
      Catalog catalog, @Nullable String database, Collation collation) {
    return new PlanContext(
        catalog,
        database,
        List.of(),
        false,
        collation,
        new PlanOptions(false, false, false, SessionTimeZone.UTC, ConnectionEncoding.UTF8MB4),
        _ -> {
          throw SqlError.VIEW_WITH_VARIABLE.toException(
              "View's SELECT contains a variable or parameter");
        });
  }

  private void refuseTable(String database, String name) {
    if (editor.findTable(database, name) != null) {
      throw Catalog.createWrongTypeError(database, name, "VIEW");
    }
  }

  private List<ResultColumn> describeQuery(
      Select query, @Nullable String database, Collation collation) {
    if (MetadataQueries.isMetadataQuery(query, database)) {
      throw SqlError.unsupported("a view on " + Catalog.INFORMATION_SCHEMA);
    }
    PlanContext context = createContext(createCatalog(objects.copy()), database, collation);
    Plan plan = Planner.createPlan(query, context);
    if (plan.getAccess() == Plan.Access.LOCK) {
      throw SqlError.unsupported("a locking clause in a view");
    }
    return plan.getColumns();
  }

  private static List<ColumnDefinition> createColumns(
      List<ResultColumn> results, List<String> listedNames) {
    if (!listedNames.isEmpty() && listedNames.size() != results.size()) {
      throw SqlError.COLUMN_LIST_MISMATCH.toException(
          "In definition of view, derived table or common table expression, SELECT list and column names list have different column counts");
    }
    List<ColumnDefinition> columns = new ArrayList<>();
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (ResultColumn result : results) {
      String name =
          !listedNames.isEmpty()
              ? listedNames.get(columns.size())
              : result.name().isEmpty()
                      || result.name().endsWith(" ")
                      || result.name().length() > MAX_COLUMN_NAME_LENGTH
                  ? "Name_exp_" + (columns.size() + 1)
                  : result.name();
      if (!names.add(Names.checkName(name, SqlError.INVALID_COLUMN_NAME, "column"))) {
        throw TableRules.createDuplicateColumnError(name);
      }
      ResultColumn.Origin origin = result.origin();
      ColumnDefinition source =
          origin == null
              ? ColumnDefinition.of(name, result.type(), result.nullable())
              : origin.table().columns().get(origin.column());
      columns.add(
          new ColumnDefinition(
              name,
              result.type(),
              result.nullable(),
              source.isGenerated() ? DefaultKind.NONE : source.defaultKind(),
              source.isGenerated() ? null : source.defaultValue(),
              false,
              false,
              source.comment(),
              null));
    }
    return columns;
  }

  /** As in MySQL, {@code *} stands for the columns that exist now, so the result names them. */
  private static String fixColumns(DdlStatement.CreateView create, List<ResultColumn> results) {
    Select query = create.query();
    if (query.items().stream().noneMatch(Select.AllColumns.class::isInstance)) {
      return create.queryText();
    }
    if (query.distinct()) {
      throw SqlError.unsupported("DISTINCT with * in a view; list the columns");
    }
    // Without a column list, the tables can gain columns later.
    boolean hasColumnList =
        results.stream().map(result -> result.name().toLowerCase(Locale.ROOT)).distinct().count()
            < results.size();
    String names =
        (hasColumnList ? create.columnNames().stream() : results.stream().map(ResultColumn::name))
            .map(name -> "`" + name.replace("`", "``") + "`")
            .collect(Collectors.joining(", "));
    return "SELECT %s FROM (%s) AS `source`%s"
        .formatted(names, create.queryText(), hasColumnList ? " (" + names + ")" : "");
  }
}
