import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * An explicit-state model of a commit without a PREPARE on a shard that holds only a lock. Run it
 * with {@code java LockLeaseModel.java}; the exit status is 1 after an unexpected result.
 *
 * <p>Transaction T has a lock on shard L, and writes on shards W1 and W2. Transaction U waits for
 * that lock, and writes on L. If T commits, U's position must be above T's. The clocks of L, W1 and
 * W2 advance independently, and any message can be late or lost.
 */
public final class LockLeaseModel {
  enum Rule {
    WRITERS_REFUSE_ABOVE_LEASE,
    LEASE_ENDS_BELOW_NEXT_TERM,
    ROLLBACK_WAITS_FOR_LEASE,
    RELEASE_RAISES_CLOCK,
    RELEASE_FOLLOWS_DECISION,
    HANDOVER_RAISES_CLOCK
  }

  private static final int MAX_POSITION = 9;

  /** A term that nobody has released starts this far above the last committed entry. */
  private static final int TERM_DISTANCE = 3;

  private static final int LEASE_LENGTH = 2;

  // Indexes into a state. Each position is 0 until it exists.
  private static final int L_CLOCK = 0;
  private static final int L_COMMITTED = 1;
  private static final int LOCK = 2;
  private static final int LEASE = 3;
  private static final int OLD_PRIMARY_LIMIT = 4;
  private static final int OLD_PRIMARY_CLOCK = 5;
  private static final int ROUTER_LIMIT = 6;
  private static final int W_CLOCK = 7;
  private static final int W_VOTE = 9;
  private static final int U_POSITION = 11;
  private static final int STATE_SIZE = 12;

  // Values of LOCK, and of a vote other than a position.
  private static final int OPEN = 0;
  private static final int CLOSED = 1;
  private static final int FREE = 2;
  private static final int FENCED = -1;

  private final Rule omittedRule;

  private LockLeaseModel(Rule omittedRule) {
    this.omittedRule = omittedRule;
  }

  public static void main(String[] arguments) {
    boolean isExpected = new LockLeaseModel(null).search();
    for (Rule rule : Rule.values()) {
      isExpected &= !new LockLeaseModel(rule).search();
    }
    System.exit(isExpected ? 0 : 1);
  }

  private boolean hasRule(Rule rule) {
    return rule != omittedRule;
  }

  private record Step(String previousKey, String label) {}

  /** Returns whether every reachable state is safe, and prints a shortest trace otherwise. */
  private boolean search() {
    String name = omittedRule == null ? "All rules" : "Without " + omittedRule;
    int[] initial = new int[STATE_SIZE];
    initial[L_CLOCK] = 1;
    initial[L_COMMITTED] = 1;
    Map<String, Step> steps = new HashMap<>(Map.of(Arrays.toString(initial), new Step(null, "")));
    ArrayDeque<int[]> queue = new ArrayDeque<>(List.of(initial));
    while (!queue.isEmpty()) {
      int[] state = queue.remove();
      String key = Arrays.toString(state);
      if (state[U_POSITION] > 0 && getCommitPosition(state) >= state[U_POSITION]) {
        List<String> trace = new ArrayList<>();
        for (Step step = steps.get(key); step.previousKey != null; step = steps.get(step.previousKey)) {
          trace.addFirst(step.label);
        }
        System.out.println(name + ": " + String.join("; ", trace));
        return false;
      }
      addTransitions(
          state,
          (label, change) -> {
            int[] next = state.clone();
            change.accept(next);
            if (Arrays.stream(next).allMatch(value -> value <= MAX_POSITION)
                && steps.putIfAbsent(Arrays.toString(next), new Step(key, label)) == null) {
              queue.add(next);
            }
          });
    }
    System.out.printf("%s: %,d states are safe%n", name, steps.size());
    return true;
  }

  /** Returns 0 unless both writers have prepared. */
  private static int getCommitPosition(int[] state) {
    return Math.min(state[W_VOTE], state[W_VOTE + 1]) > 0
        ? Math.max(state[W_VOTE], state[W_VOTE + 1])
        : 0;
  }

  private int computeLease(int clock, int termLimit) {
    int lease = clock + LEASE_LENGTH;
    return hasRule(Rule.LEASE_ENDS_BELOW_NEXT_TERM) ? Math.min(lease, termLimit) : lease;
  }

  private void addTransitions(int[] state, BiConsumer<String, Consumer<int[]>> transitions) {
    transitions.accept("L's clock ticks", next -> next[L_CLOCK]++);
    transitions.accept("L commits an entry", next -> next[L_COMMITTED] = next[L_CLOCK]);
    if (state[LOCK] == FREE && state[U_POSITION] == 0) {
      transitions.accept("U writes", next -> next[U_POSITION] = ++next[L_CLOCK]);
    }
    addLockTransitions(state, transitions);
    if (state[OLD_PRIMARY_LIMIT] > 0 && state[ROUTER_LIMIT] == 0) {
      transitions.accept("the old primary's clock ticks", next -> next[OLD_PRIMARY_CLOCK]++);
      transitions.accept(
          "the old primary grants the lease",
          next ->
              next[ROUTER_LIMIT] = computeLease(next[OLD_PRIMARY_CLOCK], next[OLD_PRIMARY_LIMIT]));
    }
    for (int index = 0; index < 2; index++) {
      int clock = W_CLOCK + index;
      int vote = W_VOTE + index;
      String writer = "W" + (index + 1);
      if (state[vote] == 0) {
        transitions.accept(writer + "'s clock ticks", next -> next[clock]++);
        transitions.accept(writer + " logs a fence", next -> next[vote] = FENCED);
        if (state[ROUTER_LIMIT] > 0
            && (state[clock] < state[ROUTER_LIMIT] || !hasRule(Rule.WRITERS_REFUSE_ABOVE_LEASE))) {
          transitions.accept(writer + " prepares", next -> next[vote] = ++next[clock]);
        }
      }
    }
  }

  private void addLockTransitions(int[] state, BiConsumer<String, Consumer<int[]>> transitions) {
    if (state[LOCK] == FREE) {
      return;
    }
    int termLimit = state[L_COMMITTED] + TERM_DISTANCE;
    if (state[LOCK] == OPEN && state[ROUTER_LIMIT] == 0) {
      transitions.accept(
          "L grants the lease",
          next -> next[ROUTER_LIMIT] = next[LEASE] = computeLease(next[L_CLOCK], termLimit));
    }
    transitions.accept("L rolls T back", next -> next[LOCK] = CLOSED);
    if (state[LOCK] == CLOSED
        && (state[L_CLOCK] >= state[LEASE] || !hasRule(Rule.ROLLBACK_WAITS_FOR_LEASE))) {
      transitions.accept("L frees the lock", next -> next[LOCK] = FREE);
    }
    boolean isAborted = state[W_VOTE] == FENCED || state[W_VOTE + 1] == FENCED;
    if (state[ROUTER_LIMIT] > 0
        && (isAborted || getCommitPosition(state) > 0 || !hasRule(Rule.RELEASE_FOLLOWS_DECISION))) {
      transitions.accept(
          "the router releases the lock",
          next -> {
            next[LOCK] = FREE;
            if (hasRule(Rule.RELEASE_RAISES_CLOCK)) {
              next[L_CLOCK] = Math.max(next[L_CLOCK], getCommitPosition(next));
            }
          });
    }
    transitions.accept(
        "L hands over",
        next -> {
          next[LOCK] = FREE;
          if (hasRule(Rule.HANDOVER_RAISES_CLOCK)) {
            next[L_CLOCK] = Math.max(next[L_CLOCK], next[LEASE]);
          }
        });
    transitions.accept(
        "L is replaced unawares",
        next -> {
          next[OLD_PRIMARY_LIMIT] = next[LOCK] == OPEN ? termLimit : 0;
          next[OLD_PRIMARY_CLOCK] = next[L_CLOCK];
          next[LOCK] = FREE;
          next[L_CLOCK] = termLimit;
        });
  }
}
