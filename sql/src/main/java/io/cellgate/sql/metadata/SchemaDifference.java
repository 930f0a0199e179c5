package io.cellgate.sql.metadata;

import static io.cellgate.sql.metadata.CreateStatements.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.Database;
import io.cellgate.sql.catalog.LoggedDdl;
import io.cellgate.sql.catalog.View;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the MySQL statements that turn one catalog into the next, for the binlog. They must run
 * with {@code foreign_key_checks = 0}. See journal/binlog.md for why the client's text is not used.
 */
public final class SchemaDifference {
  /** One table or view, before and after the change. */
  private record Pair(TableDefinition before, TableDefinition after) {}

  private final Catalog before;
  private final Catalog after;
  private final List<LoggedDdl.Statement> statements = new ArrayList<>();
  private final List<Pair> tablePairs = new ArrayList<>();
  private final List<Pair> viewPairs = new ArrayList<>();

  private SchemaDifference(Catalog before, Catalog after) {
    this.before = before;
    this.after = after;
  }

  /** Returns no statement for a change that MySQL would not show, such as the start of a job. */
  public static List<LoggedDdl.Statement> listStatements(Catalog before, Catalog after) {
    SchemaDifference difference = new SchemaDifference(before, after);
    difference.addStatements();
    return difference.statements;
  }

  private void addStatements() {
    Map<Long, TableDefinition> newTables = indexById(after, Catalog::getTables);
    Map<Long, TableDefinition> newViews = indexById(after, SchemaDifference::listViewShapes);
    List<TableDefinition> droppedTables = new ArrayList<>();
    List<TableDefinition> droppedViews = new ArrayList<>();
    for (TableDefinition table : indexById(before, Catalog::getTables).values()) {
      addPair(table, removeSuccessor(table, newTables), tablePairs, droppedTables);
    }
    for (TableDefinition view : indexById(before, SchemaDifference::listViewShapes).values()) {
      addPair(view, removeSuccessor(view, newViews), viewPairs, droppedViews);
    }
    addDatabaseChanges();
    addDrop("VIEW", droppedViews);
    addDrop("TABLE", droppedTables);
    List<TableDifference> alterations =
        tablePairs.stream()
            .filter(pair -> !pair.before.equals(pair.after))
            .map(pair -> new TableDifference(pair.before, pair.after))
            .toList();
    alterations.forEach(table -> addAlter(table.getBefore(), table.listConstraintDrops()));
    addRenames();
    tablePairs.forEach(this::addTruncateOrCounter);
    alterations.forEach(table -> addAlter(table.getAfter(), table.listDefinitionChanges()));
    newTables.values().forEach(this::addCreateTable);
    alterations.forEach(table -> addAlter(table.getAfter(), table.listConstraintAdditions()));
    viewPairs.stream().filter(this::hasNewQuery).map(Pair::after).forEach(this::addCreateView);
    newViews.values().forEach(this::addCreateView);
  }

  private static List<TableDefinition> listViewShapes(Catalog catalog, String database) {
    return catalog.getViews(database).stream().map(View::shape).toList();
  }

  private static Map<Long, TableDefinition> indexById(
      Catalog catalog, BiFunction<Catalog, String, List<TableDefinition>> listObjects) {
    Map<Long, TableDefinition> objects = new LinkedHashMap<>();
    for (Database database : catalog.getDatabases()) {
      listObjects.apply(catalog, database.name()).forEach(table -> objects.put(table.id(), table));
    }
    return objects;
  }

  private static void addPair(
      TableDefinition table,
      @Nullable TableDefinition successor,
      List<Pair> pairs,
      List<TableDefinition> dropped) {
    if (successor == null) {
      dropped.add(table);
    } else {
      pairs.add(new Pair(table, successor));
    }
  }

  /** A key change gives a table the id of its copy, and emptying it gives it a new id. */
  private static @Nullable TableDefinition removeSuccessor(
      TableDefinition table, Map<Long, TableDefinition> candidates) {
    TableDefinition copy = table.findCopy();
    TableDefinition successor = candidates.remove(table.id());
    if (successor == null && copy != null) {
      successor = candidates.remove(copy.id());
    }
    return successor != null
        ? successor
        : candidates.values().stream()
            .filter(candidate -> formatName(candidate).equals(formatName(table)))
            .findFirst()
            .map(namesake -> candidates.remove(namesake.id()))
            .orElse(null);
  }

  private void addDatabaseChanges() {
    Map<String, Database> oldDatabases = new HashMap<>();
    before.getDatabases().forEach(database -> oldDatabases.put(database.name(), database));
    for (Database database : after.getDatabases()) {
      Database old = oldDatabases.remove(database.name());
      if (old == null) {
        addStatement(database.name(), CreateStatements.formatDatabase(database, false));
      } else if (!old.equals(database)) {
        addStatement(
            database.name(),
            "ALTER DATABASE %s CHARACTER SET %s COLLATE %s"
                .formatted(
                    quoteIdentifier(database.name()),
                    database.collation().getCharacterSet(),
                    database.collation().getName()));
      }
    }
    oldDatabases.keySet().stream()
        .sorted()
        .forEach(name -> addStatement(name, "DROP DATABASE " + quoteIdentifier(name)));
  }

  /** Omits the objects of a dropped database. */
  private void addDrop(String kind, List<TableDefinition> dropped) {
    Set<String> databases =
        after.getDatabases().stream().map(Database::name).collect(Collectors.toSet());
    List<TableDefinition> objects =
        dropped.stream().filter(table -> databases.contains(table.database())).toList();
    if (!objects.isEmpty()) {
      addStatement(
          objects.getFirst().database(),
          "DROP " + kind + " " + join(objects, SchemaDifference::formatName));
    }
  }

  /** One statement, which is atomic. If a new name is also an old one, all pass a third name. */
  private void addRenames() {
    List<Pair> renames =
        Stream.concat(tablePairs.stream(), viewPairs.stream())
            .filter(pair -> !formatName(pair.before).equals(formatName(pair.after)))
            .toList();
    if (renames.isEmpty()) {
      return;
    }
    Set<String> oldNames =
        renames.stream().map(pair -> formatName(pair.before)).collect(Collectors.toSet());
    Function<Pair, String> getThirdName =
        pair ->
            quoteIdentifier(pair.before.database())
                + "."
                + quoteIdentifier("_cellgate_rename_" + pair.before.id());
    String clauses =
        renames.stream().anyMatch(pair -> oldNames.contains(formatName(pair.after)))
            ? join(renames, pair -> formatName(pair.before) + " TO " + getThirdName.apply(pair))
                + ", "
                + join(renames, pair -> getThirdName.apply(pair) + " TO " + formatName(pair.after))
            : join(renames, pair -> formatName(pair.before) + " TO " + formatName(pair.after));
    addStatement(renames.getFirst().before.database(), "RENAME TABLE " + clauses);
  }

  private void addTruncateOrCounter(Pair pair) {
    TableDefinition copy = pair.before.findCopy();
    long start = after.getAutoIncrementStart(pair.after);
    if (pair.after.id() != pair.before.id() && (copy == null || pair.after.id() != copy.id())) {
      addStatement(pair.after.database(), "TRUNCATE TABLE " + quoteIdentifier(pair.after.name()));
    } else if (start != before.getAutoIncrementStart(pair.before)) {
      addAlter(pair.after, List.of("AUTO_INCREMENT = " + Long.toUnsignedString(start)));
    }
  }

  private void addAlter(TableDefinition table, List<String> clauses) {
    if (!clauses.isEmpty()) {
      addStatement(
          table.database(),
          "ALTER TABLE " + quoteIdentifier(table.name()) + " " + String.join(", ", clauses));
    }
  }

  private void addCreateTable(TableDefinition table) {
    addStatement(
        table.database(),
        CreateStatements.formatTable(
            table, false, after.getAutoIncrementStart(table), TableDifference.TIME_ZONE));
  }

  private boolean hasNewQuery(Pair pair) {
    View oldView = getView(before, pair.before);
    View newView = getView(after, pair.after);
    return !oldView.queryText().equals(newView.queryText())
        || !oldView.getColumnNames().equals(newView.getColumnNames());
  }

  private void addCreateView(TableDefinition shape) {
    addStatement(
        shape.database(),
        "CREATE OR REPLACE " + ViewTables.formatView(getView(after, shape), shape.database()));
  }

  private static View getView(Catalog catalog, TableDefinition shape) {
    return requireNonNull(catalog.findView(shape.database(), shape.name()));
  }

  private void addStatement(String database, String text) {
    statements.add(new LoggedDdl.Statement(database, text));
  }

  private static String formatName(TableDefinition table) {
    return quoteIdentifier(table.database()) + "." + quoteIdentifier(table.name());
  }

  private static <T> String join(List<T> elements, Function<T, String> format) {
    return elements.stream().map(format).collect(Collectors.joining(", "));
  }
}
