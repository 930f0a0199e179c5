package io.cellgate.cli.differential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A table {@code t} and writes to it, with few keys so that duplicates are common, and with invalid
 * values. The keys decide the order of rows wherever that affects the outcome.
 */
final class WriteScenario {
  private static final List<String> KEY_LAYOUTS =
      List.of(
          "id INT NOT NULL AUTO_INCREMENT, k INT NOT NULL, u INT, PRIMARY KEY (id)",
          "id INT NOT NULL AUTO_INCREMENT, k INT NOT NULL, u INT, PRIMARY KEY (k, id), KEY (id), UNIQUE KEY (k, u)",
          "id BIGINT NOT NULL AUTO_INCREMENT, k INT NOT NULL, u INT NOT NULL DEFAULT 0, PRIMARY KEY (k, u), KEY (id)",
          "id INT NOT NULL DEFAULT 0, k INT NOT NULL, u INT, PRIMARY KEY (k, id), UNIQUE KEY (k, u)",
          "id INT NOT NULL DEFAULT 0, k INT NOT NULL, u INT, PRIMARY KEY (k, id)",
          "id INT NOT NULL AUTO_INCREMENT, k INT NOT NULL, u INT, UNIQUE KEY (k, u), PRIMARY KEY (id)",
          "id INT NOT NULL AUTO_INCREMENT, k INT NOT NULL, u INT, PRIMARY KEY (k, id), UNIQUE KEY (id), UNIQUE KEY (u)");
  private static final String NUMBERS =
      "0|1|7|-3|100|300|70000|1.5|2.5|-0.6|12.345|99.999|2.5e0|1e10|'8'|' 9 '|'1.25'|'1e2'|'12abc'|'abc'|''|0x41";
  private static final String STRINGS =
      "''|'a'|'A'|'ab '|'abc'|'abc  '|'abcd'|'ééé'|'😀😀😀😀'|12|1234|1.50|0x41|x'61ff62'|DATE '2020-01-02'";
  private static final String TEMPORALS =
      "'2020-01-02'|'2020-01-02 03:04:05'|'2020-01-02 03:04:05.678'|'2020-02-30'|'abc'|'1960-01-01'|20200102030405"
          + "|DATE '2020-01-02'|TIMESTAMP '2020-01-02 03:04:05.678'|TIMESTAMP '2020-01-02 00:00:00'";
  private static final List<ValueType> TYPES =
      List.of(
          new ValueType("TINYINT", NUMBERS),
          new ValueType("SMALLINT UNSIGNED", NUMBERS),
          new ValueType("BIGINT", NUMBERS),
          new ValueType("DECIMAL(4,2)", NUMBERS),
          new ValueType("DECIMAL(12,1) UNSIGNED", NUMBERS),
          new ValueType("FLOAT", NUMBERS),
          new ValueType("DOUBLE", NUMBERS),
          new ValueType("BIT(1)", "0|1|2|0x01|''"),
          new ValueType("CHAR(3)", STRINGS),
          new ValueType("VARCHAR(3)", STRINGS),
          new ValueType("TINYTEXT", STRINGS + "|REPEAT('é', 200)"),
          new ValueType("BINARY(3)", STRINGS),
          new ValueType("VARBINARY(3)", STRINGS),
          new ValueType("ENUM('a','b')", "'a'|'B'|'b '|1|2|'2'|'c'|3"),
          new ValueType("DATE", TEMPORALS),
          new ValueType("DATETIME(2)", TEMPORALS),
          new ValueType("TIMESTAMP", TEMPORALS),
          new ValueType(
              "TIME(1)",
              "'10:00:00'|'-1:02:03.45'|TIME '30:00:00'|CONCAT('2020-01-02', ' 03:04:05')|1234|'900:00:00'"),
          new ValueType("JSON", "'1'|'[1, 2]'|'{\"b\":1,\"a\":2.50}'|'null'|'{'|1"));
  private static final List<String> VALUE_COLUMNS = List.of("a", "b");

  private final Random random;
  private final String keyLayout;
  private final List<ValueType> types;

  /** {@code literals} are separated by "|". The first is valid. */
  private record ValueType(String sql, String literals) {
    boolean isNumber() {
      return literals.equals(NUMBERS);
    }
  }

  WriteScenario(long seed, Random random) {
    this.random = random;
    keyLayout = KEY_LAYOUTS.get(Math.floorMod(seed, KEY_LAYOUTS.size()));
    types =
        List.of(
            TYPES.get(Math.floorMod(seed, TYPES.size())), TYPES.get(random.nextInt(TYPES.size())));
  }

  String generateCreateTable() {
    return "CREATE TABLE t (a %s %s, b %s %s, %s)"
        .formatted(
            types.get(0).sql,
            choose("NULL|NOT NULL"),
            types.get(1).sql,
            choose("NULL|NULL|NOT NULL"),
            keyLayout);
  }

  String generateWrite() {
    return switch (random.nextInt(12)) {
      case 0, 1 -> generateInsert("INSERT");
      case 2, 3 -> generateInsert("INSERT IGNORE");
      case 4 -> generateInsert("REPLACE");
      case 5, 6, 7 ->
          generateInsert(choose("INSERT|INSERT|INSERT IGNORE"))
              + " AS proposed ON DUPLICATE KEY UPDATE "
              + (random.nextBoolean()
                  ? generateAssignment()
                  : choose(
                      "a = VALUES(a)|b = VALUES(b), a = t.a|b = proposed.b|id = t.id|id = VALUES(id)|id = t.id + 1"));
      case 8, 9 -> {
        String assignment = generateAssignment();
        String limit = choose("| LIMIT 1");
        yield "UPDATE t SET "
            + assignment
            + " WHERE k = "
            + generateKey()
            + " ORDER BY id, u"
            + limit;
      }
      case 10 -> "UPDATE t SET b = " + generateValue(1) + " WHERE k > " + generateKey();
      default ->
          "DELETE FROM t WHERE "
              + choose("k = |k > |u = |id > 3 * ")
              + generateKey()
              + choose("| ORDER BY k, id, u LIMIT 2");
    };
  }

  private String generateInsert(String verb) {
    List<String> columns = new ArrayList<>(List.of("id", "k", "u", "a", "b"));
    Collections.shuffle(columns, random);
    columns.removeIf(
        column -> !column.equals("k") && random.nextInt(column.equals("id") ? 2 : 12) == 0);
    return Stream.generate(() ->
            columns.stream()
                .map(this::generateInsertedValue)
                .collect(Collectors.joining(", ", "(", ")")))
        .limit(random.nextBoolean() ? 1 : 2 + random.nextInt(3))
        .collect(
            Collectors.joining(
                ", ", "%s INTO t (%s) VALUES ".formatted(verb, String.join(", ", columns)), ""));
  }

  private String generateInsertedValue(String column) {
    return switch (column) {
      case "id" -> random.nextInt(3) == 0 ? choose("NULL|0|DEFAULT|-1") : generateId();
      case "k" -> generateKey();
      case "u" -> random.nextInt(10) == 0 ? "NULL" : generateKey();
      default -> generateValue(VALUE_COLUMNS.indexOf(column));
    };
  }

  private String generateAssignment() {
    int index = random.nextInt(VALUE_COLUMNS.size());
    String column = VALUE_COLUMNS.get(index);
    return switch (random.nextInt(6)) {
      case 0 -> "u = " + choose("t.u + 1|" + generateKey());
      case 1 -> "id = " + (keyLayout.endsWith("PRIMARY KEY (id)") ? "t.id" : generateId());
      case 2 ->
          column
              + " = t."
              + column
              + (types.get(index).isNumber() ? choose(" + 1| * 1.5| / 0") : "");
      default -> column + " = " + generateValue(index);
    };
  }

  private String generateValue(int index) {
    String literals = types.get(index).literals;
    return switch (random.nextInt(16)) {
      case 0 -> "NULL";
      case 1, 2, 3, 4, 5, 6 -> choose(literals);
      default -> literals.substring(0, literals.indexOf('|'));
    };
  }

  private String generateId() {
    return Integer.toString(1 + random.nextInt(random.nextInt(4) == 0 ? 1000 : 8));
  }

  private String generateKey() {
    return Integer.toString(random.nextInt(4));
  }

  private String choose(String alternatives) {
    String[] choices = alternatives.split("\\|", -1);
    return choices[random.nextInt(choices.length)];
  }
}
