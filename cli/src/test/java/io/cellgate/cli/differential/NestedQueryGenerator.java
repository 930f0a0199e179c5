package io.cellgate.cli.differential;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generates queries with joins, derived tables, subqueries, set operations, WITH, views, window
 * functions, ROLLUP and list aggregates, whose results SQL defines exactly.
 */
final class NestedQueryGenerator {
  private static final List<String> TABLES = List.of("a", "b", "c", "e", "merged", "grouped");
  private static final int MAX_DEPTH = 3;
  private static final Pattern VARIANTS = Pattern.compile("\\{(.*?)\\|(.*?)}");

  private enum Type {
    INTEGER,
    DECIMAL,
    STRING,
    DATE
  }

  /**
   * {@code equivalentSql} has the same result, and avoids the forms in which MySQL can give wrong
   * rows.
   */
  record Query(GeneratedStatement statement, String equivalentSql) {}

  private record Value(String sql, Type type) {}

  private record Relation(String sql, List<Value> columns) {}

  private final Random random;
  private final List<Relation> commonTables = new ArrayList<>();
  private int nameCount;

  /** MySQL refuses LIMIT and window functions in the subquery of IN, ANY and ALL. */
  private boolean isInComparison;

  NestedQueryGenerator(Random random) {
    this.random = random;
  }

  /** The tables have the same columns, and differ in size, shard key and indexes. */
  List<String> generateSchema() {
    String columns =
        "id INT NOT NULL, k INT NOT NULL, n INT, d DECIMAL(8, 2), s VARCHAR(8), t DATE";
    return List.of(
        "CREATE TABLE a (%s, PRIMARY KEY (id), KEY (k), KEY (s))".formatted(columns),
        "CREATE TABLE b (%s, PRIMARY KEY (k, id), KEY (n))".formatted(columns),
        "CREATE TABLE c (%s, PRIMARY KEY (k, id), UNIQUE KEY (id), KEY (t, n))".formatted(columns),
        "CREATE TABLE e (%s, PRIMARY KEY (id))".formatted(columns),
        generateInsert("a", 14),
        generateInsert("b", 12),
        generateInsert("c", 9),
        generateInsert("e", 1 + random.nextInt(4)),
        "CREATE VIEW merged AS SELECT a.id, a.k, b.n + 1 AS n, b.d, a.s, b.t FROM a JOIN b ON b.id = a.id WHERE a.k > 1",
        "CREATE VIEW grouped AS SELECT MIN(id) AS id, k, COUNT(n) AS n, SUM(d) AS d, MAX(s) AS s, MIN(t) AS t FROM c GROUP BY k");
  }

  Query generateQuery() {
    commonTables.clear();
    nameCount = 0;
    String with = chance(5) ? generateWith() : "";
    List<Type> types = generateTypes();
    String query = with + generateTopLevel(types);
    boolean isOrdered = chance(3);
    String text = query + (isOrdered ? generateOrder(types.size()) : "");
    return new Query(
        new GeneratedStatement(
            VARIANTS.matcher(text).replaceAll("$1"),
            isOrdered
                ? GeneratedStatement.Kind.ORDERED_ROWS
                : GeneratedStatement.Kind.UNORDERED_ROWS),
        VARIANTS.matcher(text).replaceAll("$2"));
  }

  /** Marks a part that differs between the statement and its equivalent. */
  private static String formatVariants(String original, String equivalent) {
    return "{" + original + "|" + equivalent + "}";
  }

  private String generateInsert(String table, int rowCount) {
    return IntStream.rangeClosed(1, rowCount)
        .mapToObj(id ->
            Arrays.stream(Type.values())
                .map(type -> chance(5) ? "NULL" : generateLiteral(type))
                .collect(
                    Collectors.joining(
                        ", ", "(%d, %d, ".formatted(id, 1 + random.nextInt(6)), ")")))
        .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", ""));
  }

  private String generateWith() {
    List<String> definitions = new ArrayList<>();
    boolean isRecursive = chance(2);
    do {
      String name = "w" + nameCount++;
      List<Type> types =
          isRecursive && definitions.isEmpty()
              ? List.of(Type.INTEGER, Type.INTEGER)
              : generateTypes();
      String body =
          isRecursive && definitions.isEmpty()
              ? generateRecursion(name)
              : generateQuery(types, List.of(), 2);
      definitions.add("%s AS (%s)".formatted(name, body));
      commonTables.add(new Relation(name, nameColumns("", types)));
    } while (chance(3));
    return (isRecursive ? "WITH RECURSIVE " : "WITH ") + String.join(", ", definitions) + " ";
  }

  private String generateRecursion(String name) {
    String anchor = "SELECT id AS c0, 0 AS c1 FROM e WHERE id < " + (1 + random.nextInt(3));
    String step =
        choose(
            "UNION ALL SELECT c0 + 1, c1 + c0 FROM % WHERE c0 < 7",
            "UNION SELECT x.k, r.c1 FROM % r JOIN a x ON x.id = r.c0",
            "UNION SELECT x.n, 1 FROM % r LEFT JOIN b x ON x.id = r.c0",
            "UNION ALL SELECT x.id, r.c1 + 1 FROM c x, % r WHERE x.k = r.c0 AND r.c1 < 2");
    return anchor + " " + step.replace("%", name);
  }

  /** Returns a query whose columns are c0, c1 and so on, and which ORDER BY can follow. */
  private String generateQuery(List<Type> types, List<Value> outer, int depth) {
    if (depth >= MAX_DEPTH || !chance(6)) {
      return generateBlock(types, outer, depth);
    }
    return generateSetOperation(types, outer, depth, List.of(" UNION"));
  }

  /** MySQL 8.4 gives wrong rows and error 1030 for INTERSECT and EXCEPT in subqueries and WITH. */
  private String generateTopLevel(List<Type> types) {
    return chance(5)
        ? generateSetOperation(types, List.of(), 1, List.of(" UNION", " INTERSECT", " EXCEPT"))
        : generateBlock(types, List.of(), random.nextInt(2));
  }

  private String generateSetOperation(
      List<Type> types, List<Value> outer, int depth, List<String> operators) {
    StringBuilder query = new StringBuilder(generateBlock(types, outer, depth + 1));
    do {
      query.append(choose(operators)).append(choose(" ", " ALL "));
      query.append(
          !isInComparison && chance(4)
              ? "(" + generateBlock(types, outer, depth + 1) + generateOrder(types.size()) + ")"
              : generateBlock(types, outer, depth + 1));
    } while (chance(3));
    return query.toString();
  }

  private String generateOrder(int columnCount) {
    return IntStream.rangeClosed(1, columnCount)
            .mapToObj(position -> position + choose("", " DESC"))
            .collect(Collectors.joining(", ", " ORDER BY ", ""))
        + choose("", " LIMIT 3", " LIMIT 2, 4");
  }

  private String generateBlock(List<Type> types, List<Value> outer, int depth) {
    Relation from = generateFrom(1 + random.nextInt(depth == 0 ? 3 : 2), outer, depth);
    List<Value> scope = concatenate(from.columns, outer);
    List<String> conditions = new ArrayList<>();
    if (!outer.isEmpty() && !chance(4)) {
      conditions.add(generateJoinCondition(from.columns, outer));
    }
    while (chance(2)) {
      conditions.add(generateCondition(scope, depth));
    }
    String tail =
        " FROM "
            + from.sql
            + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions));
    if (chance(4)) {
      return generateGroups(types, from.columns, tail, depth);
    }
    boolean hasWindows = !isInComparison && chance(5);
    return "SELECT "
        + (chance(8) ? "DISTINCT " : "")
        + listItems(
            types,
            type ->
                hasWindows && chance(2)
                    ? generateWindow(type, from.columns)
                    : formatItem(generateValue(type, scope, depth), outer))
        + tail;
  }

  /** MySQL gives error 1247 if a subquery reads an outer column that a later item selects. */
  private static String formatItem(String item, List<Value> outer) {
    return outer.stream().anyMatch(column -> column.sql.equals(item))
        ? formatVariants(item, "COALESCE(" + item + ")")
        : item;
  }

  private String generateGroups(List<Type> types, List<Value> columns, String tail, int depth) {
    List<Value> keys =
        Stream.generate(() -> choose(columns)).limit(random.nextInt(3)).distinct().toList();
    boolean hasRollup = !keys.isEmpty() && depth <= 1 && !isInComparison && chance(3);
    String items =
        listItems(
            types,
            type -> {
              if (hasRollup && type == Type.INTEGER && chance(3)) {
                return "GROUPING(" + choose(keys).sql + ")";
              }
              return keys.stream().anyMatch(key -> key.type == type) && chance(2)
                  ? generateValue(type, keys, hasRollup ? MAX_DEPTH : depth)
                  : generateAggregate(type, columns);
            });
    return "SELECT "
        + items
        + tail
        + (keys.isEmpty()
            ? ""
            : " GROUP BY " + joinValues(keys) + (hasRollup ? " WITH ROLLUP" : ""))
        + (chance(4)
            ? " HAVING %s > %s"
                .formatted(
                    generateAggregate(Type.INTEGER, columns),
                    generateValue(Type.INTEGER, List.of(), depth))
            : "");
  }

  private String generateAggregate(Type type, List<Value> columns) {
    String other = choose(columns).sql;
    String value = findColumn(type, columns);
    String integer = Objects.requireNonNullElse(findColumn(Type.INTEGER, columns), "1");
    if (value != null && chance(2)) {
      return choose("MIN(", "MAX(") + value + ")";
    }
    return switch (type) {
      case INTEGER ->
          choose(
              "COUNT(*)",
              "COUNT(" + other + ")",
              "COUNT(DISTINCT %s, %s)".formatted(other, choose(columns).sql));
      case DECIMAL ->
          value == null
              ? "SUM(" + other + " IS NULL)"
              : choose("SUM(", "SUM(DISTINCT ", "AVG(") + value + ")";
      case STRING ->
          choose(
              "GROUP_CONCAT(%1$s ORDER BY %1$s)".formatted(other),
              "GROUP_CONCAT(DISTINCT %s ORDER BY 1 DESC SEPARATOR '-')".formatted(other),
              "GROUP_CONCAT(%1$s, ':', %2$s ORDER BY %2$s DESC, %1$s)".formatted(other, integer));
      case DATE -> "MAX(DATE '2024-01-01' + INTERVAL (" + other + " IS NULL) DAY)";
    };
  }

  /** A function that tells peers apart orders by all columns, so that only equal rows are peers. */
  private String generateWindow(Type type, List<Value> columns) {
    String partition = chance(2) ? "PARTITION BY " + choose(columns).sql + " " : "";
    String total = partition + "ORDER BY " + joinValues(columns);
    Value key = choose(columns);
    String partial = partition + "ORDER BY " + key.sql + choose("", " DESC");
    String value = findColumn(type, columns);
    if (value == null || (type == Type.INTEGER && chance(2))) {
      return type == Type.INTEGER
          ? choose(
                  "RANK() OVER (" + partial,
                  "DENSE_RANK() OVER (" + partial,
                  "COUNT(*) OVER (" + partition)
              + ")"
          : generateLiteral(type);
    }
    String aggregate =
        (type == Type.DECIMAL ? choose("SUM(", "AVG(", "MAX(") : choose("MIN(", "MAX("))
            + value
            + ")";
    String distance = key.type == Type.DATE ? "INTERVAL 2 DAY" : "2";
    return switch (random.nextInt(key.type == Type.STRING ? 3 : 4)) {
      case 0 -> "%s OVER (%s)".formatted(aggregate, choose(partition, partial));
      case 1 ->
          "%s OVER (%s %s)"
              .formatted(
                  choose(
                      aggregate,
                      "FIRST_VALUE(" + value + ")",
                      "LAST_VALUE(" + value + ")",
                      "NTH_VALUE(" + value + ", 2)"),
                  total,
                  generateFrame("ROWS", "2"));
      case 2 ->
          "%s(%s%s) OVER (%s)"
              .formatted(choose("LAG", "LEAD"), value, choose("", ", 2", ", 1, " + value), total);
      default -> "%s OVER (%s %s)".formatted(aggregate, partial, generateFrame("RANGE", distance));
    };
  }

  private String generateFrame(String unit, String distance) {
    List<String> bounds =
        List.of(
            "UNBOUNDED PRECEDING",
            distance + " PRECEDING",
            "CURRENT ROW",
            distance + " FOLLOWING",
            "UNBOUNDED FOLLOWING");
    int start = random.nextInt(4);
    return "%s BETWEEN %s AND %s"
        .formatted(unit, bounds.get(start), bounds.get(random.nextInt(Math.max(1, start), 5)));
  }

  private Relation generateFrom(int tableCount, List<Value> outer, int depth) {
    if (tableCount == 1) {
      return generateTable(outer, depth);
    }
    int leftCount = chance(3) ? 1 : tableCount - 1;
    Relation left = generateFrom(leftCount, outer, depth);
    List<Value> lateral = tableCount == 2 && depth == 0 && chance(8) ? left.columns : List.of();
    Relation right =
        lateral.isEmpty()
            ? generateFrom(tableCount - leftCount, outer, depth)
            : generateDerived(lateral, depth);
    List<Value> columns = concatenate(left.columns, right.columns);
    String condition =
        generateJoinCondition(right.columns, left.columns)
            + (chance(3) ? " AND " + generateCondition(columns, depth + 1) : "");
    String join =
        lateral.isEmpty()
            ? choose("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN")
            : choose("JOIN LATERAL", "LEFT JOIN LATERAL");
    return new Relation(
        "%s %s %s ON %s"
            .formatted(
                left.sql,
                join,
                tableCount - leftCount > 1 ? "(" + right.sql + ")" : right.sql,
                condition),
        columns);
  }

  private Relation generateTable(List<Value> outer, int depth) {
    if (depth < MAX_DEPTH - 1 && chance(5)) {
      return generateDerived(chance(4) ? outer : List.of(), depth);
    }
    String alias = "x" + nameCount++;
    if (!commonTables.isEmpty() && chance(2)) {
      Relation table = choose(commonTables);
      return new Relation(
          table.sql + " " + alias,
          nameColumns(alias + ".", table.columns.stream().map(Value::type).toList()));
    }
    return new Relation(
        choose(TABLES) + " " + alias,
        List.of(
            new Value(alias + ".id", Type.INTEGER),
            new Value(alias + ".k", Type.INTEGER),
            new Value(alias + ".n", Type.INTEGER),
            new Value(alias + ".d", Type.DECIMAL),
            new Value(alias + ".s", Type.STRING),
            new Value(alias + ".t", Type.DATE)));
  }

  private Relation generateDerived(List<Value> outer, int depth) {
    String alias = "x" + nameCount++;
    List<Type> types = concatenate(List.of(Type.INTEGER), generateTypes());
    String query =
        generateQuery(types, outer, depth + 1) + (chance(5) ? generateOrder(types.size()) : "");
    // MySQL reads only the first row of a ROLLUP whose input has one row.
    String equivalentSuffix =
        ") UNION ALL SELECT " + listItems(types, _ -> "NULL") + " FROM a WHERE id + 0 < 0";
    String marked =
        query.contains("WITH ROLLUP")
            ? formatVariants("", "(") + query + formatVariants("", equivalentSuffix)
            : query;
    return new Relation("(" + marked + ") " + alias, nameColumns(alias + ".", types));
  }

  private String generateJoinCondition(List<Value> left, List<Value> right) {
    Value column = chance(3) ? choose(left) : left.get(random.nextInt(Math.min(2, left.size())));
    String other =
        Objects.requireNonNullElse(findColumn(column.type, right), generateLiteral(column.type));
    return column.sql + (chance(6) ? choose(" < ", " <=> ", " >= ") : " = ") + other;
  }

  private String generateCondition(List<Value> scope, int depth) {
    Type type = scope.isEmpty() ? Type.INTEGER : choose(scope).type;
    String value = generateValue(type, scope, MAX_DEPTH);
    String comparison = choose(" = ", " <> ", " < ", " >= ");
    List<Value> outer = chance(2) ? scope : List.of();
    return switch (random.nextInt(depth < MAX_DEPTH ? 10 : 4)) {
      case 0, 1 -> value + comparison + generateValue(type, scope, depth);
      case 2 -> value + choose(" IS NULL", " IS NOT NULL");
      case 3 -> "%s IN (%s, %s)".formatted(value, generateLiteral(type), generateLiteral(type));
      case 4 ->
          "(%s OR %s)"
              .formatted(generateCondition(scope, depth + 1), generateCondition(scope, depth + 1));
      case 5, 6 ->
          choose("EXISTS (", "NOT EXISTS (") + generateQuery(List.of(type), scope, depth + 1) + ")";
      case 7 ->
          value
              + choose(" IN (", " NOT IN (")
              + generateCompared(List.of(type), outer, depth + 1)
              + ")";
      case 8 ->
          value
              + comparison
              + choose("ANY (", "ALL (")
              + generateCompared(List.of(type), outer, depth + 1)
              + ")";
      default ->
          formatRowIn(
              "(%s, %s)".formatted(value, generateValue(Type.INTEGER, scope, MAX_DEPTH)),
              choose("", "NOT "),
              generateCompared(List.of(type, Type.INTEGER), outer, depth + 1));
    };
  }

  /**
   * The equivalent is the definition of IN. MySQL's own can be wrong if {@code query} selects an
   * outer column.
   */
  private static String formatRowIn(String row, String negation, String query) {
    String definition =
        "(SELECT %2$sCASE WHEN MAX(%1$s) THEN 1 WHEN MAX((%1$s) IS NULL) THEN NULL ELSE 0 END FROM ("
            .formatted(row + " = (candidate.c0, candidate.c1)", negation);
    return formatVariants(row + " " + negation + "IN (", definition)
        + query
        + formatVariants(")", ") candidate)");
  }

  private String generateCompared(List<Type> types, List<Value> outer, int depth) {
    boolean wasInComparison = isInComparison;
    isInComparison = true;
    String query = generateQuery(types, outer, depth);
    isInComparison = wasInComparison;
    return query;
  }

  private String generateValue(Type type, List<Value> scope, int depth) {
    String column = findColumn(type, scope);
    if (depth < MAX_DEPTH && chance(7)) {
      return generateScalarSubquery(type, chance(4) ? List.of() : scope, depth + 1);
    }
    if (depth < MAX_DEPTH && type == Type.INTEGER && !scope.isEmpty() && chance(10)) {
      return "(" + generateCondition(scope, depth + 1) + ")";
    }
    if (column == null) {
      return generateLiteral(type);
    }
    return switch (random.nextInt(10)) {
      case 0 -> "COALESCE(%s, %s)".formatted(column, generateLiteral(type));
      case 1 ->
          type == Type.INTEGER || type == Type.DECIMAL
              ? "(%s + %s)".formatted(column, generateLiteral(type))
              : column;
      default -> column;
    };
  }

  private String generateScalarSubquery(Type type, List<Value> outer, int depth) {
    if (chance(3)) {
      return "(" + generateQuery(List.of(type), outer, depth) + " ORDER BY 1 LIMIT 1)";
    }
    Relation from = generateFrom(1 + random.nextInt(2), List.of(), MAX_DEPTH);
    return "(SELECT %s FROM %s%s)"
        .formatted(
            generateAggregate(type, from.columns),
            from.sql,
            outer.isEmpty() ? "" : " WHERE " + generateJoinCondition(from.columns, outer));
  }

  private String generateLiteral(Type type) {
    int number = 1 + random.nextInt(6);
    return switch (type) {
      case INTEGER -> Integer.toString(number);
      case DECIMAL -> number + choose(".00", ".25");
      case STRING -> "'" + "abcdefg".charAt(number) + "'";
      case DATE -> "DATE '2024-01-0" + number + "'";
    };
  }

  private List<Type> generateTypes() {
    return Stream.generate(() -> chance(2) ? Type.INTEGER : choose(List.of(Type.values())))
        .limit(1 + random.nextInt(3))
        .toList();
  }

  private @Nullable String findColumn(Type type, List<Value> scope) {
    List<Value> columns = scope.stream().filter(column -> column.type == type).toList();
    return columns.isEmpty() ? null : choose(columns).sql;
  }

  private static String listItems(List<Type> types, Function<Type, String> generateItem) {
    return IntStream.range(0, types.size())
        .mapToObj(index -> generateItem.apply(types.get(index)) + " AS c" + index)
        .collect(Collectors.joining(", "));
  }

  private static List<Value> nameColumns(String prefix, List<Type> types) {
    return IntStream.range(0, types.size())
        .mapToObj(index -> new Value(prefix + "c" + index, types.get(index)))
        .toList();
  }

  private static String joinValues(List<Value> values) {
    return values.stream().map(Value::sql).collect(Collectors.joining(", "));
  }

  private static <T> List<T> concatenate(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private boolean chance(int inverseProbability) {
    return random.nextInt(inverseProbability) == 0;
  }

  private String choose(String... alternatives) {
    return choose(List.of(alternatives));
  }

  private <T> T choose(List<T> alternatives) {
    return alternatives.get(random.nextInt(alternatives.size()));
  }
}
