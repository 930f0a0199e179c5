package io.cellgate.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/** Formats a statement without its values and comments, so that its executions can be grouped. */
public final class DigestText {
  /** In characters, as MySQL's max_digest_length is in bytes. */
  private static final int MAX_LENGTH = 1024;

  private static final String VALUE = "?";
  private static final String VALUE_LIST = "?, ...";
  private static final String ROW = "(...)";

  /** Replaces {@code suffix} at the end of a digest. */
  private record Reduction(String suffix, String replacement) {}

  /** Applied in order after each token, so that the length of a list does not matter. */
  private static final List<Reduction> REDUCTIONS =
      List.of(
          new Reduction("(- ?", "(?"),
          new Reduction(", - ?", ", ?"),
          new Reduction("(NULL,", "(?,"),
          new Reduction("?, NULL", "?, ?"),
          new Reduction("..., NULL", "..., ?"),
          new Reduction("?, ?", VALUE_LIST),
          new Reduction(VALUE_LIST + ", ?", VALUE_LIST),
          new Reduction("(" + VALUE_LIST + ")", ROW),
          new Reduction("(?)", ROW),
          new Reduction(ROW + ", " + ROW, ROW));

  private DigestText() {}

  /** Formats the valid statement in {@code text} from {@code start} to {@code end}. */
  public static String formatStatement(byte[] text, int start, int end) {
    Lexer lexer = new Lexer(text, start, end);
    StringBuilder digest = new StringBuilder();
    for (TokenType type = lexer.advance(); !type.isTerminator(); type = lexer.advance()) {
      int tokenLength = Math.min(lexer.getEnd() - lexer.getStart(), MAX_LENGTH);
      appendToken(
          digest,
          type.isLiteral() ? VALUE : new String(text, lexer.getStart(), tokenLength, UTF_8));
      if (digest.length() > MAX_LENGTH) {
        return digest.substring(0, MAX_LENGTH) + " ...";
      }
    }
    return digest.toString();
  }

  private static void appendToken(StringBuilder digest, String token) {
    boolean isAdjacent =
        digest.isEmpty()
            || ",).".contains(token)
            || "(.@".indexOf(digest.charAt(digest.length() - 1)) >= 0;
    digest.append(isAdjacent ? "" : " ").append(token);
    for (Reduction reduction : REDUCTIONS) {
      int offset = digest.length() - reduction.suffix().length();
      if (offset >= 0 && digest.indexOf(reduction.suffix(), offset) >= 0) {
        digest.replace(offset, digest.length(), reduction.replacement());
      }
    }
  }
}
