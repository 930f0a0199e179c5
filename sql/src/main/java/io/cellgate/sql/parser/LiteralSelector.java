package io.cellgate.sql.parser;

/**
 * Decides, token by token, which literals of a statement become parameters. A literal stays in the
 * shape where its value names a result column, selects one, or fixes a type: in the select list,
 * GROUP BY, HAVING and ORDER BY, after the words listed here, and in the subqueries of all those
 * places.
 */
final class LiteralSelector {
  private static final String[] DATA_STATEMENTS = {"INSERT", "UPDATE", "DELETE", "REPLACE"};
  private static final String[] TRANSACTION_STATEMENTS = {"BEGIN", "START", "COMMIT", "ROLLBACK"};
  private static final String[] CONSTANT_STRING_PREFIXES = {
    "DATE", "TIME", "TIMESTAMP", "ESCAPE", "COLLATE", "USING", "SEPARATOR"
  };
  private static final String[] CONSTANT_ARGUMENT_PREFIXES = {
    "BINARY",
    "CHAR",
    "NCHAR",
    "DEC",
    "DECIMAL",
    "FLOAT",
    "DATETIME",
    "TIME",
    "ROUND",
    "TRUNCATE",
    "SHA2",
    "JSON_EXTRACT",
    "JSON_TABLE",
    "STR_TO_DATE",
    "CONVERT_TZ",
    "UNIX_TIMESTAMP",
    "NOW",
    "SYSDATE",
    "CURTIME",
    "CURRENT_TIME",
    "CURRENT_TIMESTAMP",
    "LOCALTIME",
    "LOCALTIMESTAMP",
    "UTC_TIME",
    "UTC_TIMESTAMP"
  };
  private static final int NO_DEPTH = Integer.MAX_VALUE;

  private final byte[] text;
  private boolean started;
  private boolean cacheable;

  /** Whether the statement starts with SET. Only the value of a token is then extracted. */
  private boolean isSet;

  private boolean extracting;
  private int depth;

  /** Whether the previous token is '@', after which a reserved word is a name. */
  private boolean precedesVariableName;

  /** Whether the previous token is a JSON operator. Its path can select an expression index. */
  private boolean precedesJsonPath;

  /** The depth of the outermost open parenthesis whose literals stay. */
  private int constantDepth = NO_DEPTH;

  /** For each open parenthesis, a bit with the value of {@link #extracting} outside it. */
  private long outerStates;

  private int wordStart;

  /** Equals {@code wordStart} unless the previous token is a word. */
  private int wordEnd;

  LiteralSelector(byte[] text) {
    this.text = text;
  }

  /** Returns a selector in this state, for {@code otherText} that is equal so far. */
  LiteralSelector copyFor(byte[] otherText) {
    LiteralSelector copy = new LiteralSelector(otherText);
    copy.started = started;
    copy.cacheable = cacheable;
    copy.isSet = isSet;
    copy.extracting = extracting;
    copy.depth = depth;
    copy.precedesVariableName = precedesVariableName;
    copy.precedesJsonPath = precedesJsonPath;
    copy.constantDepth = constantDepth;
    copy.outerStates = outerStates;
    copy.wordStart = wordStart;
    copy.wordEnd = wordEnd;
    return copy;
  }

  /** Returns whether the statement is of a kind that is cached by shape. */
  boolean isCacheable() {
    return cacheable;
  }

  /** Takes the next token and returns whether it is a literal that becomes a parameter. */
  boolean acceptToken(TokenType type, int start, int end) {
    boolean isName = precedesVariableName;
    boolean isPath = precedesJsonPath;
    precedesJsonPath = type == TokenType.SYMBOL && text[start] == '-' && end - start > 1;
    precedesVariableName = type == TokenType.SYMBOL && text[start] == '@';
    if (type == TokenType.WORD && !isName) {
      wordStart = start;
      wordEnd = end;
      acceptWord();
      return false;
    }
    boolean extracted = false;
    // Any other string of a SET can be a password, and a user variable's value rarely repeats.
    if (isSet && (precedesVariableName || (type == TokenType.STRING && !extracting))) {
      cacheable = false;
    }
    extracting &= !(isSet && type == TokenType.SYMBOL && text[start] != '=');
    if (type == TokenType.SYMBOL) {
      acceptSymbol(text[start]);
    } else if (extracting && depth < constantDepth && type.isLiteral()) {
      extracted = type != TokenType.STRING || !(isPath || isAnyWord(CONSTANT_STRING_PREFIXES));
    }
    started = true;
    wordEnd = wordStart;
    return extracted;
  }

  private void acceptWord() {
    if (!started) {
      started = true;
      extracting = isAnyWord(DATA_STATEMENTS) || isWord("WITH");
      cacheable = extracting || isWord("SELECT") || isAnyWord(TRANSACTION_STATEMENTS);
      isSet = isWord("SET");
      cacheable |= isSet;
    } else if (isSet) {
      // Clients send it with another value before many of their reads.
      extracting = isWord("POSITION_TOKEN");
    } else if (isWord("FROM") || isWord("LIMIT")) {
      extracting = depth == 0 || (outerStates & 1) != 0;
    } else if (isWord("GROUP") || isWord("ORDER") || isWord("HAVING") || isWord("SELECT")) {
      extracting = false;
    }
  }

  private void acceptSymbol(byte symbol) {
    if (symbol == '(') {
      depth++;
      outerStates = outerStates << 1 | (extracting ? 1 : 0);
      if (extracting && depth < constantDepth && isAnyWord(CONSTANT_ARGUMENT_PREFIXES)) {
        constantDepth = depth;
      }
    } else if (symbol == ')') {
      extracting = (outerStates & 1) != 0;
      outerStates >>>= 1;
      constantDepth = depth-- == constantDepth ? NO_DEPTH : constantDepth;
    } else if (symbol == '?') {
      // Its index would collide with those of extracted literals.
      cacheable = false;
    }
  }

  private boolean isWord(String word) {
    return Lexer.matches(text, wordStart, wordEnd, word);
  }

  private boolean isAnyWord(String[] words) {
    if (wordEnd != wordStart) {
      for (String word : words) {
        if (isWord(word)) {
          return true;
        }
      }
    }
    return false;
  }
}
