package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.ValueBudget;
import io.cellgate.sql.type.Values;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/** The REGEXP functions. MySQL uses ICU, whose syntax derives from that of {@link Pattern}. */
final class RegularExpressions {
  private static final int MAX_CACHED_PATTERNS = 256;
  private static final int MAX_PATTERN_LENGTH = 16 << 10;

  /** Ends a match that backtracks without bound, as {@code regexp_time_limit} does. */
  private static final int MAX_EXTRA_READS = 1 << 24;

  private static final Pattern PROPERTY_OR_ESCAPE =
      Pattern.compile("\\\\([pP])\\{(?!I[ns])(\\w+)}|\\[:(\\^?)(\\w+):]|\\\\.", Pattern.DOTALL);
  private static final Map<Source, Pattern> PATTERNS = new ConcurrentHashMap<>();

  private record Source(String pattern, int flags, boolean needsFullFolding) {}

  /** Text that counts the reads of its characters. */
  private static final class MeteredText implements CharSequence {
    private static final int READS_PER_CHARGE = 256;

    private final String text;
    private long readCount;

    MeteredText(String text) {
      this.text = text;
    }

    @Override
    public char charAt(int index) {
      if (++readCount % READS_PER_CHARGE == 0) {
        ValueBudget.chargeSteps(READS_PER_CHARGE);
        if (readCount - text.length() > MAX_EXTRA_READS) {
          throw SqlError.REGEXP_TIMEOUT.toException(
              "Timeout exceeded in regular expression match.");
        }
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }

  private RegularExpressions() {}

  /**
   * The operands of this and the other functions start with the text, the pattern and the match
   * type.
   */
  static Object matchPattern(Call call, Object[] values) {
    return Values.fromBoolean(findNext(createMatcher(call, values)));
  }

  static @Nullable Object getSubstring(Call call, Object[] values) {
    Matcher matcher = createMatcher(call, values);
    return findNext(matcher) ? matcher.group() : null;
  }

  static Object replaceMatches(Call call, Object[] values) {
    Matcher matcher = createMatcher(call, values);
    String text = (String) values[0];
    StringBuilder result = new StringBuilder();
    // ICU replaces nothing in empty text.
    while (!text.isEmpty() && findNext(matcher)) {
      // After an empty match, Matcher advances by one char, even into a surrogate pair.
      if (matcher.start() < text.length()
          && Character.isLowSurrogate(text.charAt(matcher.start()))) {
        continue;
      }
      StringFunctions.checkLength(
          result.length()
              + ((String) values[3]).chars().filter(character -> character == '$').count()
                  * (matcher.end() - matcher.start()));
      try {
        matcher.appendReplacement(result, (String) values[3]);
      } catch (IllegalArgumentException | IndexOutOfBoundsException exception) {
        throw SqlError.INVALID_REGEXP.toException(
            "Invalid replacement in regular expression: " + exception.getMessage());
      }
    }
    return matcher.appendTail(result).toString();
  }

  private static boolean findNext(Matcher matcher) {
    try {
      return matcher.find();
    } catch (StackOverflowError _) {
      // Pattern recurses for each repetition of a group with alternatives.
      throw SqlError.REGEXP_STACK_OVERFLOW.toException(
          "Overflow in the regular expression backtrack stack.");
    }
  }

  private static Matcher createMatcher(Call call, Object[] values) {
    String pattern = (String) values[1];
    int flags = getFlags(call.getOperandType(0).collation(), (String) values[2]);
    boolean needsFullFolding =
        ((flags & Pattern.CASE_INSENSITIVE) != 0 || pattern.contains("(?"))
            && (FullCaseFolding.hasIrregularCharacter((String) values[0])
                || FullCaseFolding.hasIrregularCharacter(pattern));
    Source source = new Source(pattern, flags, needsFullFolding);
    if (PATTERNS.size() > MAX_CACHED_PATTERNS) {
      PATTERNS.clear();
    }
    return PATTERNS
        .computeIfAbsent(source, RegularExpressions::compilePattern)
        .matcher(new MeteredText((String) values[0]));
  }

  private static int getFlags(Collation collation, String matchType) {
    int flags =
        Pattern.UNICODE_CHARACTER_CLASS
            | (collation.isCaseSensitive() ? 0 : Pattern.CASE_INSENSITIVE);
    for (int index = 0; index < matchType.length(); index++) {
      flags =
          switch (matchType.charAt(index)) {
            case 'c' -> flags & ~Pattern.CASE_INSENSITIVE;
            case 'i' -> flags | Pattern.CASE_INSENSITIVE;
            case 'm' -> flags | Pattern.MULTILINE;
            case 'n' -> flags | Pattern.DOTALL;
            case 'u' -> flags | Pattern.UNIX_LINES;
            default ->
                throw SqlError.WRONG_ARGUMENTS.toException("Incorrect arguments to regexp_like");
          };
    }
    return flags;
  }

  private static Pattern compilePattern(Source source) {
    if (source.pattern().isEmpty()) {
      throw SqlError.EMPTY_REGEXP.toException("Illegal argument to a regular expression.");
    }
    if (source.pattern().length() > MAX_PATTERN_LENGTH || source.pattern().contains("--[")) {
      throw SqlError.unsupported(
          "a regular expression with a set difference, or of more than "
              + MAX_PATTERN_LENGTH
              + " characters");
    }
    String translated =
        PROPERTY_OR_ESCAPE
            .matcher(source.pattern())
            .replaceAll(RegularExpressions::translateProperty);
    try {
      Pattern pattern = Pattern.compile(translated, source.flags());
      boolean ignoresCase = (source.flags() & Pattern.CASE_INSENSITIVE) != 0;
      return source.needsFullFolding()
          ? Pattern.compile(
              new FullCaseFolding(translated, ignoresCase).translatePattern(), source.flags())
          : pattern;
    } catch (PatternSyntaxException exception) {
      throw SqlError.INVALID_REGEXP.toException(
          "Syntax error in regular expression: " + exception.getDescription());
    }
  }

  /** Returns the replacement that gives a property or POSIX class its name in {@link Pattern}. */
  private static String translateProperty(MatchResult match) {
    if (match.group(3) != null) {
      return match.group(3).isEmpty() ? "\\\\p{Is$4}" : "\\\\P{Is$4}";
    }
    return match.group(1) == null ? "$0" : "\\\\$1{Is$2}";
  }
}
