package io.cellgate.cli.differential;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Expands templates such as {@code ABS({integer})} at random. Its expressions cannot fail, because
 * which rows a server evaluates, and so whether it meets an error, depends on its plan.
 */
final class ExpressionGenerator {
  static final Pattern PLACEHOLDER = Pattern.compile("\\{([a-z_]+)}");
  private static final int MAX_DEPTH = 3;

  /** Placeholders that are not domains, with their alternatives. */
  private static final Map<String, String> RULES =
      Map.ofEntries(
          Map.entry("any", "{integer}|{wide_integer}|{decimal}|{string}|{date}|{time}"),
          Map.entry("number", "{integer}|{decimal}|{double}"),
          Map.entry("unsigned", "CAST({wide_integer} AS UNSIGNED)"),
          Map.entry("count", "0|1|2|3|5|-1|-2|12"),
          Map.entry("mixed_count", "{count}|1.5|-2.5|2.5e0|'12'|'1.5'|'12abc'|'abc'|0x10"),
          Map.entry("digits", "0|1|2|3|-1|5"),
          Map.entry("divisor", "2|3|-4|7|10"),
          Map.entry("ascii", "'a'|'B'|'abcabc'|','|'bc'|' '|'x,y'"),
          Map.entry("numeric_text", "'1'|'2.5'|'-7'|'1e1'|' 3'|'042'"),
          Map.entry(
              "date_text",
              "'2024-02-29'|'2024-2-29 0:0:0'|'20240131'|'2023-12-31 12:30:45.678'|'2024-03-31 23:59:59'"),
          Map.entry("time_text", "'12:30:45'|'-01:02:03'|'00:00'|'23:59:59'"),
          Map.entry("pattern", "'a%'|'%b%'|'_'|'%'|'A_C'|'a\\\\%'|'%c'|'e'|'a'|'%,_,%'|''"),
          Map.entry("unit", "MICROSECOND|SECOND|MINUTE|HOUR|DAY|WEEK|MONTH|QUARTER|YEAR"),
          Map.entry("field", "YEAR|QUARTER|MONTH|DAY|HOUR|MINUTE|SECOND|MICROSECOND|WEEK"),
          Map.entry(
              "date_format",
              "'%Y-%m-%d %H:%i:%s.%f'|'%a %b %e, %y'|'%W %M %c %j %%'|'%r %T %k %l %h %p'|'%x-%v'"),
          Map.entry(
              "json_path",
              "'$'|'$.a'|'$.b[1]'|'$[1].a'|'$.a.b'|'$[0]'|'$.a[0][0]'|'$[last]'|'$.missing'"),
          Map.entry(
              "collation",
              "utf8mb4_0900_ai_ci|utf8mb4_0900_ai_ci|utf8mb4_0900_bin|utf8mb4_general_ci|utf8mb4_unicode_ci|utf8mb4_bin"),
          Map.entry("comparison", "=|=|<>|<|<=|>|>=|<=>"),
          Map.entry("not", "NOT| "),
          Map.entry(
              "condition",
              """
              ({number} {comparison} {number})|({wide_integer} {comparison} {integer})
              ({string} {comparison} {string})|({bytes} {comparison} {bytes})|({date} {comparison} {date})
              ({time} {comparison} {time})|({date} {comparison} {date_text})|({integer} {comparison} {numeric_text})
              ({any} IS {not} NULL)|({number} IS {not} TRUE)|({number} IS {not} FALSE)|(NOT {condition})
              ({condition} AND {condition})|({condition} OR {condition})|({condition} XOR {condition})
              ({integer} {not} IN ({integer}, {integer}, {decimal}))|({string} {not} IN ({string}, {string}))
              ({decimal} {not} BETWEEN {integer} AND {decimal})|({date} {not} BETWEEN {date} AND {date})
              ({string} {not} LIKE {pattern})|({integer} LIKE '1%')|({string} LIKE 'a!%' ESCAPE '!')
              (({integer}, {string}) {comparison} ({count}, {ascii}))
              (({integer}, {integer}) {not} IN ((1, 2), ({count}, {count})))
              (JSON_UNQUOTE(JSON_EXTRACT({json}, {json_path})) = '1')
              """));

  /** Templates for every domain, which replaces the #. */
  private static final List<String> CONDITIONALS =
      Domain.splitAlternatives(
          """
          IF({condition}, #, #)|COALESCE(#, #)|IFNULL(#, #)|NULLIF(#, #)|GREATEST(#, #)|LEAST(#, #)
          CASE WHEN {condition} THEN # END|CASE {integer} WHEN 1 THEN # WHEN {count} THEN # ELSE # END
          """);

  private final Random random;
  private final List<Column> columns;

  ExpressionGenerator(Random random, List<Column> columns) {
    this.random = random;
    this.columns = columns;
  }

  <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  /** Expands one of {@code alternatives}, which are separated by | or line breaks. */
  String expand(String alternatives) {
    return expandTemplate(choose(Domain.splitAlternatives(alternatives)), MAX_DEPTH);
  }

  String generateExpression(Domain domain) {
    return generateExpression(domain, 1 + random.nextInt(MAX_DEPTH));
  }

  /** Returns the templates of every operator and function. */
  static Stream<String> getOperations() {
    return Stream.of(
            Arrays.stream(Domain.values()).flatMap(domain -> domain.getTemplates().stream()),
            Domain.splitAlternatives(RULES.get("condition")).stream(),
            CONDITIONALS.stream().map(template -> template.replace("#", "{any}")))
        .flatMap(templates -> templates);
  }

  /** Returns a filter that an index on one of the first columns could serve. */
  String generateSeekCondition() {
    Column column = columns.get(random.nextInt(1 + random.nextInt(columns.size())));
    String operand =
        switch (column.domain()) {
          case INTEGER ->
              "{count}|{count}|1.5|-0.5|2e0|2.5e0|{numeric_text}|300|99999999999999999999";
          case WIDE_INTEGER ->
              "{count}|200|2.5|'3'|9223372036854775808|18446744073709551615|18446744073709551616";
          // No negative operand rounds to 0, for which MySQL finds 0 < -0.05.
          case DECIMAL, DOUBLE -> "{count}|0.5|2.5|19.99|19.991|0.125e0|'1.5'|-2.5";
          // An index lookup of MySQL rounds the operand to the digits of the column.
          case DATE -> "'2024-02-29'|'2024-2-29 0:0:0'|'20240131'|'2024-03-31 23:59:59'";
          case TIME -> "{time_text}";
          default -> String.join("|", column.domain().getLiterals());
        };
    String template =
        choose(
            Domain.splitAlternatives(
                "@ = #|@ = #|@ {comparison} #|# {comparison} @|@ BETWEEN # AND #|@ IN (#, #, #)|@ IN (#, NULL)|@ IS {not} NULL|(@ = # OR @ > #)"));
    if (column.domain() == Domain.TIME) {
      // MySQL misses TIME values in lists that have NULL or parameters.
      template = template.replaceFirst(" IN .*", " = #");
    }
    return Pattern.compile("#")
        .matcher(expand(template).replace("@", column.name()))
        .replaceAll(_ -> Matcher.quoteReplacement(expand(operand)));
  }

  private String expandTemplate(String template, int depth) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(match -> Matcher.quoteReplacement(expandPlaceholder(match.group(1), depth)));
  }

  String expandPlaceholder(String name, int depth) {
    if (!RULES.containsKey(name)) {
      return generateExpression(Domain.valueOf(name.toUpperCase(Locale.ROOT)), depth - 1);
    }
    if (name.equals("condition") && depth <= 0) {
      return expandTemplate("({integer} {comparison} {count})", 0);
    }
    return expandTemplate(
        choose(Domain.splitAlternatives(RULES.get(name))),
        name.equals("condition") ? depth - 1 : depth);
  }

  private String generateExpression(Domain domain, int depth) {
    if (depth <= 0 || random.nextInt(5) == 0) {
      return generateLeaf(domain);
    }
    return expandTemplate(
        random.nextInt(5) == 0 && domain != Domain.JSON
            ? chooseConditional(domain)
                .replace("#", "{" + domain.name().toLowerCase(Locale.ROOT) + "}")
            : choose(domain.getTemplates()),
        depth);
  }

  /** MySQL's NULLIF returns a constant rounded to the digits of the column beside it. */
  private String chooseConditional(Domain domain) {
    String template = choose(CONDITIONALS);
    return domain == Domain.DATE || domain == Domain.TIME
        ? template.replace("NULLIF", "IFNULL")
        : template;
  }

  String generateLeaf(Domain domain) {
    List<Column> candidates = columns.stream().filter(column -> column.domain() == domain).toList();
    if (!candidates.isEmpty() && random.nextInt(3) > 0) {
      return choose(candidates).name();
    }
    return choose(domain.getLiterals());
  }
}
