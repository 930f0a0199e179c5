package io.cellgate.sql.parser;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.ast.Literal;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns a text statement into a shape and literal values in one pass, so that it is parsed and
 * planned once per shape. Not thread-safe.
 */
public final class Normalizer {
  /** Larger statements are mostly bulk inserts, whose shapes rarely repeat. */
  private static final int MAX_SHAPE_BYTES = 16 * 1024;

  private static final int MAX_PARAMETERS = 1024;

  /** Precedes a tag. No token starts with it, so a shape has only one reading. */
  private static final int TAG_MARKER = 0;

  private final ByteWriter shape = new ByteWriter(256);

  /** Normalizes the first statement in {@code text} from {@code offset} to {@code end}. */
  public NormalizedStatement normalize(byte[] text, int offset, int end) {
    Lexer lexer = new Lexer(text, offset, end);
    LiteralSelector selector = new LiteralSelector(text);
    List<Literal> parameters = new ArrayList<>(4);
    shape.truncate(0);
    TokenType type = lexer.advance();
    // The text from runStart to runEnd belongs to the shape and is not copied yet.
    int runStart = lexer.getStart();
    int runEnd = runStart;
    boolean cacheable = !type.isTerminator();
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
    }
    while (!type.isTerminator()) {
      type = lexer.advance();
    }
    Hints hints = lexer.getHints();
    int nextOffset = findNextStatement(lexer, type, end);
    if (!cacheable) {
      return new NormalizedStatement(
          text, offset, nextOffset, null, List.of(), hints.positionToken());
    }
    shape.writeRaw(text, runStart, runEnd - runStart);
    if (hints.maxExecutionMillis() != 0) {
      shape.writeByte(TAG_MARKER).writeByte('T').writeLong(hints.maxExecutionMillis());
    }
    return new NormalizedStatement(
        text,
        offset,
        nextOffset,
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
