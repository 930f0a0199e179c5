package io.cellgate.cli.isolation;

import io.cellgate.cli.isolation.Schedule.Level;
import io.cellgate.cli.isolation.Schedule.Program;
import io.cellgate.cli.isolation.Schedule.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * A schedule for each anomaly of Martin Kleppmann's Hermitage, which follows Adya's definitions, at
 * each level. A step starts with the index of its transaction.
 */
final class Anomalies {
  private static final String READ_ALL = "SELECT id, v FROM t";

  private static final List<String> SCRIPTS =
      List.of(
          "G0 write cycle; 0 set 1; 1 set 1; 0 set 2; 0 COMMIT; 1 set 2; 1 COMMIT",
          "G1a aborted read; 0 set 1; 1 read; 0 ROLLBACK; 1 read; 1 COMMIT",
          "G1b intermediate read; 0 set 1; 1 read; 0 set 1; 0 COMMIT; 1 read; 1 COMMIT",
          "G1c circular information flow; 0 set 1; 1 set 2; 0 get 2; 1 get 1; 0 COMMIT; 1 COMMIT",
          "OTV observed transaction vanishes; 0 set 1; 0 set 2; 1 set 1; 0 COMMIT; 2 read; 1 set 2; 2 read; 1 COMMIT; 2 read; 2 COMMIT",
          "PMP on a read predicate; 0 read v > 25; 1 INSERT INTO t VALUES (3, 30); 1 COMMIT; 0 read v % 3 = 0; 0 COMMIT",
          "PMP on a write predicate; 0 UPDATE t SET v = v + 10; 1 read v = 20; 1 DELETE FROM t WHERE v = 20; 0 COMMIT; 1 read; 1 COMMIT",
          "P4 lost update; 0 get 1; 1 get 1; 0 set 1; 1 set 1; 0 COMMIT; 1 COMMIT",
          "G-single read skew; 0 get 1; 1 get 1; 1 get 2; 1 set 1; 1 set 2; 1 COMMIT; 0 get 2; 0 COMMIT",
          "G-single on a read predicate; 0 read v % 5 = 0; 1 UPDATE t SET v = 12 WHERE v = 10; 1 COMMIT; 0 read v % 3 = 0; 0 COMMIT",
          "G-single on a write predicate; 0 get 1; 1 read; 1 set 1; 1 set 2; 1 COMMIT; 0 DELETE FROM t WHERE v = 20; 0 get 2; 0 COMMIT",
          "G2-item write skew; 0 read id IN (1, 2); 1 read id IN (1, 2); 0 set 1; 1 set 2; 0 COMMIT; 1 COMMIT",
          "G2 anti-dependency cycle; 0 read v % 3 = 0; 1 read v % 3 = 0; 0 INSERT INTO t VALUES (3, 30); 1 INSERT INTO t VALUES (4, 42); 0 COMMIT; 1 COMMIT",
          "G2 with two anti-dependencies; 0 read; 1 set 2; 1 COMMIT; 2 read; 2 COMMIT; 0 set 1; 0 COMMIT");

  private Anomalies() {}

  static List<Schedule> getSchedules() {
    return SCRIPTS.stream()
        .flatMap(script -> Arrays.stream(Level.values()).map(level -> parseScript(script, level)))
        .toList();
  }

  private static Schedule parseScript(String script, Level level) {
    String[] parts = script.split("; ", -1);
    List<Program> programs = new ArrayList<>();
    List<Integer> order = new ArrayList<>();
    for (int index = 1; index < parts.length; index++) {
      int transaction = parts[index].charAt(0) - '0';
      if (transaction == programs.size()) {
        programs.add(new Program(level, new ArrayList<>()));
      }
      programs.get(transaction).steps().add(parseStep(parts[index].substring(2), 100 + 3 * index));
      order.add(transaction);
    }
    return new Schedule(
        parts[0] + " at " + level, false, "INSERT INTO t VALUES (1, 10), (2, 20)", programs, order);
  }

  private static Step parseStep(String text, int value) {
    String[] words = text.split(" ", 2);
    return switch (words[0]) {
      case "COMMIT" -> Step.COMMIT;
      case "ROLLBACK" -> Step.ROLLBACK;
      case "get" -> createPointStep(READ_ALL, words[1]);
      case "set" -> createPointStep("UPDATE t SET v = " + value, words[1]);
      case "read" ->
          new Step(
              READ_ALL + (words.length == 1 ? "" : " WHERE " + words[1]),
              ScheduleGenerator.ALL_KEYS);
      default -> new Step(text, ScheduleGenerator.ALL_KEYS);
    };
  }

  private static Step createPointStep(String statement, String key) {
    return new Step(statement + " WHERE id = " + key, Set.of(Integer.valueOf(key)));
  }
}
