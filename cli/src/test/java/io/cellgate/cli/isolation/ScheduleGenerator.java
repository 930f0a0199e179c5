package io.cellgate.cli.isolation;

import io.cellgate.cli.isolation.Schedule.Level;
import io.cellgate.cli.isolation.Schedule.Program;
import io.cellgate.cli.isolation.Schedule.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws a schedule of two to four transactions on a few keys. */
final class ScheduleGenerator {
  private static final int MAX_KEY = 6;
  static final Set<Integer> ALL_KEYS = getKeys(1, MAX_KEY);

  private record Predicate(String sql, Set<Integer> keys) {}

  private final SplittableRandom random;

  /** Every written value is distinct, so that a result shows which write it saw. */
  private int writeCount;

  private ScheduleGenerator(long seed) {
    this.random = new SplittableRandom(seed);
  }

  static Schedule generate(long seed) {
    return new ScheduleGenerator(seed).drawSchedule("seed " + seed);
  }

  private Schedule drawSchedule(String name) {
    boolean mixesLevels = random.nextInt(4) == 0;
    Level level = drawLevel();
    int transactionCount = random.nextInt(2, 5);
    List<Program> programs = new ArrayList<>();
    List<Integer> order = new ArrayList<>();
    for (int transaction = 0; transaction < transactionCount; transaction++) {
      List<Step> steps = new ArrayList<>();
      for (int count = random.nextInt(1, 7 - transactionCount); count > 0; count--) {
        steps.add(drawStep());
      }
      steps.add(random.nextInt(10) == 0 ? Step.ROLLBACK : Step.COMMIT);
      programs.add(new Program(mixesLevels ? drawLevel() : level, steps));
      order.addAll(Collections.nCopies(steps.size(), transaction));
    }
    Collections.shuffle(order, random);
    String rows =
        IntStream.rangeClosed(1, MAX_KEY)
            .filter(key -> key == 1 || random.nextInt(3) > 0)
            .mapToObj(key -> "(%d, %d)".formatted(key, key))
            .collect(Collectors.joining(", "));
    return new Schedule(
        name, random.nextBoolean(), "INSERT INTO t VALUES " + rows, programs, order);
  }

  private Level drawLevel() {
    return Level.values()[random.nextInt(Level.values().length)];
  }

  private Step drawStep() {
    Predicate predicate = drawPredicate();
    int key = drawKey();
    int increment = 8 << writeCount++;
    String select = "SELECT id, v FROM t WHERE " + predicate.sql();
    String insert = "INSERT INTO t VALUES (%d, %d)".formatted(key, increment);
    return switch (random.nextInt(12)) {
      case 0, 1, 2 -> new Step(select, predicate.keys());
      case 3 -> new Step(select + " FOR UPDATE", predicate.keys());
      case 4 -> new Step(select + " FOR SHARE", predicate.keys());
      case 5, 6, 7 ->
          new Step(
              "UPDATE t SET v = v + %d WHERE %s".formatted(increment, predicate.sql()),
              predicate.keys());
      case 8 -> new Step("DELETE FROM t WHERE " + predicate.sql(), predicate.keys());
      case 9, 10 -> new Step(insert, Set.of(key));
      default -> new Step(insert + " ON DUPLICATE KEY UPDATE v = v + " + increment, Set.of(key));
    };
  }

  private Predicate drawPredicate() {
    int first = drawKey();
    int second = drawKey();
    int low = Math.min(first, second);
    int high = Math.max(first, second);
    return switch (random.nextInt(8)) {
      case 0, 1, 2 -> new Predicate("id = " + first, Set.of(first));
      case 3 ->
          new Predicate("id IN (%d, %d)".formatted(low, high), Set.copyOf(List.of(low, high)));
      case 4 -> new Predicate("id BETWEEN %d AND %d".formatted(low, high), getKeys(low, high));
      case 5 -> new Predicate("v <= " + high, ALL_KEYS);
      case 6 -> new Predicate("v > " + low, ALL_KEYS);
      default -> new Predicate("TRUE", ALL_KEYS);
    };
  }

  private int drawKey() {
    return random.nextInt(1, MAX_KEY + 1);
  }

  private static Set<Integer> getKeys(int low, int high) {
    return IntStream.rangeClosed(low, high).boxed().collect(Collectors.toUnmodifiableSet());
  }
}
