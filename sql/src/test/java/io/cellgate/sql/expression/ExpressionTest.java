package io.cellgate.sql.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.TypeName;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.TypeNames;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

class ExpressionTest {
  @TestFactory
  Stream<DynamicTest> expressionsHaveTheirDocumentedResults() throws IOException {
    try (InputStream cases = getClass().getResourceAsStream("expressions.txt")) {
      return new String(cases.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .map(line -> line.split(" => ", 2))
          .map(parts ->
              DynamicTest.dynamicTest(
                  parts[0],
                  () -> assertThat(evaluateCase(parts[0])).as(parts[0]).isEqualTo(parts[1])));
    }
  }

  @Test
  void columnStaysBareOnlyIfItsKeyOrderIsThatOfTheComparison() {
    for (String condition :
        List.of("c = 1", "c < 1.5", "c = '7'", "c = 7e0", "c IN (1, '2', NULL)")) {
      assertThat(bindFirstOperand(SqlType.BIGINT, condition))
          .as(condition)
          .isInstanceOf(ColumnSlot.class);
    }
    assertThat(bindFirstOperand(SqlType.DATE, "c >= '2024-01-01 12:00:00'"))
        .isInstanceOf(ColumnSlot.class);
    assertThat(bindFirstOperand(SqlType.ofString(Collation.BIN), "c = 'a'"))
        .isInstanceOf(ColumnSlot.class);
    assertThat(bindFirstOperand(SqlType.STRING, "c = 1")).isInstanceOf(Call.class);
    assertThat(bindFirstOperand(SqlType.STRING, "c = 'a' COLLATE utf8mb4_bin"))
        .isInstanceOf(Call.class);
    assertThat(bindFirstOperand(resolveType("ENUM('b','a')"), "c < 'b'")).isInstanceOf(Call.class);
  }

  @Test
  void foldingKeepsResultsAndDefersErrors() {
    for (String condition :
        List.of(
            "c IN (5, 1.0, '3', 9, -2)",
            "c IN (5, NULL, 1)",
            "IF(c > 99, 1e308 * 10, c + (1 + 2))")) {
      BoundExpression expression =
          new Binder(new TestScope(SqlType.BIGINT)).bind(Parser.parseExpression(condition));
      BoundExpression folded = ConstantFolding.fold(expression, new Object[0]);
      assertThat(folded).isNotEqualTo(expression);
      for (Long value : Arrays.asList(null, -3L, -2L, 1L, 2L, 3L, 5L, 9L, 10L)) {
        assertThat(folded.evaluate(_ -> value, new Object[0]))
            .as("%s for %s", condition, value)
            .isEqualTo(expression.evaluate(_ -> value, new Object[0]));
      }
    }
  }

  @Test
  void exponentialRewriteIsRefused() {
    assertThat(evaluateCase("NULLIF(".repeat(25) + "1" + ", 2)".repeat(25)))
        .isEqualTo("error 1235");
  }

  private static BoundExpression bindFirstOperand(SqlType columnType, String condition) {
    return new Binder(new TestScope(columnType))
        .bind(Parser.parseExpression(condition))
        .getOperands()
        .getFirst();
  }

  private static String evaluateCase(String text) {
    return new Warnings()
        .setStrict(text.contains(" <- ") || text.startsWith("strict "))
        .callCollecting(() -> evaluateInScope(text));
  }

  private static String evaluateInScope(String text) {
    String[] assignment = text.split(" <- ", 2);
    Binder binder = new Binder(new TestScope(SqlType.NULL));
    try {
      if (assignment.length > 1) {
        SqlType type = resolveType(assignment[0]);
        Object value =
            evaluateRemotely(binder.bindAssignment(Parser.parseExpression(assignment[1]), type));
        return TextFormat.formatString(type, Assignment.convert(type, value, "c"));
      }
      BoundExpression expression =
          binder.bind(Parser.parseExpression(text.replaceFirst("^strict ", "")));
      Object value = evaluateRemotely(expression);
      return value == null ? "NULL" : TextFormat.formatString(expression.type(), value);
    } catch (DatabaseException exception) {
      return "error " + exception.getCode();
    }
  }

  /** Evaluates a serialized copy, as a node does. */
  private static Object evaluateRemotely(BoundExpression expression) {
    ByteWriter writer = new ByteWriter();
    expression.writeTo(writer);
    return BoundExpression.readFrom(new ByteReader(writer.toByteArray()))
        .evaluate(Row.EMPTY, new Object[0]);
  }

  private static SqlType resolveType(String declaration) {
    DdlStatement.CreateTable create =
        (DdlStatement.CreateTable)
            Parser.parse("CREATE TABLE t (c " + declaration + ")").statement();
    TypeName name = create.columns().getFirst().type();
    return TypeNames.resolve(
        name.name(), name.arguments(), name.unsigned(), name.members(), Collation.DEFAULT);
  }
}
