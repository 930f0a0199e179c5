package io.cellgate.sql.parser;

import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.Statement;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a latin1 statement keeps its meaning in UTF-8. In MySQL its strings stay latin1,
 * which shows wherever their bytes or their own collation matter: in LENGTH, a hash, a password or
 * a comparison of two literals.
 */
public final class ConvertedText {
  private static final Set<String> CHARACTER_FUNCTIONS = Set.of("CONCAT", "CHAR_LENGTH");

  private ConvertedText() {}

  /**
   * Returns whether every non-ASCII string in {@code text}, which is UTF-8, is only stored,
   * returned or compared with a column. The caller must ensure that no such column is binary.
   */
  public static boolean keepsMeaning(byte[] text) {
    Statement statement = Parser.parse(text).statement();
    long byteCount = 0;
    boolean hasDefault = false;
    boolean isAfterDefault = false;
    Lexer lexer = new Lexer(text, 0, text.length);
    for (TokenType type = lexer.advance(); !type.isTerminator(); type = lexer.advance()) {
      long tokenByteCount = countNonAsciiBytes(text, lexer.getStart(), lexer.getEnd());
      if (type == TokenType.STRING && tokenByteCount > 0) {
        if (!Lexer.isStringQuote(text[lexer.getStart()])) {
          return false; // An introducer reinterprets the client's bytes.
        }
        byteCount += tokenByteCount;
        hasDefault |= isAfterDefault;
      }
      if (type != TokenType.SYMBOL) {
        isAfterDefault = Lexer.matches(text, lexer.getStart(), lexer.getEnd(), "DEFAULT");
      }
    }
    if (statement instanceof DdlStatement.CreateTable
        || statement instanceof DdlStatement.AlterTable) {
      return !hasDefault; // Its column may be binary.
    }
    return byteCount == findValues(statement).mapToLong(ConvertedText::countValueBytes).sum();
  }

  /** Returns the expressions that {@code statement} stores, returns or compares with a column. */
  private static Stream<Expression> findValues(Statement statement) {
    return switch (statement) {
      case Statement.Insert insert ->
          Stream.concat(
              insert.rows().stream().flatMap(List::stream), findAssigned(insert.onDuplicateKey()));
      case Statement.Update update ->
          Stream.concat(findAssigned(update.assignments()), findCompared(update.where()));
      case Statement.Delete delete -> findCompared(delete.where());
      // HAVING could pass a selected string to any function, by its alias.
      case Select select when select.having() == null ->
          Stream.concat(
              select.items().stream()
                  .filter(Select.Output.class::isInstance)
                  .map(item -> ((Select.Output) item).expression()),
              findCompared(select.where()));
      case Select select -> findCompared(select.where());
      case Statement.Explain explain -> findValues(explain.statement());
      default -> Stream.empty();
    };
  }

  private static Stream<Expression> findAssigned(List<Statement.Assignment> assignments) {
    return assignments.stream().map(Statement.Assignment::value);
  }

  private static Stream<Expression> findCompared(@Nullable Expression condition) {
    return switch (condition) {
      case Expression.And and -> and.operands().stream().flatMap(ConvertedText::findCompared);
      case Expression.Or or -> or.operands().stream().flatMap(ConvertedText::findCompared);
      case Expression.Unary unary -> findCompared(unary.operand());
      case Expression.Binary(var _, Expression.Column _, var value) -> Stream.of(value);
      case Expression.Binary(var _, var value, Expression.Column _) -> Stream.of(value);
      case Expression.In(Expression.Column _, var candidates) -> candidates.stream();
      case Expression.Between(Expression.Column _, var low, var high) -> Stream.of(low, high);
      case Expression.Like(Expression.Column _, var pattern, var _) -> Stream.of(pattern);
      case null, default -> Stream.empty();
    };
  }

  private static long countValueBytes(Expression value) {
    return switch (value) {
      case Literal literal when literal.kind() == Literal.Kind.STRING ->
          countNonAsciiBytes(literal.getBytes(), 0, literal.getBytes().length);
      case Expression.Call call
          when CHARACTER_FUNCTIONS.contains(call.name())
              && call.arguments().stream().allMatch(ConvertedText::isStringOrColumn) ->
          call.arguments().stream().mapToLong(ConvertedText::countValueBytes).sum();
      default -> 0;
    };
  }

  private static boolean isStringOrColumn(Expression argument) {
    return argument instanceof Expression.Column
        || (argument instanceof Literal literal && literal.kind() == Literal.Kind.STRING);
  }

  private static long countNonAsciiBytes(byte[] text, int start, int end) {
    return IntStream.range(start, end).filter(index -> text[index] < 0).count();
  }
}
