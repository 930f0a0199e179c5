package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;

/**
 * A stored query. It shares ids, names and version keys with tables.
 *
 * @param shape its id, names and columns as they were when it was created; it has no index
 * @param queryText names tables relative to the view's database, and has no {@code *} in its result
 * @param hasColumnList whether the column names differ from those of the query
 */
public record View(
    TableDefinition shape, long version, String queryText, boolean hasColumnList, String definer) {
  public List<String> getColumnNames() {
    return shape.columns().stream().map(ColumnDefinition::name).toList();
  }

  public Select parseQuery() {
    return (Select) Parser.parse(queryText).statement();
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
        definer);
  }

  void writeTo(ByteWriter writer) {
    shape.writeTo(writer);
    writer
        .writeVarLong(version)
        .writeString(queryText)
        .writeBoolean(hasColumnList)
        .writeString(definer);
  }

  static View readFrom(ByteReader reader) {
    return new View(
        TableDefinition.readFrom(reader),
        reader.readVarLong(),
        reader.readString(),
        reader.readBoolean(),
        reader.readString());
  }
}
