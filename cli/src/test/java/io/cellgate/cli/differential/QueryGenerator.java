package io.cellgate.cli.differential;

import io.cellgate.cli.differential.GeneratedStatement.Kind;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates SELECT statements whose results do not depend on the plan. */
final class QueryGenerator {
  private static final List<Domain> DOMAINS = List.of(Domain.values());

  private static final Pattern ROUNDED_TIME_COMPARISON =
      Pattern.compile(
          "[kc]\\d+ [<=>]+ @|@ [<=>]+ [abkc]"
              .replace("@", Pattern.quote("CAST(TIME '23:59:59.555' AS TIME(1))")));

  private static final Pattern OUTER_ROW_COMPARISON =
      Pattern.compile(
          " LEFT JOIN .* WHERE .*\\bb\\..*\\) +([<=>]+ \\(-?\\d+, '|(NOT )?IN \\(\\(1, 2)");

  private static final Pattern MIXED_UNSIGNED_LIST =
      Pattern.compile(" IN \\((?=[^()]*18446744073709551615)[^()]*[.kce']");

  private static final Pattern JOIN_ON_KEY_FRACTION =
      Pattern.compile("b\\.k0 AND (b\\.k\\d <?=>? -?\\d\\.5|-?\\d\\.5(e0)? <?=>? b\\.k)");

  private static final Pattern STORED_LENGTHENING_REPLACE =
      Pattern.compile(
          "^(?=.*(DISTINCT|GROUP BY|JOIN .*ORDER BY)).*REPLACE\\(.*', '(bc|x,y|abcabc)'\\)");

  private static final Pattern PROPAGATED_DATE_TEXT =
      Pattern.compile("^(?=.* AND ).*(<=> @|@ <=>)".replace("@", "'(20240131|2024-2-29 0:0:0)'"));

  private final Random random;
  private final List<Table> tables;

  QueryGenerator(Random random, List<Table> tables) {
    this.random = random;
    this.tables = tables;
  }

  GeneratedStatement generateQuery() {
    // MySQL takes FIELD and row comparisons for NULL on a NULL operand, and so turns such a join
    // into an inner join.
    return Stream.generate(this::generateCandidate)
        .filter(query -> !query.sql().matches(".* LEFT JOIN .* WHERE .*FIELD\\(.*\\bb\\..*"))
        .filter(query -> !OUTER_ROW_COMPARISON.matcher(query.sql()).find())
        // MySQL finds -1 in a list that has both 2^64 - 1 and a value of another type.
        .filter(query -> !MIXED_UNSIGNED_LIST.matcher(query.sql()).find())
        // MySQL's key lookup rounds this fraction, and so joins -1 for -0.5.
        .filter(query -> !JOIN_ON_KEY_FRACTION.matcher(query.sql()).find())
        // MySQL derives too short a length for REPLACE, and a temporary table then cuts the value.
        .filter(query -> !STORED_LENGTHENING_REPLACE.matcher(query.sql()).find())
        // MySQL substitutes this text for the column in other conditions, and compares it as text.
        .filter(query -> !PROPAGATED_DATE_TEXT.matcher(query.sql()).find())
        // MySQL's digests of these can hash another operand than the one that they return.
        .filter(query -> !query.sql().matches(".*(MD5|SHA1|SHA2)\\((GREATEST|LEAST)\\(.*"))
        // MySQL rounds this constant to the column's digits, and so finds 24:00:00 equal to it.
        .filter(query -> !ROUNDED_TIME_COMPARISON.matcher(query.sql()).find())
        .findFirst()
        .orElseThrow();
  }

  private GeneratedStatement generateCandidate() {
    Table table = tables.get(random.nextInt(tables.size()));
    Source source =
        random.nextInt(6) == 0
            ? generateJoin()
            : new Source(table.name(), table.columns(), table.getPrimaryKey());
    ExpressionGenerator expressions = new ExpressionGenerator(random, source.columns());
    return switch (random.nextInt(16)) {
      case 0, 1, 2 -> generateAggregation(source, expressions);
      case 3 -> generateRiskyQuery(source, expressions);
      case 4 ->
          new GeneratedStatement(
              "SELECT DISTINCT %s FROM %s%s"
                  .formatted(
                      generateSortKey(source, expressions),
                      source.sql(),
                      generateWhere(random, expressions)),
              Kind.GROUPS);
      case 5, 6, 7, 8 ->
          createOperation(
              new MixedTypeGenerator(random, source.columns()).generateSelectList(), source);
      default -> generateSelect(source, expressions);
    };
  }

  static String generateWhere(Random random, ExpressionGenerator expressions) {
    List<String> conditions =
        Stream.generate(() ->
                random.nextInt(3) == 0
                    ? expressions.expand("{condition}")
                    : expressions.generateSeekCondition())
            .limit(random.nextInt(3))
            .toList();
    return conditions.isEmpty()
        ? ""
        : " WHERE " + String.join(random.nextInt(3) == 0 ? " OR " : " AND ", conditions);
  }

  private GeneratedStatement generateSelect(Source source, ExpressionGenerator expressions) {
    String items =
        random.nextInt(6) == 0
            ? "*"
            : generateList(() -> expressions.generateExpression(expressions.choose(DOMAINS)));
    String sql = "SELECT " + items + " FROM " + source.sql() + generateWhere(random, expressions);
    if (random.nextBoolean()) {
      return new GeneratedStatement(sql, Kind.UNORDERED_ROWS);
    }
    String direction = expressions.expand("ASC|DESC");
    Stream<String> sortKeys =
        Stream.generate(
                () -> generateSortKey(source, expressions) + " " + expressions.expand("ASC|DESC"))
            .limit(random.nextInt(3));
    String orderBy =
        Stream.concat(
                sortKeys,
                source.uniqueKey().stream().map(column -> column.name() + " " + direction))
            .collect(Collectors.joining(", "));
    return new GeneratedStatement(
        sql
            + " ORDER BY "
            + orderBy
            + " "
            + expressions.expand("LIMIT 1| |LIMIT 5|LIMIT 3 OFFSET 2|LIMIT 1, 4|LIMIT 0"),
        Kind.ORDERED_ROWS);
  }

  private GeneratedStatement generateAggregation(Source source, ExpressionGenerator expressions) {
    String aggregates =
        generateList(() ->
            expressions.expand(
                """
                COUNT(*)|COUNT({any})|COUNT(DISTINCT {any})|SUM({integer})|SUM({wide_integer})|SUM(ROUND({decimal}, 3))
                SUM(DISTINCT {integer})|AVG({integer} + 10000000)|AVG(ROUND({decimal}, 2))|AVG(DISTINCT {integer} % 10)|SUM(FLOOR({double} * 8) % 65536)
                MIN({any})|MAX({any})|MAX({bytes})|MIN({double} + 0e0)|COUNT(*) * 2 + MAX({integer})
                COALESCE(SUM({integer} * 1.5), 0)|SUM({integer}) / COUNT(*)
                """));
    String from = " FROM " + source.sql() + generateWhere(random, expressions);
    if (random.nextInt(3) == 0) {
      return new GeneratedStatement("SELECT " + aggregates + from, Kind.GROUPS);
    }
    return new GeneratedStatement(
        "SELECT %s AS g, COUNT(*) AS n, %s%s GROUP BY %s %s"
            .formatted(
                generateSortKey(source, expressions),
                aggregates,
                from,
                expressions.expand("g|1"),
                expressions.expand(
                    "HAVING n > 1| | |HAVING SUM({integer}) > {count}|ORDER BY n DESC, g LIMIT 3")),
        Kind.GROUPS);
  }

  /** Returns a query with one cause of failure, which every plan meets if there is one. */
  private GeneratedStatement generateRiskyQuery(Source source, ExpressionGenerator expressions) {
    String extreme = expressions.choose(Domain.WIDE_INTEGER.getBoundaryLiterals());
    String item =
        expressions.expand(
            """
            {unsigned} + @|{unsigned} - {integer}|{integer} * @|{unsigned} * {unsigned}|@ DIV {count}
            {wide_integer} % {integer}|{integer} / {integer}|{decimal} % {decimal}|{double} / {integer}|{double} * 1e308
            CAST(@ AS SIGNED)|CAST({decimal} AS DECIMAL(3,1))|CAST({string} AS SIGNED)|CONCAT({string}) + 1|CONCAT({string}) = {integer}
            CAST({any} AS CHAR)|CAST({string} AS CHAR(2))|COALESCE({integer}, {string})|IF({condition}, {integer}, {decimal})|IFNULL({double}, {decimal})
            COALESCE({date}, {string})|COALESCE(NULL, {any})|CONCAT({string}, NULL)|{integer} + NULL|{date} + 0
            {string} COLLATE {collation} = {string}|UNIX_TIMESTAMP(GREATEST(DATE '1980-01-01', LEAST({date}, DATE '2030-01-01')))|'2024-01-31' + INTERVAL {count} {unit}
            FLOOR({decimal}) + 0.0|CEILING({decimal}) + 0.0|ROUND({double})|FLOOR({double})|CEIL({double})|CONCAT({double})|missing_column|LENGTH()|SUM(SUM(1))|(1, 2)
            ROUND(LN({number}), 6)|ROUND(LOG10({number}), 6)|ROUND(EXP({count}), 6)
            SOUNDEX({string})|(SELECT 1)|{string} REGEXP 'a'
            """);
    return createOperation(item.replace("@", extreme), source);
  }

  /** Servers may skip different operands of a condition, and with them their warnings. */
  private static GeneratedStatement createOperation(String selectList, Source source) {
    boolean skipsOperands =
        selectList.matches(".*(IF\\(|IFNULL|CASE | IN |BETWEEN| AND | OR |\\) [<=>]+ \\().*");
    return new GeneratedStatement(
        "SELECT " + selectList + " FROM " + source.sql(),
        skipsOperands ? Kind.UNORDERED_ROWS : Kind.SINGLE_OPERATION);
  }

  private Source generateJoin() {
    Table left = tables.getFirst();
    Table right = tables.getLast();
    List<Column> columns = qualifyColumns(left.columns(), right.columns());
    ExpressionGenerator expressions = new ExpressionGenerator(random, columns);
    return new Source(
        "%s a %s %s b ON a.k0 = b.k0%s"
            .formatted(
                left.name(),
                expressions.expand("JOIN|LEFT JOIN"),
                right.name(),
                random.nextInt(3) == 0 ? " AND " + expressions.generateSeekCondition() : ""),
        columns,
        qualifyColumns(left.getPrimaryKey(), right.getPrimaryKey()));
  }

  private static List<Column> qualifyColumns(List<Column> left, List<Column> right) {
    return Stream.concat(
            left.stream().map(column -> column.qualify("a")),
            right.stream().map(column -> column.qualify("b")))
        .toList();
  }

  /** An expression is wrapped, so that an integer literal is not read as an ordinal. */
  private String generateSortKey(Source source, ExpressionGenerator expressions) {
    return random.nextInt(3) == 0
        ? expressions.expand("COALESCE({any})")
        : expressions.choose(source.columns()).name();
  }

  private String generateList(Supplier<String> element) {
    return Stream.generate(element).limit(1 + random.nextInt(3)).collect(Collectors.joining(", "));
  }

  /** A FROM clause, with its columns and those that identify its rows. */
  private record Source(String sql, List<Column> columns, List<Column> uniqueKey) {}
}
