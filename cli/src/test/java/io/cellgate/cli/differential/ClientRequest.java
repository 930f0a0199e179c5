package io.cellgate.cli.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.WireParameter;
import io.cellgate.mysql.FieldType;
import io.cellgate.sql.type.Temporals;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A statement in the text protocol, or if {@code prepared} in the binary one. */
record ClientRequest(String sql, boolean prepared, List<WireParameter> parameters) {
  /** The first alternative matches the literals that are syntax, so that they stay. */
  private static final Pattern LITERAL =
      Pattern.compile(
          "(?<syntax>(?:DECIMAL|CHAR|TIME)\\([\\d,]+\\)|(?:LIMIT|OFFSET|BY) \\d+(?:, \\d+)?"
              + "|(?:ESCAPE |_binary|\\bx)'[^']*'|\\b0x\\w+|, 256\\))"
              + "|(?:\\b(?<temporal>DATE|TIMESTAMP|TIME) )?'(?<text>(?:[^'\\\\]|''|\\\\.)*)'"
              + "|(?<![\\w.])(?<number>-?\\d+(?:\\.\\d+)?(?:e\\d+)?)\\b");

  private static final Pattern CONSTANT_AGGREGATE_START =
      Pattern.compile("(?<=SUM|MIN|MAX|COUNT)\\(|\\(DISTINCT ");

  static ClientRequest ofText(String sql) {
    return new ClientRequest(sql, false, List.of());
  }

  /** Turns about half of the literals into parameters, each of a wire type that can express it. */
  static ClientRequest ofPrepared(String sql, Random random) {
    // In these, NULL or bytes could add a second cause of failure.
    boolean keepsText = !sql.startsWith("SELECT") || sql.contains("JSON") || sql.contains("TIME");
    List<WireParameter> parameters = new ArrayList<>();
    String template =
        LITERAL
            .matcher(sql)
            .replaceAll(literal -> {
              if (literal.group("syntax") != null
                  || literal.group().contains("\\")
                  || isScaleOfGroupedAverage(sql, literal.start())
                  || isAddedToYearInGroupedAverage(sql, literal.start())
                  || isInConstantAggregate(sql, literal.start())
                  || isMisreadAsParameter(sql.substring(0, literal.start()), literal.group())
                  || random.nextBoolean()) {
                return Matcher.quoteReplacement(literal.group());
              }
              List<WireParameter> forms = listForms(literal, keepsText);
              WireParameter form = forms.get(random.nextInt(forms.size()));
              // The last digits of a floating-point sum depend on the order of the rows, and those
              // of a grouped average of DECIMAL(65,30) on whether an index orders the groups.
              boolean isInexactSum =
                  (form.value() instanceof Double && sql.matches(".*(SUM|AVG)\\(.*"))
                      || (form.type() == FieldType.DECIMAL
                          && sql.matches(".*AVG\\(.* GROUP BY .*"));
              // Whether a server meets an unsigned overflow depends on the rows that it evaluates.
              boolean mayOverflow =
                  form.unsigned()
                      && sql.matches(".* (WHERE|LIMIT) .*")
                      && (sql.substring(0, literal.start()).matches(".* ([-+*]|DIV) ")
                          || sql.substring(literal.end()).matches(" ([-+*]|DIV) .*"));
              parameters.add(isInexactSum || mayOverflow ? forms.getFirst() : form);
              return "?";
            });
    return new ClientRequest(template, true, parameters);
  }

  /** Returns whether MySQL can convert a literal, and warn about it, when it prepares this. */
  boolean isConvertedWhenPrepared() {
    return prepared && (parameters.isEmpty() || sql.matches(".*(' [<=>]+ |[<=>] ').*"));
  }

  ProtocolClient.Response send(ProtocolClient client) {
    return prepared ? client.execute(sql, parameters) : client.query(sql);
  }

  @Override
  public String toString() {
    return prepared ? sql + " with " + parameters : sql;
  }

  /**
   * With a parameter as its scale, ROUND has more digits in its type than in its values. AVG uses
   * the former unless an index orders the groups, and only cellgate's tables have indexes.
   */
  private static boolean isScaleOfGroupedAverage(String sql, int offset) {
    return sql.substring(0, offset).matches(".*AVG\\(ROUND\\(.*")
        && sql.substring(offset).matches("2\\)\\).* GROUP BY .*");
  }

  /** MySQL gives such a parameter four digits, and a grouped average then saturates. */
  private static boolean isAddedToYearInGroupedAverage(String sql, int offset) {
    return sql.substring(0, offset).matches(".*AVG\\(.*\\bYEAR\\(.* \\+ ")
        && sql.contains(" GROUP BY ");
  }

  /**
   * MySQL reads the times 100:00:00 and 1.005 as dates, and fails in JSON_VALID instead of
   * returning 0.
   */
  private static boolean isMisreadAsParameter(String prefix, String literal) {
    return (literal.matches(".*'(100:00:00|\\d+\\.\\d+)'")
            && prefix.matches(".*(CAST|HOUR|MINUTE|SECOND)\\("))
        || (prefix.endsWith("JSON_VALID(") && !literal.matches("'[\\[{\"].*"));
  }

  /**
   * For a parameter without columns, MySQL's SUM, MIN and MAX can be NULL. In a statement with a
   * DISTINCT aggregate, its COUNT can be 0 or count NULL.
   */
  private static boolean isInConstantAggregate(String sql, int offset) {
    int start =
        CONSTANT_AGGREGATE_START
            .matcher(sql.substring(0, offset))
            .results()
            .mapToInt(MatchResult::start)
            .max()
            .orElse(-1);
    if (start < 0) {
      return false;
    }
    int end = start + 1;
    for (int depth = 1; depth > 0; end++) {
      depth += sql.charAt(end) == '(' ? 1 : sql.charAt(end) == ')' ? -1 : 0;
    }
    boolean isCountCorrect =
        sql.startsWith("COUNT(", start - "COUNT".length()) && !sql.contains("(DISTINCT ");
    return offset < end && !isCountCorrect && !sql.substring(start, end).matches(".*\\b[kc]\\d.*");
  }

  private static List<WireParameter> listForms(MatchResult literal, boolean keepsText) {
    if (literal.group("number") != null) {
      return listNumberForms(literal.group("number"));
    }
    String text = literal.group("text").replace("''", "'");
    WireParameter string = WireParameter.ofString(text);
    return switch (literal.group("temporal")) {
      case null ->
          List.of(
                  string,
                  string,
                  string,
                  WireParameter.of(FieldType.STRING, text),
                  WireParameter.of(FieldType.VARCHAR, text),
                  WireParameter.of(FieldType.BLOB, text.getBytes(UTF_8)),
                  WireParameter.of(FieldType.NULL, null))
              .subList(0, keepsText ? 5 : 7);
      case "DATE" -> List.of(string, WireParameter.of(FieldType.DATE, LocalDate.parse(text)));
      case "TIME" -> List.of(string, WireParameter.of(FieldType.TIME, Temporals.toTime(text)));
      default ->
          List.of(
              string,
              WireParameter.of(FieldType.DATETIME, Temporals.toDateTime(text)),
              WireParameter.of(FieldType.TIMESTAMP, Temporals.toDateTime(text)));
    };
  }

  private static List<WireParameter> listNumberForms(String text) {
    List<WireParameter> forms = new ArrayList<>();
    double number = Double.parseDouble(text);
    forms.add(WireParameter.ofString(text));
    forms.add(WireParameter.ofString(text));
    forms.add(WireParameter.of(FieldType.DOUBLE, number));
    if ((float) number == number) {
      forms.add(WireParameter.of(FieldType.FLOAT, number));
    }
    if (!text.contains("e")) {
      forms.add(WireParameter.of(FieldType.DECIMAL, text));
    }
    if (text.matches("-?\\d+")) {
      BigInteger integer = new BigInteger(text);
      for (FieldType type :
          List.of(FieldType.TINY, FieldType.SHORT, FieldType.LONG, FieldType.LONGLONG)) {
        int bitCount = Byte.SIZE * type.getIntegerLength();
        if (integer.bitLength() < bitCount) {
          forms.add(WireParameter.of(type, integer));
        }
        if (type == FieldType.LONGLONG
            && integer.signum() >= 0
            && integer.bitLength() <= bitCount) {
          forms.add(new WireParameter(type, true, integer));
        }
      }
    }
    return forms;
  }
}
