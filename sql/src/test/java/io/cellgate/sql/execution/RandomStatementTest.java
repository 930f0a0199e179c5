package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.program.PageLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares generated statements on several shards, with tiny pages and restarts, against one shard
 * on which no index is used for a seek or for the order.
 */
class RandomStatementTest {
  private static final int STATEMENT_COUNT = Integer.getInteger("cellgate.statementCount", 300);
  private static final List<String> COLUMNS = List.of("k", "n", "a", "b", "u");
  private static final List<String> TABLES = List.of("t", "s", "r", "q");
  private static final String ALL_INDEXES = " IGNORE INDEX (PRIMARY, by_a, by_b_a, by_u)";

  private SplittableRandom random;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 16, 1024})
  void agreesWithFullScansOfOneShard(int keysPerPage) {
    random = new SplittableRandom(keysPerPage);
    TestDatabase optimized = new TestDatabase(3, new PageLimits(keysPerPage, 40 * keysPerPage));
    optimized.cluster.enableRestarts(keysPerPage);
    TestDatabase reference = new TestDatabase(1, PageLimits.ON_REPLICAS);
    List<String> statements = new ArrayList<>();
    for (String table : TABLES) {
      statements.add(
          ("CREATE TABLE %s (k INT, n INT, a INT, b INT NOT NULL, u INT, PRIMARY KEY (%s),"
                  + " KEY by_a (a)%3$s, KEY by_b_a (b, a)%3$s, UNIQUE KEY by_u (%4$s)) PARTITION BY KEY (k)")
              .formatted(
                  table,
                  Map.of("s", "n, k", "q", "n, b").getOrDefault(table, "k, n"),
                  table.equals("r") ? " GLOBAL" : "",
                  table.equals("r") ? "u, n" : "k, u"));
      statements.add("INSERT IGNORE INTO " + table + " VALUES " + repeat(30, this::generateRow));
    }
    Stream.generate(this::generateStatement).limit(STATEMENT_COUNT).forEach(statements::add);
    for (String statement : statements) {
      assertThat(run(optimized, statement.replace("{hint}", "").replace("{opaque}", "")))
          .as(statement)
          .isEqualTo(
              run(reference, statement.replace("{hint}", ALL_INDEXES).replace("{opaque}", " + 0")));
    }
    optimized.assertStorageIsConsistent();
  }

  private static List<String> run(TestDatabase database, String sql) {
    try {
      return database.run(sql);
    } catch (DatabaseException e) {
      assertThat(e.hasCode(SqlError.DUPLICATE_KEY)).as("%s: %s", sql, e.getMessage()).isTrue();
      return List.of("duplicate key");
    }
  }

  private String generateStatement() {
    String table = choose(TABLES);
    List<String> tables = List.of(table);
    String orderAndLimit =
        random.nextBoolean()
            ? ""
            : generateOrder(getColumns(tables)) + " LIMIT " + random.nextInt(4);
    return switch (random.nextInt(20)) {
      case 0, 1 -> "INSERT IGNORE INTO " + table + " VALUES " + repeat(8, this::generateRow);
      case 2 -> "REPLACE INTO " + table + " VALUES " + repeat(3, this::generateRow);
      case 3 ->
          "INSERT INTO %s VALUES %s ON DUPLICATE KEY UPDATE a = VALUES(b), b = (b + 1) %% 6"
              .formatted(table, repeat(3, this::generateRow));
      case 4 ->
          "UPDATE %s{hint} SET %s WHERE %s%s"
              .formatted(
                  table,
                  choose(List.of("a = (a + 1) % 7", "b = (b + 2) % 7", "a = b, b = 1")),
                  generateCondition(tables, 2),
                  orderAndLimit);
      case 5 ->
          "UPDATE %s{hint} SET %2$s = (%2$s + 1) %% 8 WHERE %3$s%4$s"
              .formatted(
                  table,
                  choose(List.of("n", "u", "k")),
                  generateCondition(tables, 2),
                  generateOrder(getColumns(tables)));
      case 6 ->
          "DELETE FROM %s WHERE %s AND %s%s"
              .formatted(
                  table, generateCondition(tables, 1), generateCondition(tables, 1), orderAndLimit);
      default -> generateSelect();
    };
  }

  private String generateSelect() {
    List<String> tables = shuffle(TABLES).subList(0, Math.max(1, random.nextInt(-1, 4)));
    StringBuilder from = new StringBuilder(" FROM " + tables.getFirst() + "{hint}");
    for (int index = 1; index < tables.size(); index++) {
      from.append(
          " %s %s{hint} ON %s.k = %s.k AND %s"
              .formatted(
                  choose(List.of("JOIN", "LEFT JOIN")),
                  tables.get(index),
                  tables.get(index),
                  choose(tables.subList(0, index)),
                  generateCondition(tables.subList(0, index + 1), 1)));
    }
    if (random.nextInt(5) > 0) {
      from.append(" WHERE ").append(generateCondition(tables, 2));
    }
    List<String> columns = getColumns(tables);
    List<String> some = shuffle(columns).subList(0, random.nextInt(1, 3));
    String list = String.join(", ", some);
    String limit =
        random.nextBoolean() ? "" : " LIMIT " + random.nextInt(3) + ", " + random.nextInt(6);
    String aggregate =
        choose(
                List.of(
                    "COUNT(%s)",
                    "SUM(%s)",
                    "MIN(%s{opaque})",
                    "MAX(%s{opaque})",
                    "COUNT(DISTINCT %s)",
                    "COUNT(*)"))
            .formatted(choose(columns));
    return switch (random.nextInt(6)) {
      case 0 -> "SELECT DISTINCT " + list + from + generateOrder(some) + limit;
      case 1 -> "SELECT " + aggregate + from;
      case 2 ->
          "SELECT "
              + list
              + ", "
              + aggregate
              + from
              + " GROUP BY "
              + list
              + generateOrder(some)
              + limit;
      case 3 -> "SELECT *" + from + generateOrder(columns) + limit;
      default ->
          "SELECT "
              + list
              + from
              + generateOrder(some)
              + limit
              + choose(List.of("", " FOR UPDATE"));
    };
  }

  /** Orders by all {@code columns}, so that rows that tie are equal in them. */
  private String generateOrder(List<String> columns) {
    String direction = choose(List.of("", " DESC"));
    return (random.nextBoolean() ? columns : shuffle(columns))
        .stream()
            .map(column -> column + "{opaque}" + (random.nextInt(8) == 0 ? " DESC" : direction))
            .collect(Collectors.joining(", ", " ORDER BY ", ""));
  }

  private String generateCondition(List<String> tables, int depth) {
    if (depth > 0 && random.nextInt(3) > 0) {
      return "(%s %s %s)"
          .formatted(
              generateCondition(tables, depth - 1),
              choose(List.of("AND", "AND", "OR")),
              generateCondition(tables, depth - 1));
    }
    List<String> columns = getColumns(tables);
    // Routing does not depend on index hints, so the reference hides its columns from that too.
    String column = choose(columns) + "{opaque}";
    String operator = choose(List.of("=", "=", "=", "<", "<=", ">", ">=", "<>"));
    return switch (random.nextInt(9)) {
      case 0 -> column + " IN (" + repeat(3, this::generateOperand) + ")";
      case 1 -> column + " BETWEEN " + generateOperand() + " AND " + generateOperand();
      case 2 -> column + choose(List.of(" IS NULL", " IS NOT NULL"));
      case 3 -> generateOperand() + " " + operator + " " + column;
      case 4 -> column + " " + operator + " " + choose(columns);
      case 5 ->
          "(%s, %s) IN (%s)"
              .formatted(column, choose(columns), repeat(3, this::generateIntegerPair));
      case 6 -> "(%s, %s) %s %s".formatted(column, choose(columns), operator, generatePair());
      default -> column + " " + operator + " " + generateOperand();
    };
  }

  /** A row IN refuses a fraction as the candidate for an integer. */
  private String generateIntegerPair() {
    return generatePair().replace(".5", "");
  }

  private String generatePair() {
    return "(" + repeat(2, this::generateOperand) + ")";
  }

  private String generateOperand() {
    int value = random.nextInt(-1, 7);
    return random.nextInt(6) > 0
        ? String.valueOf(value)
        : choose(List.of("NULL", value + ".5", "'" + value + "'", "99999999999"));
  }

  private String generateRow() {
    Supplier<String> nullable = () -> random.nextInt(4) == 0 ? "NULL" : "" + random.nextInt(6);
    return "(%d, %d, %s, %d, %s)"
        .formatted(
            random.nextInt(6),
            random.nextInt(6),
            nullable.get(),
            random.nextInt(6),
            nullable.get());
  }

  private static List<String> getColumns(List<String> tables) {
    return tables.stream()
        .flatMap(table -> COLUMNS.stream().map(name -> table + "." + name))
        .toList();
  }

  private static String repeat(int count, Supplier<String> generator) {
    return Stream.generate(generator).limit(count).collect(Collectors.joining(", "));
  }

  private String choose(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private List<String> shuffle(List<String> elements) {
    List<String> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }
}
