package io.cellgate.sql.parser;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.schema.ForeignKey;
import io.cellgate.sql.schema.IndexOptions;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parses CHECK constraints, foreign keys and the expressions of generated columns. */
final class ConstraintParser {
  private final Tokens tokens;
  private final ExpressionParser expressions;

  ConstraintParser(Tokens tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  /** Parses an optional {@code CONSTRAINT [name]}, and returns the name or null. */
  @Nullable String parseName() {
    return tokens.accept("CONSTRAINT") && tokens.isAtIdentifier() ? tokens.readIdentifier() : null;
  }

  /** {@code column} is the column whose definition has the constraint, if any. */
  DdlStatement.AddCheck parseCheck(@Nullable String name, @Nullable String column) {
    tokens.expect("CHECK");
    String text = parseExpressionText();
    boolean isEnforced = tokens.accept("ENFORCED") || !tokens.accept("NOT", "ENFORCED");
    return new DdlStatement.AddCheck(name, text, isEnforced, column);
  }

  /** Parses what follows the AS of a generated column. */
  DdlStatement.Generation parseGeneration() {
    return new DdlStatement.Generation(
        parseExpressionText(), !tokens.accept("VIRTUAL") && tokens.accept("STORED"));
  }

  /** Passes the foreign key, and the index that it may need, to {@code addClause}. */
  void parseForeignKey(@Nullable String name, Consumer<DdlStatement.Alteration> addClause) {
    tokens.expect("FOREIGN", "KEY");
    String indexName = tokens.isAtIdentifier() ? tokens.readIdentifier() : null;
    List<String> columns = tokens.readParenthesizedList(tokens::readIdentifier);
    addClause.accept(
        new DdlStatement.AddKey(
            new DdlStatement.KeySpec(
                DdlStatement.KeyKind.IMPLICIT,
                name == null ? indexName : name,
                columns.stream().map(DdlStatement.KeyPart::ofColumn).toList(),
                IndexOptions.NONE,
                false),
            false));
    addClause.accept(parseReferences(name, columns));
  }

  DdlStatement.AddForeignKey parseReferences(@Nullable String name, List<String> columns) {
    tokens.expect("REFERENCES");
    TableName parent = tokens.readTableName();
    List<String> parentColumns =
        tokens.isAt("(") ? tokens.readParenthesizedList(tokens::readIdentifier) : List.of();
    if (!tokens.accept("MATCH", "SIMPLE")) {
      tokens.refuse("MATCH", "MATCH FULL or MATCH PARTIAL, which MySQL does not enforce");
    }
    ForeignKey.Action onDelete = parseAction("DELETE");
    ForeignKey.Action onUpdate = parseAction("UPDATE");
    return new DdlStatement.AddForeignKey(
        name,
        columns,
        parent,
        parentColumns,
        onDelete == ForeignKey.Action.NO_ACTION ? parseAction("DELETE") : onDelete,
        onUpdate);
  }

  private ForeignKey.Action parseAction(String event) {
    if (!tokens.accept("ON", event) || tokens.accept("NO", "ACTION")) {
      return ForeignKey.Action.NO_ACTION;
    }
    if (tokens.accept("SET")) {
      tokens.refuse("DEFAULT", "ON " + event + " SET DEFAULT, which InnoDB does not apply");
      tokens.expect("NULL");
      return ForeignKey.Action.SET_NULL;
    }
    return ForeignKey.Action.valueOf(tokens.expectAny("RESTRICT", "CASCADE"));
  }

  /** Omits all enclosing parentheses, so that a dump and restore adds none. */
  String parseExpressionText() {
    int depth = Math.max(1, countEnclosingParentheses());
    for (int level = 0; level < depth; level++) {
      tokens.expect("(");
    }
    int firstIndex = tokens.getIndex();
    expressions.parseExpression();
    String text = tokens.getTextSince(firstIndex);
    for (int level = 0; level < depth; level++) {
      tokens.expect(")");
    }
    if (text.indexOf('\uFFFD') >= 0) {
      throw SqlError.unsupported(
          "a stored expression that is not UTF-8; use a hexadecimal literal");
    }
    return text;
  }

  /**
   * Returns how many of the next opening parentheses close together with the first. A subquery
   * keeps its own.
   */
  private int countEnclosingParentheses() {
    int depth = 0;
    while (tokens.getKeyword(depth).equals("(")) {
      depth++;
    }
    int enclosingCount =
        Set.of("SELECT", "WITH").contains(tokens.getKeyword(depth)) ? depth - 1 : depth;
    for (int distance = depth; depth > 0 && !tokens.getType(distance).isTerminator(); distance++) {
      String keyword = tokens.getKeyword(distance);
      if (keyword.equals(")")) {
        depth--;
      } else {
        enclosingCount = Math.min(enclosingCount, depth);
        depth += keyword.equals("(") ? 1 : 0;
      }
    }
    return enclosingCount;
  }
}
