package io.cellgate.sql.parser;

/** The lexical classes of SQL text. */
enum TokenType {
  /** A keyword or an unquoted identifier. */
  WORD,
  /** An identifier in backticks, or a word after a dot. It is never a keyword. */
  IDENTIFIER,
  INTEGER,
  DECIMAL,
  DOUBLE,
  /** One or more adjacent quoted strings, with an optional character set introducer. */
  STRING,
  HEXADECIMAL,
  BITS,
  /** An operator or a punctuation mark, including the placeholder. */
  SYMBOL,
  SEMICOLON,
  END;

  boolean isLiteral() {
    return compareTo(INTEGER) >= 0 && compareTo(BITS) <= 0;
  }

  boolean isTerminator() {
    return this == SEMICOLON || this == END;
  }
}
