package io.cellgate.sql.expression;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.ValueBudget;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Rewrites a regular expression so that {@link Pattern} ignores case as ICU does. They differ for
 * the irregular characters: those that fold to several, such as ß, and the dotless i.
 */
final class FullCaseFolding {
  private static final int DOTLESS_I = 0x131;
  private static final int MAX_CASED_CODE_POINT = 0x1FFFF;
  private static final int MAX_EXPANDED_LENGTH = 1 << 16;

  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?<untranslatable>\\\\[0-9kQN])
          | \\\\(?<hex>x\\{\\p{XDigit}+}|x\\p{XDigit}{2}|u\\p{XDigit}{4})
          | \\\\[pP](?:\\{.*?}|.) | \\\\.
          | \\(\\?(?<on>[a-zU]*)(?:-(?<off>[a-zU]*))?[:)] | \\(\\?<\\w+>
          | \\[\\^?]? | .
          """,
          Pattern.COMMENTS | Pattern.DOTALL);

  /** The characters that have each folding. */
  private static final Map<String, List<String>> VARIANTS =
      IntStream.rangeClosed(0, MAX_CASED_CODE_POINT)
          .filter(code ->
              Character.isLowerCase(code)
                  || Character.isUpperCase(code)
                  || Character.isTitleCase(code))
          .mapToObj(Character::toString)
          .collect(
              Collectors.groupingBy(
                  FullCaseFolding::foldCharacter, TreeMap::new, Collectors.toList()));

  private static final BitSet IRREGULAR_CHARACTERS = findIrregularCharacters();

  private final StringBuilder result = new StringBuilder();

  /** The folding of the consecutive letters that {@code result} lacks so far. */
  private final StringBuilder literal = new StringBuilder();

  private final Deque<Boolean> enclosingModes = new ArrayDeque<>();
  private final String pattern;
  private final Matcher token;
  private boolean ignoresCase;

  /** {@code pattern} must be valid. */
  FullCaseFolding(String pattern, boolean ignoresCase) {
    this.pattern = pattern;
    this.ignoresCase = ignoresCase;
    token = TOKEN.matcher(pattern);
  }

  static boolean hasIrregularCharacter(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) >= 'ß' && IRREGULAR_CHARACTERS.get(text.charAt(index))) {
        return true;
      }
    }
    return false;
  }

  String translatePattern() {
    while (token.find()) {
      if (ignoresCase ? token.group("untranslatable") != null : token.group().equals("\\Q")) {
        throw createError("the escape " + token.group());
      }
      String hex = token.group("hex");
      String text =
          hex == null
              ? token.group()
              : Character.toString(Integer.parseInt(hex.replaceAll("[xu{}]", ""), 16));
      if (ignoresCase && isLiteral(text)) {
        appendLetter(text);
      } else {
        flushLiteral();
        appendSyntax();
      }
    }
    flushLiteral();
    return result.toString();
  }

  private void appendLetter(String letter) {
    boolean isRepeated =
        token.end() < pattern.length() && "*+?{".indexOf(pattern.charAt(token.end())) >= 0;
    if (isRepeated) {
      flushLiteral();
    }
    literal.append(foldCharacter(letter));
  }

  private void appendSyntax() {
    String text = token.group();
    boolean isProperty = text.startsWith("\\p") || text.startsWith("\\P");
    if (isProperty || text.startsWith("[")) {
      String characterClass =
          isProperty
              ? (text.charAt(1) == 'p' ? "[\\p" : "[^\\p") + text.substring(2) + "]"
              : readCharacterClass();
      result.append(ignoresCase ? addCaseVariants(characterClass) : characterClass);
      return;
    }
    result.append(text);
    if (text.equals(")") && !enclosingModes.isEmpty()) {
      ignoresCase = enclosingModes.pop();
    } else if (text.startsWith("(") && !text.endsWith(")")) {
      enclosingModes.push(ignoresCase);
    }
    ignoresCase = (ignoresCase || hasCaseFlag("on")) && !hasCaseFlag("off");
  }

  private boolean hasCaseFlag(String groupName) {
    String flags = token.group(groupName);
    return flags != null && flags.contains("i");
  }

  private String readCharacterClass() {
    StringBuilder text = new StringBuilder(token.group());
    int depth = 1;
    while (depth > 0 && token.find()) {
      text.append(token.group());
      if (token.group().startsWith("[")) {
        depth++;
      } else if (token.group().equals("]")) {
        depth--;
      }
    }
    return text.toString();
  }

  private void flushLiteral() {
    if (!literal.isEmpty()) {
      int[] folded = literal.codePoints().toArray();
      result.append("(?-i:").append(expandLiteral(folded, 0, folded.length)).append(')');
      literal.setLength(0);
    }
    checkLength(result);
  }

  /** Returns a pattern for every text whose folding is {@code folded} from start to end. */
  private static String expandLiteral(int[] folded, int start, int end) {
    if (end - start <= 1) {
      return start == end ? "" : formatVariants(Character.toString(folded[start]));
    }
    int middle = (start + end) / 2;
    StringBuilder choices = new StringBuilder("(?:");
    choices.append(expandLiteral(folded, start, middle)).append(expandLiteral(folded, middle, end));
    // One character folds to at most three, which can lie on both sides of middle.
    for (int from = Math.max(start, middle - 2); from < middle; from++) {
      for (int to = middle + 1; to <= Math.min(end, from + 3); to++) {
        String folding = new String(folded, from, to - from);
        if (VARIANTS.containsKey(folding)) {
          choices.append('|').append(expandLiteral(folded, start, from));
          choices.append(formatVariants(folding)).append(expandLiteral(folded, to, end));
        }
      }
    }
    checkLength(choices);
    return choices.append(')').toString();
  }

  private static String formatVariants(String folding) {
    return "[" + String.join("", VARIANTS.getOrDefault(folding, List.of(folding))) + "]";
  }

  private static String addCaseVariants(String characterClass) {
    boolean isNegated = characterClass.startsWith("[^");
    Predicate<String> matches =
        Pattern.compile(characterClass, Pattern.UNICODE_CHARACTER_CLASS).asMatchPredicate();
    Predicate<String> isListed = isNegated ? matches.negate() : matches;
    ValueBudget.chargeSteps(VARIANTS.size());
    String missing =
        VARIANTS.values().stream()
            .filter(variants -> variants.stream().anyMatch(isListed))
            .flatMap(variants -> variants.stream().filter(isListed.negate()))
            .collect(Collectors.joining());
    return missing.isEmpty()
        ? "(?-i:" + characterClass + ")"
        : "(?-i:[" + characterClass + (isNegated ? "&&[^" : "[") + missing + "]])";
  }

  private static boolean isLiteral(String text) {
    return VARIANTS.containsKey(foldCharacter(text))
        || Character.isLetter(text.codePointAt(0))
        || Character.getType(text.codePointAt(0)) == Character.NON_SPACING_MARK;
  }

  private static String foldCharacter(String character) {
    return character.charAt(0) == DOTLESS_I
        ? character
        : character.toLowerCase(Locale.ROOT).toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT);
  }

  private static BitSet findIrregularCharacters() {
    BitSet characters = new BitSet();
    characters.set(DOTLESS_I);
    VARIANTS.forEach((folding, variants) -> {
      if (folding.codePointCount(0, folding.length()) > 1) {
        variants.forEach(variant -> characters.set(variant.codePointAt(0)));
      }
    });
    return characters;
  }

  private static void checkLength(StringBuilder expanded) {
    if (expanded.length() > MAX_EXPANDED_LENGTH) {
      throw createError("so many case variants");
    }
  }

  private static DatabaseException createError(String feature) {
    return SqlError.unsupported(
        feature
            + " in a regular expression that ignores the case of a character such as ß; use REGEXP_LIKE(text, pattern, 'c')");
  }
}
