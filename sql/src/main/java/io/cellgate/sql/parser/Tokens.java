package io.cellgate.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.TableName;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The tokens of one statement and a cursor over them, with the steps that all parsers share. */
final class Tokens {
  /** Bounds the memory of one syntax tree. */
  static final int MAX_TOKENS = 2_000_000;

  private static final int MAX_PLACEHOLDERS = 0xFFFF;
  private static final int NOT_A_PARAMETER = -1;

  /** What becomes an {@link Expression.Parameter}. */
  enum ParameterSource {
    NONE,
    PLACEHOLDERS,
    LITERALS
  }

  /** {@code keyword} is the upper-case text of a word or symbol, and empty for other tokens. */
  private record Token(
      TokenType type,
      int start,
      int end,
      String keyword,
      boolean afterComment,
      int parameterIndex) {}

  private static final String[] SINGLE_SYMBOLS =
      IntStream.range(0, 128).mapToObj(Character::toString).toArray(String[]::new);

  private final TableUseRecorder tableUses = new TableUseRecorder();
  private final byte[] text;
  private final Lexer lexer;
  private final List<Token> tokens = new ArrayList<>();
  private final Hints hints;
  private int parameterCount;
  private int tokenParameterIndex = ParsedStatement.NO_PARAMETER;
  private int index;

  Tokens(byte[] text, int start, int end, ParameterSource parameterSource) {
    this.text = text;
    this.lexer = new Lexer(text, start, end);
    LiteralSelector selector = new LiteralSelector(text);
    TokenType type;
    do {
      type = lexer.advance();
      if (tokenParameterIndex < 0 && lexer.getHints().hasTokenPlaceholder()) {
        tokenParameterIndex = parameterCount;
      }
      String keyword = readKeyword(type);
      boolean parameter =
          switch (parameterSource) {
            case NONE -> false;
            case PLACEHOLDERS -> keyword.equals("?");
            case LITERALS -> selector.acceptToken(type, lexer.getStart(), lexer.getEnd());
          };
      tokens.add(
          new Token(
              type,
              lexer.getStart(),
              lexer.getEnd(),
              keyword,
              lexer.isAfterComment(),
              parameter ? parameterCount++ : NOT_A_PARAMETER));
      if (tokens.size() > MAX_TOKENS) {
        throw SqlError.QUERY_MEMORY_EXCEEDED.toException(
            "The statement has more than " + MAX_TOKENS + " tokens");
      }
    } while (!type.isTerminator());
    hints = lexer.getHints();
    while (type == TokenType.SEMICOLON) {
      type = lexer.advance();
    }
    if (type != TokenType.END) {
      throw lexer.createSyntaxError(lexer.getStart(), "expected a single statement");
    }
    if (parameterCount + (hints.hasTokenPlaceholder() ? 1 : 0) > MAX_PLACEHOLDERS) {
      throw SqlError.TOO_MANY_PLACEHOLDERS.toException(
          "The statement has more than " + MAX_PLACEHOLDERS + " placeholders");
    }
  }

  Hints getHints() {
    return hints;
  }

  int getTokenParameterIndex() {
    return tokenParameterIndex;
  }

  int getParameterCount() {
    return parameterCount;
  }

  int getIndex() {
    return index;
  }

  TokenType getType() {
    return peekToken(0).type();
  }

  TokenType getType(int distance) {
    return peekToken(distance).type();
  }

  /** Returns the current word or symbol in upper case, or an empty string for other tokens. */
  String getKeyword() {
    return peekToken(0).keyword();
  }

  String getKeyword(int distance) {
    return peekToken(distance).keyword();
  }

  /** Like {@link #getKeyword(int)}, also for a word after a period, which is an identifier. */
  String getWord(int distance) {
    Token token = peekToken(distance);
    return token.type() == TokenType.IDENTIFIER
        ? getText(token.start(), token.end()).toUpperCase(Locale.ROOT)
        : token.keyword();
  }

  boolean isAfterComment() {
    return peekToken(0).afterComment();
  }

  /** Returns whether nothing separates the current token from the previous one. */
  boolean isAdjacent() {
    return peekToken(0).start() == peekToken(-1).end();
  }

  /** Returns whether the next tokens are {@code keywords}. */
  boolean isAt(String... keywords) {
    for (int distance = 0; distance < keywords.length; distance++) {
      if (!getKeyword(distance).equals(keywords[distance])) {
        return false;
      }
    }
    return true;
  }

  boolean isAtIdentifier() {
    return getType() == TokenType.IDENTIFIER
        || (getType() == TokenType.WORD && !Keywords.RESERVED.contains(getKeyword()));
  }

  /** Consumes the current token and returns its keyword. */
  String advance() {
    String keyword = getKeyword();
    index++;
    return keyword;
  }

  /** Consumes the sequence {@code keywords} if it is next. */
  boolean accept(String... keywords) {
    boolean found = isAt(keywords);
    if (found) {
      index += keywords.length;
    }
    return found;
  }

  /** Consumes one of {@code alternatives} if it is next. */
  boolean acceptAny(String... alternatives) {
    for (String keyword : alternatives) {
      if (accept(keyword)) {
        return true;
      }
    }
    return false;
  }

  void expect(String... keywords) {
    for (String keyword : keywords) {
      expectAny(keyword);
    }
  }

  /** Consumes one of {@code alternatives} and returns it. */
  String expectAny(String... alternatives) {
    String keyword = getKeyword();
    if (!acceptAny(alternatives)) {
      throw createError("'" + String.join("' or '", alternatives) + "'");
    }
    return keyword;
  }

  void expectEnd() {
    if (!getType().isTerminator()) {
      throw createError("the end of the statement");
    }
  }

  /** Throws error 1235 for {@code feature} if {@code keyword} is next. */
  void refuse(String keyword, String feature) {
    if (isAt(keyword)) {
      throw SqlError.unsupported(feature);
    }
  }

  String readIdentifier() {
    if (!isAtIdentifier()) {
      throw createSyntaxError("expected an identifier");
    }
    return readName();
  }

  /** Reads any word, a quoted identifier or a string. */
  String readName() {
    Token token = peekToken(0);
    if (token.type() == TokenType.STRING) {
      return readString();
    }
    if (token.type() != TokenType.WORD && token.type() != TokenType.IDENTIFIER) {
      throw createError("a name");
    }
    index++;
    return text[token.start()] == '`'
        ? new String(Literals.unquote(text, token.start(), token.end()), UTF_8)
        : getText(token.start(), token.end());
  }

  String readLowerCaseName() {
    return readName().toLowerCase(Locale.ROOT);
  }

  /** Reads the name of a table or view, and records it for the check of the account's rights. */
  TableName readTableName() {
    int firstIndex = index;
    TableName name = readTableAlias();
    tableUses.recordName(name, firstIndex);
    return name;
  }

  TableUseRecorder getTableUses() {
    return tableUses;
  }

  /** Reads a reference to a table that the statement names elsewhere. */
  TableName readTableAlias() {
    String first = readIdentifier();
    return accept(".") ? new TableName(first, readIdentifier()) : new TableName(null, first);
  }

  /** Reads a literal or a parameter. Returns null if neither is next. */
  @Nullable Expression acceptValue() {
    Token token = peekToken(0);
    if (token.parameterIndex() != NOT_A_PARAMETER) {
      index++;
      return new Expression.Parameter(token.parameterIndex());
    }
    return token.type().isLiteral() ? readConstant(token.type()) : null;
  }

  /** Reads a literal whose value becomes part of the syntax tree. */
  Literal readConstant(TokenType expectedType) {
    Token token = peekToken(0);
    if (token.type() != expectedType) {
      throw createError("a literal of type " + expectedType);
    }
    if (token.parameterIndex() != NOT_A_PARAMETER) {
      throw SqlError.unsupported(
          "the literal " + getText(token.start(), token.end()) + " at this position");
    }
    index++;
    return Literals.decode(expectedType, text, token.start(), token.end());
  }

  String readString() {
    return readConstant(TokenType.STRING).getString();
  }

  long readInteger(long maxValue) {
    Literal literal = readConstant(TokenType.INTEGER);
    if (literal.kind() != Literal.Kind.INTEGER || literal.getLong() > maxValue) {
      throw lexer.createSyntaxError(peekToken(-1).start(), "expected an integer up to " + maxValue);
    }
    return literal.getLong();
  }

  /** Reads one or more elements separated by commas. */
  <T> List<T> readList(Supplier<T> readElement) {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(readElement.get());
    } while (accept(","));
    return List.copyOf(elements);
  }

  <T> List<T> readParenthesizedList(Supplier<T> readElement) {
    expect("(");
    List<T> elements = readList(readElement);
    expect(")");
    return elements;
  }

  /** Like {@link #readParenthesizedList}, but the list can be empty. */
  <T> List<T> readArguments(Supplier<T> readElement) {
    return accept("(", ")") ? List.of() : readParenthesizedList(readElement);
  }

  /** Returns the text consumed since {@code firstIndex}, without comments, as in the shape. */
  String getTextSince(int firstIndex) {
    StringBuilder builder = new StringBuilder();
    for (int next = firstIndex; next < index; next++) {
      Token token = tokens.get(next);
      if (next > firstIndex) {
        builder.append(
            token.afterComment() ? " " : getText(tokens.get(next - 1).end(), token.start()));
      }
      builder.append(getText(token.start(), token.end()));
    }
    return builder.toString();
  }

  /** Returns the offset in the text at which the token at {@code tokenIndex} starts. */
  int getStartOffset(int tokenIndex) {
    return tokens.get(tokenIndex).start();
  }

  int getEndOffset(int tokenIndex) {
    return tokens.get(tokenIndex).end();
  }

  /** Returns the error for finding the current token instead of {@code expected}. */
  DatabaseException createError(String expected) {
    return Keywords.UNSUPPORTED.contains(getKeyword())
        ? createUnsupportedError("")
        : createSyntaxError("expected " + expected);
  }

  /** Returns error 1235 for {@code prefix} and the current word, or 1064 if it is not a word. */
  DatabaseException createUnsupportedError(String prefix) {
    return getType() == TokenType.WORD
        ? SqlError.unsupported(prefix + getKeyword())
        : createSyntaxError("expected a keyword");
  }

  DatabaseException createSyntaxError(String reason) {
    return lexer.createSyntaxError(peekToken(0).start(), reason);
  }

  private Token peekToken(int distance) {
    return tokens.get(Math.min(index + distance, tokens.size() - 1));
  }

  private String readKeyword(TokenType type) {
    int start = lexer.getStart();
    int length = lexer.getEnd() - start;
    if (type == TokenType.SYMBOL && length == 1) {
      return SINGLE_SYMBOLS[text[start]];
    }
    // Decoding as ASCII keeps Unicode case mapping from turning an identifier into a keyword.
    return type == TokenType.WORD || type == TokenType.SYMBOL
        ? new String(text, start, length, StandardCharsets.US_ASCII).toUpperCase(Locale.ROOT)
        : "";
  }

  private String getText(int start, int end) {
    return new String(text, start, end - start, UTF_8);
  }
}
