package io.cellgate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.expression.BoundExpression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses the order of the router's joins: from each first input, always the cheapest next one. */
final class JoinOrder {
  private static final int MAX_FIRST_INPUTS = 8;

  private final List<JoinInput> inputs;
  private final RowEstimates estimates;
  private final SlotTable slots;
  private final long[] prerequisiteMasks;

  /** For each input, the conjuncts that read it. */
  private final List<List<Conjunct>> conjunctsByInput = new ArrayList<>();

  /** {@code inputMask} has bit i set if {@code condition} reads input i. */
  private record Conjunct(BoundExpression condition, long inputMask) {}

  /**
   * One join.
   *
   * @param rowCount of its result
   * @param lookupKey the input's column by which it can seek most cheaply, or null
   * @param maxKeyCount how many keys it can seek for the cost of reading all rows
   */
  record Step(
      JoinInput input,
      double rowCount,
      double cost,
      @Nullable BoundExpression lookupKey,
      double maxKeyCount) {}

  JoinOrder(JoinInputs join, TreePlanner tree) {
    inputs = join.inputs;
    estimates = tree.estimates;
    slots = tree.slots;
    prerequisiteMasks =
        inputs.stream().mapToLong(input -> findInputMask(input.outerSlots())).toArray();
    List<Conjunct> conjuncts =
        join.conjuncts.stream()
            .map(conjunct -> new Conjunct(conjunct, findInputMask(tree.slots.findSlots(conjunct))))
            .toList();
    for (int index = 0; index < inputs.size(); index++) {
      long bit = 1L << index;
      conjunctsByInput.add(
          conjuncts.stream().filter(conjunct -> (conjunct.inputMask & bit) != 0).toList());
    }
  }

  List<Step> chooseOrder() {
    return IntStream.range(0, inputs.size())
        .filter(index -> prerequisiteMasks[index] == 0 && !isOuterJoined(index))
        .boxed()
        .sorted(Comparator.comparingDouble(index -> inputs.get(index).cost()))
        .limit(MAX_FIRST_INPUTS)
        .map(this::chooseOrderFrom)
        .min(Comparator.comparingDouble(JoinOrder::sumCosts))
        .orElseThrow();
  }

  List<Step> chooseOrderFrom(int firstIndex) {
    JoinInput input = inputs.get(firstIndex);
    double rowCount =
        input.rowCount() * estimates.estimateSelectivity(findNewConditions(firstIndex, 0));
    List<Step> steps =
        new ArrayList<>(
            List.of(new Step(input, Math.max(1, rowCount), getFullCost(input), null, 0)));
    steps.addAll(chooseOrderAfter(1L << firstIndex, steps.getFirst().rowCount));
    return steps;
  }

  /**
   * Orders the inputs outside {@code firstMask}, which are joined to {@code firstRowCount} rows.
   */
  List<Step> chooseOrderAfter(long firstMask, double firstRowCount) {
    List<Step> steps = new ArrayList<>();
    double rowCount = firstRowCount;
    for (long joinedMask = firstMask; Long.bitCount(joinedMask) < inputs.size(); ) {
      Step best = null;
      int bestIndex = -1;
      for (int index = 0; index < inputs.size(); index++) {
        if (canJoin(index, joinedMask)) {
          Step step = createStep(index, joinedMask, rowCount);
          // An outer join removes no row, so it waits for the inner ones.
          if (best == null
              || (!isOuterJoined(index) && (isOuterJoined(bestIndex) || step.cost < best.cost))) {
            best = step;
            bestIndex = index;
          }
        }
      }
      int outerIndex = findOuterJoinBefore(bestIndex, joinedMask);
      if (outerIndex >= 0) {
        bestIndex = outerIndex;
        best = createStep(outerIndex, joinedMask, rowCount);
      }
      steps.add(requireNonNull(best));
      rowCount = best.rowCount;
      joinedMask |= 1L << bestIndex;
    }
    return steps;
  }

  static double sumCosts(List<Step> steps) {
    return steps.stream().mapToDouble(Step::cost).sum();
  }

  private boolean canJoin(int index, long joinedMask) {
    return (joinedMask >> index & 1) == 0 && (prerequisiteMasks[index] & ~joinedMask) == 0;
  }

  /**
   * Returns the index of an outer join that goes first, if input {@code nextIndex} would be a cross
   * join while a condition between inputs waits for an outer join. Else returns -1.
   */
  private int findOuterJoinBefore(int nextIndex, long joinedMask) {
    int[] outerIndexes =
        IntStream.range(0, inputs.size())
            .filter(index -> isOuterJoined(index) && (joinedMask >> index & 1) == 0)
            .toArray();
    if (outerIndexes.length == 0 || isOuterJoined(nextIndex) || hasJoinKey(nextIndex, joinedMask)) {
      return -1;
    }
    long innerMask =
        ~joinedMask & ~Arrays.stream(outerIndexes).mapToLong(index -> 1L << index).sum();
    boolean isAwaited =
        Arrays.stream(outerIndexes)
            .anyMatch(index ->
                conjunctsByInput.get(index).stream()
                    .anyMatch(conjunct -> (conjunct.inputMask & innerMask) != 0));
    return Arrays.stream(outerIndexes)
        .filter(index -> isAwaited && canJoin(index, joinedMask))
        .findFirst()
        .orElse(-1);
  }

  private boolean hasJoinKey(int index, long joinedMask) {
    return findNewConditions(index, joinedMask).stream()
        .anyMatch(condition ->
            JoinEqualities.canHaveKey(condition)
                && !SlotSets.containsAll(inputs.get(index).slots(), slots.findSlots(condition)));
  }

  private Step createStep(int index, long joinedMask, double joinedRowCount) {
    JoinInput input = inputs.get(index);
    List<BoundExpression> conditions = findNewConditions(index, joinedMask);
    double rowCount =
        Math.max(1, joinedRowCount * input.rowCount() * estimates.estimateSelectivity(conditions));
    BoundExpression lookupKey = null;
    double keyCost = Double.POSITIVE_INFINITY;
    boolean hasEquality = false;
    for (BoundExpression condition : conditions) {
      hasEquality |= JoinEqualities.canHaveKey(condition);
      if (Expressions.isHashableEquality(condition)) {
        for (BoundExpression operand : condition.getOperands()) {
          double cost =
              input.source() instanceof JoinInput.OnShards shards
                  ? estimates.estimateLookupCost(operand, shards.join())
                  : keyCost;
          lookupKey = cost < keyCost ? operand : lookupKey;
          keyCost = Math.min(cost, keyCost);
        }
      }
    }
    double fullCost = getFullCost(input);
    double readCost = Math.min(fullCost, RowEstimates.EXCHANGE_COST + joinedRowCount * keyCost);
    double comparedRowCount =
        hasEquality ? joinedRowCount + 2 * rowCount : joinedRowCount * input.rowCount() + rowCount;
    return new Step(
        input,
        rowCount,
        readCost + RowEstimates.ROUTER_ROW_COST * comparedRowCount,
        lookupKey,
        fullCost / keyCost);
  }

  private List<BoundExpression> findNewConditions(int index, long joinedMask) {
    List<BoundExpression> conditions = new ArrayList<>();
    for (Conjunct conjunct : conjunctsByInput.get(index)) {
      if ((conjunct.inputMask & ~joinedMask) == 1L << index) {
        conditions.add(conjunct.condition);
      }
    }
    return conditions;
  }

  private static double getFullCost(JoinInput input) {
    return input.cost() + RowEstimates.ROUTER_ROW_COST * input.rowCount();
  }

  private boolean isOuterJoined(int index) {
    return inputs.get(index).source() instanceof JoinInput.OuterJoined;
  }

  private long findInputMask(BitSet slots) {
    long mask = 0;
    for (int index = 0; index < inputs.size(); index++) {
      mask |= inputs.get(index).slots().intersects(slots) ? 1L << index : 0;
    }
    return mask;
  }
}
