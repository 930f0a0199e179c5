import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks the model with all rules, and without each. Exits with 1 after an unexpected result.
 *
 * <p>Usage: java -Xmx6g Checks.java [built | all | mutants]
 */
final class Checks {
  private static final int TABLE_BITS = 26;
  private static final EnumSet<LogOnlyVoterModel.Rule> DESIGN_RULES =
      EnumSet.complementOf(
          EnumSet.of(
              LogOnlyVoterModel.Rule.BASE_HAS_ROWS_ON_A_MAJORITY,
              LogOnlyVoterModel.Rule.COMMIT_WITH_HISTORY));
  private static final EnumSet<LogOnlyVoterModel.Rule> BUILT_RULES =
      EnumSet.of(
          LogOnlyVoterModel.Rule.VERIFY_BY_NEW_ENTRY,
          LogOnlyVoterModel.Rule.BASE_HAS_ROWS_ON_A_MAJORITY,
          LogOnlyVoterModel.Rule.COMMIT_WITH_HISTORY);
  private static final String SPARE_IS_VERIFIED =
      """
      r0 appends entry 1 in configuration 0
      r1 copies the log of r0
      r2 copies the log of r0
      r5, following r0, starts its log after entry 0
      r5 copies the log of r0
      """;

  /** Violations that are too deep for a short search. */
  private static final Map<LogOnlyVoterModel.Rule, String> TRACES =
      Map.of(
          LogOnlyVoterModel.Rule.JOINT_CONFIGURATION,
          """
          r0 appends entry 2 in configuration 2
          r5 copies the log of r0
          r2 copies the log of r0
          r1 campaigns in term 2
          r3 votes for r1
          r4 votes for r1
          """,
          LogOnlyVoterModel.Rule.REPLACED_REPLICA_KEEPS_LOG,
          """
          r0 appends entry 2 in configuration 1
          r1 copies the log of r0
          r2 copies the log of r0
          r5 copies the log of r0
          r0 appends entry 3 in configuration 2
          r2 copies the log of r0
          r5 copies the log of r0
          r1 discards its log
          r3 campaigns in term 2
          r4 votes for r3
          r1 votes for r3
          """);

  private static boolean hasMismatch;

  public static void main(String[] arguments) {
    String selection = arguments.length == 0 ? "" : arguments[0];
    if (selection.isEmpty() || selection.equals("built")) {
      checkBuiltVariant();
    }
    if (selection.isEmpty() || selection.equals("mutants")) {
      for (LogOnlyVoterModel.Rule rule : DESIGN_RULES) {
        Set<LogOnlyVoterModel.Rule> rules = removeRule(DESIGN_RULES, rule);
        LogOnlyVoterModel model =
            switch (rule) {
              case VERIFY_BY_NEW_ENTRY -> new LogOnlyVoterModel(rules, 2, 1, 1, false);
              case BASE_HAS_ROWS_OUTSIDE_PRIMARY_SITE,
                  ACKNOWLEDGE_WITH_HISTORY ->
                  new LogOnlyVoterModel(rules, 1, 2, 2, false);
              case BASE_HAS_ROWS_OUTSIDE_EVERY_SITE -> new LogOnlyVoterModel(rules, 2, 2, 1, false);
              case JOINT_CONFIGURATION, REPLACED_REPLICA_KEEPS_LOG ->
                  new LogOnlyVoterModel(rules, 2, 3, 0, true);
              case BASE_HAS_ROWS_ON_A_MAJORITY, COMMIT_WITH_HISTORY -> throw new AssertionError(rule);
            };
        Checker.Result result =
            TRACES.containsKey(rule)
                ? Checker.replayTrace(model, (SPARE_IS_VERIFIED + TRACES.get(rule)).lines().toList())
                : Checker.searchStates(model, TABLE_BITS);
        printResult("without " + rule, result, true);
      }
    }
    if (selection.isEmpty() || selection.equals("all")) {
      Set<LogOnlyVoterModel.Rule> rules = DESIGN_RULES;
      int[][] bounds = {{1, 2, 2, 0}, {2, 1, 1, 0}, {2, 2, 0, 0}};
      for (int[] bound : bounds) {
        var model = new LogOnlyVoterModel(rules, bound[0], bound[1], bound[2], bound[3] == 1);
        printResult(describeBounds(model), Checker.searchStates(model, TABLE_BITS), false);
      }
      var large = new LogOnlyVoterModel(rules, 4, 10, 4, true);
      printResult(describeBounds(large), Checker.simulateRuns(large, 20_000, 250), false);
    }
    System.exit(hasMismatch ? 1 : 0);
  }

  private static void checkBuiltVariant() {
    // Only a replaced replica erases its log without this rule, and this variant has none.
    EnumSet<LogOnlyVoterModel.Rule> rules = BUILT_RULES.clone();
    rules.add(LogOnlyVoterModel.Rule.REPLACED_REPLICA_KEEPS_LOG);
    for (LogOnlyVoterModel.Rule rule : BUILT_RULES) {
      var model = new LogOnlyVoterModel(removeRule(rules, rule), 4, 10, 4, false, true);
      printResult("built, without " + rule, Checker.simulateRuns(model, 100_000, 250), true);
    }
    for (int[] bound : new int[][] {{1, 2, 2}, {1, 3, 2}, {2, 1, 1}, {2, 2, 0}, {2, 2, 1}}) {
      var model = new LogOnlyVoterModel(rules, bound[0], bound[1], bound[2], false, true);
      printResult("built, " + describeBounds(model), Checker.searchStates(model, TABLE_BITS), false);
    }
    var large = new LogOnlyVoterModel(rules, 4, 10, 4, false, true);
    printResult("built, " + describeBounds(large), Checker.simulateRuns(large, 100_000, 250), false);
  }

  private static Set<LogOnlyVoterModel.Rule> removeRule(
      EnumSet<LogOnlyVoterModel.Rule> rules, LogOnlyVoterModel.Rule rule) {
    Set<LogOnlyVoterModel.Rule> remaining = rules.clone();
    remaining.remove(rule);
    return remaining;
  }

  private static String describeBounds(LogOnlyVoterModel model) {
    return "%d terms, %d entries, %d wipes, spare %b"
        .formatted(model.maxTerm(), model.maxEntryCount(), model.maxWipeCount(), model.hasSpare());
  }

  private static void printResult(String name, Checker.Result result, boolean expectsViolation) {
    boolean isExpected = (result.violation() != null) == expectsViolation;
    hasMismatch |= !isExpected;
    System.out.printf(
        "%s%s: %s (%s)%n",
        isExpected ? "" : "UNEXPECTED ",
        name,
        result.violation() == null ? "passes" : result.violation(),
        result.coverage());
    result.trace().forEach(step -> System.out.println("    " + step));
  }
}
