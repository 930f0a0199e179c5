package io.cellgate.sql.metadata;

import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.Database;
import io.cellgate.sql.catalog.View;
import io.cellgate.sql.parser.QualifiedQuery;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What SHOW and information_schema say about views. */
final class ViewTables {
  private static final int TABLES_COLUMN_COUNT = 21;

  private ViewTables() {}

  /** Returns a row of information_schema.TABLES, most of whose columns are NULL for a view. */
  static @Nullable Object[] createTableRow(TableDefinition shape) {
    @Nullable Object[] row =
        Arrays.copyOf(
            new Object[] {SchemaTables.CATALOG_NAME, shape.database(), shape.name(), "VIEW"},
            TABLES_COLUMN_COUNT);
    row[TABLES_COLUMN_COUNT - 1] = "VIEW";
    return row;
  }

  static MetadataTable describeViews(Catalog catalog) {
    MetadataTable result =
        new MetadataTable(
            """
            TABLE_CATALOG TABLE_SCHEMA TABLE_NAME VIEW_DEFINITION CHECK_OPTION IS_UPDATABLE DEFINER SECURITY_TYPE
            CHARACTER_SET_CLIENT COLLATION_CONNECTION
            """);
    for (Database database : catalog.getDatabases()) {
      for (View view : catalog.getViews(database.name())) {
        Collation collation = view.shape().collation();
        result.addRow(
            SchemaTables.CATALOG_NAME,
            database.name(),
            view.shape().name(),
            view.queryText().isEmpty()
                ? ""
                : QualifiedQuery.addDatabase(view.queryText(), database.name()),
            "NONE",
            "NO",
            view.definer() + "@%",
            "INVOKER",
            Collation.DEFAULT.getCharacterSet(),
            collation.getName());
      }
    }
    return result;
  }

  /**
   * Returns what follows CREATE. Dump programs cut this text at "ALGORITHM" and "DEFINER", so it
   * has MySQL's layout. As in MySQL, it omits {@code currentDatabase} if the view needs no other,
   * so that a dump that is loaded under another name reads its own tables.
   */
  static String formatView(View view, @Nullable String currentDatabase) {
    String database = view.shape().database();
    boolean isCurrent = database.equals(currentDatabase);
    String columnList =
        view.getColumnNames().stream()
            .map(CreateStatements::quoteIdentifier)
            .collect(Collectors.joining(",", " (", ")"));
    return "ALGORITHM=UNDEFINED DEFINER=%s@`%%` SQL SECURITY INVOKER VIEW %s%s AS %s"
        .formatted(
            CreateStatements.quoteIdentifier(view.definer()),
            (isCurrent ? "" : CreateStatements.quoteIdentifier(database) + ".")
                + CreateStatements.quoteIdentifier(view.shape().name()),
            view.hasColumnList() ? columnList : "",
            isCurrent
                ? QualifiedQuery.removeDatabase(view.queryText(), database)
                : QualifiedQuery.addDatabase(view.queryText(), database));
  }

  static MetadataTable describeDefinition(View view, @Nullable String currentDatabase) {
    Collation collation = view.shape().collation();
    return MetadataTable.ofRow(
        List.of("View", "Create View", "character_set_client", "collation_connection"),
        view.shape().name(),
        "CREATE " + formatView(view, currentDatabase),
        Collation.DEFAULT.getCharacterSet(),
        collation.getName());
  }
}
