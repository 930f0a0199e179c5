package io.cellgate.cli.isolation;

import io.cellgate.cli.isolation.Run.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Looks for an order of statements, serial or not, in which InnoDB gives the results and the table
 * that cellgate gave. Only the transactions that cellgate committed take part.
 */
final class OutcomeSearch {
  private static final int MAX_REPLAY_COUNT = 1000;

  private final Database mySql;
  private final Schedule schedule;
  private final Run observed;
  private final List<String> observedTable;
  private final List<Integer> committed;
  private int replayCount;

  OutcomeSearch(Database mySql, Schedule schedule, Run observed, List<String> observedTable) {
    this.mySql = mySql;
    this.schedule = schedule;
    this.observed = observed;
    this.observedTable = observedTable;
    this.committed =
        IntStream.range(0, schedule.programs().size())
            .filter(observed::isCommitted)
            .boxed()
            .toList();
  }

  boolean findOrder() throws Exception {
    return findSerialOrder(List.of()) || findInterleaving(List.of());
  }

  private boolean findSerialOrder(List<Integer> prefix) throws Exception {
    Run run = replay(prefix);
    boolean matches = matchesSoFar(run);
    boolean isSolution = matches && isComplete(run);
    run.rollBack();
    for (int transaction : committed) {
      if (matches && !isSolution && !prefix.contains(transaction)) {
        List<Integer> longer = new ArrayList<>(prefix);
        observed.getEvents(transaction).forEach(_ -> longer.add(transaction));
        isSolution = findSerialOrder(longer);
      }
    }
    return isSolution;
  }

  /** Searches depth first, in cellgate's order of completion first. Backtracking is a replay. */
  private boolean findInterleaving(List<Integer> prefix) throws Exception {
    if (++replayCount > MAX_REPLAY_COUNT) {
      return false;
    }
    Run run = replay(prefix);
    List<List<Integer>> alternatives = new ArrayList<>();
    while (matchesSoFar(run)) {
      List<Integer> candidates =
          committed.stream()
              .filter(run::canIssue)
              .sorted(
                  Comparator.comparingInt(transaction ->
                      observed.events.indexOf(
                          observed.getEvents(transaction).get(run.getEvents(transaction).size()))))
              .toList();
      if (candidates.isEmpty()) {
        break;
      }
      for (int transaction : candidates.subList(1, candidates.size()).reversed()) {
        alternatives.add(new ArrayList<>(run.issueOrder));
        alternatives.getLast().add(transaction);
      }
      run.issueNext(candidates.getFirst());
    }
    boolean isSolution = matchesSoFar(run) && isComplete(run);
    run.rollBack();
    while (!isSolution && !alternatives.isEmpty()) {
      isSolution = findInterleaving(alternatives.removeLast());
    }
    return isSolution;
  }

  private Run replay(List<Integer> order) throws Exception {
    Run run = new Run(mySql, schedule);
    for (int transaction : order) {
      if (run.canIssue(transaction)) {
        run.issueNext(transaction);
      }
    }
    return run;
  }

  private boolean matchesSoFar(Run run) {
    return committed.stream()
        .allMatch(transaction -> {
          List<String> results = getResults(run, transaction);
          return results.equals(getResults(observed, transaction).subList(0, results.size()));
        });
  }

  private boolean isComplete(Run run) throws Exception {
    return committed.stream().allMatch(run::isCommitted) && mySql.readTable().equals(observedTable);
  }

  private static List<String> getResults(Run run, int transaction) {
    return run.getEvents(transaction).stream().map(Event::result).toList();
  }
}
