package io.cellgate.cli.differential;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates writes with at most one cause of failure, so that the error code is defined. */
final class WriteGenerator {
  private final Random random;
  private final Table table;
  private final ExpressionGenerator expressions;

  WriteGenerator(Random random, Table table) {
    this.random = random;
    this.table = table;
    expressions = new ExpressionGenerator(random, table.columns());
  }

  String generateWrite() {
    Column column = expressions.choose(table.getValueColumns());
    String update = "UPDATE " + table.name() + " SET " + column.name() + " = ";
    return switch (random.nextInt(13)) {
      case 0, 1 -> generateInsert("INSERT", 1 + random.nextInt(3));
      case 2 -> generateInsert(expressions.expand("REPLACE|INSERT IGNORE"), 1 + random.nextInt(3));
      case 3 ->
          generateInsert("INSERT", 1 + random.nextInt(2))
              + " ON DUPLICATE KEY UPDATE %s = %s"
                  .formatted(
                      column.name(),
                      // MySQL can count a row as affected when NULL replaces NULL.
                      column.nullable()
                          ? expressions.choose(column.getValidLiterals())
                          : "VALUES(" + column.name() + ")");
      case 4, 5 ->
          "REPLACE INTO %s VALUES %s"
              .formatted(table.name(), generateRow(expressions.choose(table.columns())));
      case 6 -> generatePartialInsert(column);
      case 7 ->
          "DELETE FROM "
              + table.name()
              + " WHERE "
              + expressions.generateSeekCondition()
              + " AND "
              + expressions.expand("{condition}")
              + generateLimit();
      case 8 ->
          update
              + generateValidLiteral(column)
              + QueryGenerator.generateWhere(random, expressions)
              + generateLimit();
      case 9 -> {
        Column key = expressions.choose(table.getPrimaryKey());
        yield "UPDATE %s SET %s = %s%s LIMIT 1"
            .formatted(table.name(), key.name(), generateValidLiteral(key), generateOrder());
      }
      case 10 -> update + generateMixedValue(column) + generateOrder() + " LIMIT 1";
      default ->
          update
              + generateValueExpression(column)
              + " WHERE "
              + expressions.generateSeekCondition()
              + generateOrder()
              + " LIMIT 1";
    };
  }

  String generateInsert(String verb, int rowCount) {
    return "%s INTO %s VALUES %s"
        .formatted(
            verb,
            table.name(),
            Stream.generate(() -> generateRow(null))
                .limit(rowCount)
                .collect(Collectors.joining(", ")));
  }

  private String generatePartialInsert(Column omitted) {
    List<Column> columns =
        table.columns().stream().filter(column -> !column.equals(omitted)).toList();
    return "INSERT INTO %s (%s) VALUES (%s)"
        .formatted(
            table.name(),
            Table.joinNames(columns),
            columns.stream().map(this::generateValidLiteral).collect(Collectors.joining(", ")));
  }

  /** Only {@code boundaryColumn}, which may be null, gets a value that it might refuse. */
  private String generateRow(Column boundaryColumn) {
    return table.columns().stream()
        .map(column ->
            column.equals(boundaryColumn)
                ? generateBoundaryLiteral(column)
                : generateValidLiteral(column))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private String generateBoundaryLiteral(Column column) {
    return random.nextInt(8) == 0
        ? "NULL"
        : expressions.choose(column.domain().getBoundaryLiterals());
  }

  private String generateValueExpression(Column column) {
    String value = expressions.generateExpression(column.domain());
    if (column.isEnum()) {
      return "CONCAT(" + value + ")";
    }
    // For NULL from a JSON function in a NOT NULL column, MySQL reports truncated data.
    return column.domain() == Domain.JSON && !column.nullable()
        ? "IFNULL(" + value + ", " + column.name() + ")"
        : value;
  }

  private String generateMixedValue(Column column) {
    // A BINARY value can end with a space and NUL, which MySQL groups apart from an equal string.
    List<Column> sources =
        table.columns().stream()
            .filter(
                source -> column.domain() != Domain.STRING || !source.type().startsWith("BINARY"))
            .toList();
    return column.domain() == Domain.JSON
        ? generateValidLiteral(column)
        : new MixedTypeGenerator(random, sources).generateOperand();
  }

  private String generateValidLiteral(Column column) {
    return column.nullable() && random.nextInt(6) == 0
        ? "NULL"
        : expressions.choose(column.getValidLiterals());
  }

  private String generateLimit() {
    return random.nextInt(3) == 0 ? generateOrder() + " LIMIT 2" : "";
  }

  private String generateOrder() {
    return " ORDER BY "
        + Table.joinNames(table.getPrimaryKey())
        + " "
        + expressions.expand("ASC|DESC");
  }
}
