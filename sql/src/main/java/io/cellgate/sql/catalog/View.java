package io.cellgate.sql.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.GrantScope;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32C;

/**
 * A stored query. It shares ids, names and version keys with tables.
 *
 * @param shape its id, names and columns as they were when it was created; it has no index
 * @param queryText names tables relative to the view's database, and has no {@code *} in its result
 * @param hasColumnList whether the column names differ from those of the query
 * @param resolutionHash from {@link #hashResolutions} at creation
 */
public record View(
    TableDefinition shape,
    long version,
    String queryText,
    boolean hasColumnList,
    String definer,
    int resolutionHash) {
  /**
   * Views store the result, so a change of these descriptions needs a new catalog format. Their
   * order is that of the binder, and does not count.
   */
  static int hashResolutions(List<String> resolutions) {
    CRC32C checksum = new CRC32C();
    resolutions.stream()
        .map(text -> text.toLowerCase(Locale.ROOT) + '\0')
        .distinct()
        .sorted()
        .forEach(text -> checksum.update(text.getBytes(UTF_8)));
    return (int) checksum.getValue();
  }

  /**
   * Throws error 1356 unless the names in the query had the same {@code resolutions} at creation.
   */
  public void requireResolutions(List<String> resolutions) {
    if (hashResolutions(resolutions) != resolutionHash) {
      throw SqlError.INVALID_VIEW.toException(
          "View '%s.%s' would change its meaning with the current columns of its tables; create it again"
              .formatted(shape.database(), shape.name()));
    }
  }

  /**
   * Throws error 1356 if the query would define another view in {@code catalog}, as when a dump is
   * restored.
   */
  public void checkDefinition(Catalog catalog) {
    List<String> resolutions;
    try {
      resolutions = ViewEditor.describeResolutions(this, catalog);
    } catch (DatabaseException _) {
      return; // The query defines no view at all.
    }
    requireResolutions(resolutions);
  }

  public List<String> getColumnNames() {
    return shape.columns().stream().map(ColumnDefinition::name).toList();
  }

  public Select parseQuery() {
    return (Select) Parser.parse(queryText).statement();
  }

  /** Lists the tables and views that the query names. */
  List<GrantScope> listQueriedTables() {
    return Parser.parse(queryText).tableUses().stream()
        .map(use ->
            new GrantScope(
                requireNonNullElse(use.name().database(), shape.database()), use.name().name()))
        .toList();
  }

  /** Returns a copy, only for display, for an account that may not read all its tables. */
  View withoutQuery() {
    return new View(shape, version, "", hasColumnList, definer, resolutionHash);
  }

  /** Throws error 1345 for the result of {@link #withoutQuery}. */
  public void requireVisibleQuery() {
    if (queryText.isEmpty()) {
      throw SqlError.VIEW_NOT_EXPLAINABLE.toException(
          "EXPLAIN/SHOW can not be issued; lacking privileges for underlying table");
    }
  }

  /** Throws error 1142 for the result of {@link #withoutQuery}. */
  public void requireReadableTables() {
    if (queryText.isEmpty()) {
      throw SqlError.COMMAND_DENIED.toException(
          "Command denied for view '%s.%s': every view is SQL SECURITY INVOKER, so it needs SELECT on all tables that the view reads"
              .formatted(shape.database(), shape.name()));
    }
  }

  public TableGuard getGuard() {
    return new TableGuard(shape.id(), version);
  }

  View rename(String name, long newVersion) {
    return new View(
        new TableDefinition(
            shape.id(),
            shape.database(),
            name,
            shape.columns(),
            List.of(),
            0,
            shape.collation(),
            ""),
        newVersion,
        queryText,
        hasColumnList,
        definer,
        resolutionHash);
  }

  void writeTo(ByteWriter writer) {
    shape.writeTo(writer);
    writer
        .writeVarLong(version)
        .writeString(queryText)
        .writeBoolean(hasColumnList)
        .writeString(definer)
        .writeInt(resolutionHash);
  }

  static View readFrom(ByteReader reader) {
    return new View(
        TableDefinition.readFrom(reader),
        reader.readVarLong(),
        reader.readString(),
        reader.readBoolean(),
        reader.readString(),
        reader.readInt());
  }
}
