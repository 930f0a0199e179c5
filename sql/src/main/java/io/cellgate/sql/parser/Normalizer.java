package io.cellgate.sql.parser;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.parser.ScannedPrefixes.Prefix;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns a text statement into a shape and literal values in one pass, so that it is parsed and
 * planned once per shape. Not thread-safe.
 */
public final class Normalizer {
  /** Larger statements are mostly bulk inserts, whose shapes rarely repeat. */
  private static final int MAX_SHAPE_BYTES = 16 * 1024;

  private static final int MAX_PARAMETERS = 1024;

  /** After the byte of the command. The text before a later statement can hold a password. */
  private static final int MAX_KEPT_OFFSET = 1;

  private static final int MAX_REPEATED_QUERY_BYTES = 80;
  private static final int REPEATED_QUERY_COUNT = 64;

  /** Precedes a tag. No token starts with it, so a shape has only one reading. */
  private static final int TAG_MARKER = 0;

  private final ByteWriter shape = new ByteWriter(256);
  private final ScannedPrefixes prefixes = new ScannedPrefixes();

  /** By a hash of the text, the last short queries without values, such as COMMIT. */
  private final @Nullable RepeatedQuery[] repeatedQueries = new RepeatedQuery[REPEATED_QUERY_COUNT];

  private static final class RepeatedQuery {
    final byte[] text;
    final int offset;
    final NormalizedStatement statement;

    RepeatedQuery(byte[] text, int offset, NormalizedStatement statement) {
      this.text = text;
      this.offset = offset;
      this.statement = statement;
    }
  }

  /**
   * Normalizes the first statement in {@code text} from {@code offset} to {@code end}. It may keep
   * {@code text}, which must not change.
   */
  public NormalizedStatement normalize(byte[] text, int offset, int end) {
    if (offset > MAX_KEPT_OFFSET
        || end != text.length
        || end > MAX_REPEATED_QUERY_BYTES
        || end == offset) {
      return scanStatement(text, offset, end);
    }
    int index = (end + 7 * text[offset] + 3 * text[end - 1]) & (REPEATED_QUERY_COUNT - 1);
    RepeatedQuery repeated = repeatedQueries[index];
    if (repeated != null && repeated.offset == offset && Arrays.equals(repeated.text, text)) {
      return repeated.statement;
    }
    NormalizedStatement statement = scanStatement(text, offset, end);
    if (statement.getShape() != null
        && statement.getParameters().isEmpty()
        && statement.getNextOffset() == end) {
      repeatedQueries[index] = new RepeatedQuery(text, offset, statement);
    }
    return statement;
  }

  private NormalizedStatement scanStatement(byte[] text, int offset, int end) {
    Lexer lexer = new Lexer(text, offset, end);
    Prefix prefix = prefixes.findPrefix(text, offset, end);
    LiteralSelector selector =
        prefix == null ? new LiteralSelector(text) : prefix.selector().copyFor(text);
    List<Literal> parameters = new ArrayList<>(4);
    shape.truncate(0);
    if (prefix != null) {
      lexer.skipThroughWord(prefix.wordStart(), prefix.getWordEnd());
      shape.writeRaw(prefix.shape());
    }
    TokenType type = lexer.advance();
    // The text from runStart to runEnd belongs to the shape and is not copied yet.
    int runStart = prefix == null ? lexer.getStart() : prefix.runStart();
    int runEnd = prefix == null ? runStart : prefix.getWordEnd();
    int tokenCount = prefix == null ? 0 : prefix.tokenCount();
    boolean cacheable = prefix != null || !type.isTerminator();
    for (; cacheable && !type.isTerminator(); type = lexer.advance()) {
      int tokenStart = lexer.getStart();
      int tokenEnd = lexer.getEnd();
      if (lexer.isAfterComment() && tokenStart > runEnd) {
        shape.writeRaw(text, runStart, runEnd - runStart).writeByte(' ');
        runStart = tokenStart;
      }
      boolean extracted = selector.acceptToken(type, tokenStart, tokenEnd);
      int shapeLength = shape.getSize() + (extracted ? tokenStart : tokenEnd) - runStart;
      cacheable =
          selector.isCacheable()
              && shapeLength <= MAX_SHAPE_BYTES
              && parameters.size() <= MAX_PARAMETERS;
      if (extracted && cacheable) {
        Literal value = Literals.decode(type, text, tokenStart, tokenEnd);
        parameters.add(value);
        shape
            .writeRaw(text, runStart, tokenStart - runStart)
            .writeByte(TAG_MARKER)
            .writeByte('a' + value.kind().ordinal());
        runStart = tokenEnd;
      }
      runEnd = tokenEnd;
      tokenCount++;
      if (prefix == null
          && offset <= MAX_KEPT_OFFSET
          && cacheable
          && parameters.isEmpty()
          && ScannedPrefixes.acceptsPrefix(tokenEnd, end)
          && lexer.isAtPlainWord("WHERE")) {
        // With the next byte, which has ended the word.
        byte[] copy = Arrays.copyOf(text, tokenEnd + 1);
        prefix =
            new Prefix(
                copy,
                offset,
                tokenStart,
                selector.copyFor(copy),
                shape.toByteArray(),
                runStart,
                tokenCount);
        prefixes.addPrefix(prefix);
      }
    }
    for (; !type.isTerminator(); type = lexer.advance()) {
      tokenCount++;
    }
    Hints hints = lexer.getHints();
    int nextOffset = findNextStatement(lexer, type, end);
    if (!cacheable) {
      return new NormalizedStatement(
          text, offset, nextOffset, tokenCount, null, List.of(), hints.positionToken());
    }
    shape.writeRaw(text, runStart, runEnd - runStart);
    if (hints.maxExecutionMillis() != 0) {
      shape.writeByte(TAG_MARKER).writeByte('T').writeLong(hints.maxExecutionMillis());
    }
    return new NormalizedStatement(
        text,
        offset,
        nextOffset,
        tokenCount,
        new StatementShape(shape.toByteArray()),
        parameters,
        hints.positionToken());
  }

  /** Skips repeated semicolons, and comments that end the query. */
  private static int findNextStatement(Lexer lexer, TokenType terminator, int end) {
    int nextOffset = end;
    TokenType type = terminator;
    while (type == TokenType.SEMICOLON) {
      nextOffset = lexer.getEnd();
      type = lexer.advance();
    }
    return type == TokenType.END ? end : nextOffset;
  }
}
