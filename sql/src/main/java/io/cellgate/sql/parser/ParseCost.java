package io.cellgate.sql.parser;

/** Estimates of the heap that one statement takes, which can be computed before it is parsed. */
public record ParseCost(int textLength, int tokenCount) {
  /** The syntax tree, the plan and the evaluated rows of an INSERT. */
  private static final int RETAINED_BYTES_PER_TOKEN = 32;

  /** The list of tokens, and the syntax tree. */
  private static final int PARSING_BYTES_PER_TOKEN = 72;

  /** A literal is copied into the syntax tree, and again into its value. */
  private static final int BYTES_PER_TEXT_BYTE = 2;

  /** Shorter statements are limited by the connection count, and not worth another pass. */
  private static final int MIN_MEASURED_LENGTH = 512;

  private static final ParseCost NONE = new ParseCost(0, 0);

  /** Measures the first statement in {@code text} from {@code start} to {@code end}. */
  public static ParseCost measureStatement(byte[] text, int start, int end) {
    if (end - start < MIN_MEASURED_LENGTH) {
      return NONE;
    }
    Lexer lexer = new Lexer(text, start, end);
    int tokenCount = 0;
    while (tokenCount < Tokens.MAX_TOKENS && !lexer.advance().isTerminator()) {
      tokenCount++;
    }
    return new ParseCost(end - start, tokenCount);
  }

  /** Like {@link #measureStatement}, for a statement whose tokens are counted. */
  static ParseCost ofStatement(int textLength, int tokenCount) {
    return textLength < MIN_MEASURED_LENGTH
        ? NONE
        : new ParseCost(textLength, Math.min(tokenCount, Tokens.MAX_TOKENS));
  }

  public long getParsingBytes() {
    return estimateBytes(PARSING_BYTES_PER_TOKEN);
  }

  /** Returns what the statement holds from the end of parsing to its own end. */
  public long getRetainedBytes() {
    return estimateBytes(RETAINED_BYTES_PER_TOKEN);
  }

  private long estimateBytes(long bytesPerToken) {
    return bytesPerToken * tokenCount + (long) BYTES_PER_TEXT_BYTE * textLength;
  }
}
