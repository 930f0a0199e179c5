package io.cellgate.sql.execution;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.catalog.StatementIds;
import io.cellgate.sql.program.InsertProgram;
import io.cellgate.sql.program.InsertProgram.IdSource;
import io.cellgate.sql.program.InsertResult;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Numbers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives the rows of an INSERT their AUTO_INCREMENT values, in InnoDB's order: the first row that
 * needs one takes an interval with a value for every row, and an explicit value moves the next
 * generated one past it. It assumes that all rows are inserted, and corrects the values if some are
 * not.
 */
final class InsertIds {
  /** Each repetition corrects at least one more row. */
  private static final int MAX_REPETITION_COUNT = 16;

  private final InsertProgram program;
  private final TableDefinition table;
  private final int column;
  private final List<@Nullable Object[]> rows;

  private final StatementIds ids;

  /**
   * Whether the transaction outlasts the statement. It then keeps its locks on the keys of rows
   * that were not inserted, so no other statement may generate their values.
   */
  private final boolean keepsLocks;

  /** Whether the update of one row can store the value that a later row generates. */
  private final boolean changesIds;

  private final SequentialIds sequentialIds;

  /** By row index. */
  private final BitSet generatedRows = new BitSet();

  /**
   * The rows whose explicit value is near the column's maximum, and is claimed only if it is
   * stored. Until then it moves no generated value.
   */
  private final BitSet deferredRows = new BitSet();

  /** Whether there were {@link #deferredRows}, so that the generated values can be too low. */
  private boolean hasDeferredClaims;

  /** Values that a row of this statement can store before another row generates them. */
  private final Set<Long> sharedIds = new HashSet<>();

  /** By the index of the row that took an interval, that interval. */
  private final NavigableMap<Integer, InsertProgram.IdInterval> intervals = new TreeMap<>();

  private List<Long> unclaimedIds = new ArrayList<>();
  private int rowIndex;

  /** The value before the next generated one. */
  private long previousId;

  private long intervalEnd;
  private int repetitionCount;

  /** The last outcome, if its updates have assigned values beyond the allocated ones. */
  private @Nullable InsertOutcome outcomeAwaitingIds;

  /** {@code rows} lack those of the statement's {@code statementRowCount} that follow an error. */
  InsertIds(
      InsertProgram program,
      List<@Nullable Object[]> rows,
      int statementRowCount,
      boolean isBulk,
      StatementIds ids,
      boolean keepsLocks) {
    sequentialIds = new SequentialIds(statementRowCount, isBulk);
    this.program = program;
    this.table = program.table().definition();
    this.column = table.findAutoIncrementColumn();
    this.rows = rows;

    this.ids = ids;
    this.keepsLocks = keepsLocks;
    changesIds =
        program.update() != null
            && program.update().canChangeAny(List.of(column))
            && rows.size() > 1;
  }

  /** Returns true once all rows have values. Otherwise it has started an operation. */
  boolean assignIds(StepwiseExecution execution) {
    if (outcomeAwaitingIds != null
        && correctIds(outcomeAwaitingIds)
        && outcomeAwaitingIds != null) {
      if (claimExplicitIds(execution)) {
        takeInterval(execution, generatedRows.nextSetBit(0));
      }
      return false;
    }
    for (; rowIndex < rows.size(); rowIndex++) {
      Object id = rows.get(rowIndex)[column];
      if (id == null && previousId >= intervalEnd) {
        if (claimExplicitIds(execution)) {
          takeInterval(execution, rowIndex);
        }
        return false;
      }
      if (id == null) {
        generatedRows.set(rowIndex);
        setGeneratedId(rowIndex, ++previousId);
      } else if (getExplicitId(rowIndex) > 0) {
        long explicitId = getExplicitId(rowIndex);
        if (program.canSkipRows()) {
          sharedIds.add(explicitId);
        }
        if (explicitId > intervalEnd
            && StatementIds.isNearColumnMaximum(table, explicitId)
            && !ids.tryClaim(List.of(explicitId))) {
          deferredRows.set(rowIndex);
          hasDeferredClaims = true;
        } else {
          useExplicitId(rowIndex);
        }
      }
    }
    // An upsert usually names existing rows, whose values need no claim. The shards tell.
    if (!program.isPlain() && generatedRows.isEmpty()) {
      if (!unclaimedIds.isEmpty() && ids.tryClaim(unclaimedIds)) {
        unclaimedIds.clear();
      }
      return true;
    }
    return claimExplicitIds(execution);
  }

  /** Returns whether {@link #correctIds} can make the statement run again. */
  boolean canRepeat() {
    return (program.canSkipRows() || hasDeferredClaims) && !generatedRows.isEmpty();
  }

  /** Returns the {@code writtenIds} that MySQL would have reached, which stops at a failure. */
  List<Long> selectIdsToClaim(List<Long> writtenIds, InsertOutcome outcome) {
    Set<Long> unreachedIds = new HashSet<>();
    deferredRows.stream()
        .filter(index -> outcome.getFailure() != null && index >= outcome.getLastReachedIndex())
        .forEach(index -> unreachedIds.add(getExplicitId(index)));
    return writtenIds.stream().filter(id -> !unreachedIds.contains(id)).toList();
  }

  InsertProgram.IdInterval getInterval(int index) {
    Map.Entry<Integer, InsertProgram.IdInterval> interval = intervals.floorEntry(index);
    return generatedRows.get(index) && interval != null
        ? sequentialIds.findReservedInterval(interval.getValue(), getId(index))
        : InsertProgram.IdInterval.EMPTY;
  }

  IdSource getSource(int index) {
    boolean precedesGeneratedIds =
        program.canSkipRows() && repetitionCount == 0 && generatedRows.nextSetBit(index + 1) >= 0;
    if (generatedRows.get(index)) {
      return changesIds || sharedIds.contains(getId(index))
          ? IdSource.GENERATED_AND_SHARED
          : precedesGeneratedIds ? IdSource.GENERATED_BEFORE_OTHERS : IdSource.GENERATED;
    }
    if (deferredRows.get(index)) {
      return IdSource.UNCLAIMED;
    }
    if (precedesGeneratedIds) {
      return IdSource.CLAIMED_BEFORE_GENERATED;
    }
    return !unclaimedIds.isEmpty() && getExplicitId(index) > 0
        ? IdSource.UNCLAIMED
        : IdSource.CLAIMED;
  }

  /** Returns the unclaimed values of {@code result}'s rows that are stored or stay locked. */
  List<Long> findIdsToClaim(InsertResult result) {
    List<Long> idsToClaim = new ArrayList<>(result.unclaimedIds());
    for (InsertResult.Conflict conflict : result.conflicts()) {
      int index = conflict.rowNumber() - 1;
      if (locksUnclaimedId(index) && conflict.id() != getId(index)) {
        idsToClaim.add(getExplicitId(index));
      }
    }
    InsertResult.Failure failure = result.failure();
    if (failure != null && locksUnclaimedId(failure.rowNumber() - 1)) {
      idsToClaim.add(getExplicitId(failure.rowNumber() - 1));
    }
    return idsToClaim;
  }

  boolean locksUnclaimedId(int index) {
    return keepsLocks
        && getSource(index) == IdSource.UNCLAIMED
        && !StatementIds.isNearColumnMaximum(table, getExplicitId(index));
  }

  /**
   * Gives the rows the values that MySQL generates for {@code outcome}. Returns whether the
   * statement must run again with them, from {@link #assignIds} on.
   */
  boolean correctIds(InsertOutcome outcome) {
    if (!canRepeat()) {
      return false;
    }
    requireOwnDuplicates(outcome);
    for (int index : deferredRows.stream().toArray()) {
      if (outcome.isInserted(index) || outcome.getAssignedId(index) == getExplicitId(index)) {
        deferredRows.clear(index);
        unclaimedIds.add(getExplicitId(index));
      }
    }
    SequentialIds.Assignment assignment =
        sequentialIds.computeAssignment(
            generatedRows,
            index -> deferredRows.get(index) ? 0 : getSaturatedId(index),
            outcome,
            program.assignsId());
    outcomeAwaitingIds = assignment == null ? outcome : null;
    if (assignment != null && !applyAssignment(assignment, outcome)) {
      return false;
    }
    if (++repetitionCount > MAX_REPETITION_COUNT) {
      throw SqlError.unsupported(
          "this many conflicts between the explicit and the generated AUTO_INCREMENT values of one INSERT; insert the rows with explicit values in a separate statement");
    }
    return true;
  }

  /**
   * Returns whether corrected values can change the outcome, so that {@link #correctIds} must
   * precede the commit.
   */
  boolean needsVerification() {
    return (repetitionCount > 0 && dependsOnIds()) || (hasDeferredClaims && canRepeat());
  }

  /**
   * Gives back what MySQL would not have used: the values of rows that it would not have reached or
   * inserted. It gives back none that stay locked.
   */
  void releaseUnusedIds(InsertOutcome outcome) {
    if (keepsLocks) {
      return;
    }
    Map.Entry<Integer, InsertProgram.IdInterval> interval =
        intervals.floorEntry(outcome.getLastReachedIndex());
    long highestUsed = 0;
    if (interval != null) {
      int lastIndex = generatedRows.previousSetBit(outcome.getLastReachedIndex());
      highestUsed =
          sequentialIds.findReservedInterval(interval.getValue(), getId(lastIndex)).last();
    }
    for (int index = 0; index < rows.size(); index++) {
      highestUsed = Math.max(highestUsed, outcome.isInserted(index) ? getSaturatedId(index) : 0);
    }
    ids.release(Math.max(highestUsed, outcome.getHighestUpdatedId()));
  }

  void reportRefusal() {
    ids.reportRefusal(getId(generatedRows.nextSetBit(0)));
  }

  /** Returns the first generated value that was inserted, or 0. */
  long findFirstGeneratedId(InsertOutcome outcome) {
    return generatedRows.stream()
        .filter(outcome::isInserted)
        .mapToLong(this::getId)
        .findFirst()
        .orElse(0);
  }

  /** Returns the 64 bits of a row's value. */
  long getId(int index) {
    return rows.get(index)[column] instanceof Number id ? id.longValue() : 0;
  }

  /**
   * Refuses a generated value that another statement has stored. An explicit value from this
   * router's own range raises no fence.
   */
  private void requireOwnDuplicates(InsertOutcome outcome) {
    Set<Long> storedIds = new HashSet<>();
    int lastIndex = generatedRows.stream().filter(outcome::isSkippedForItsId).max().orElse(-1);
    for (int index = 0; index <= lastIndex; index++) {
      if (generatedRows.get(index)
          && outcome.isSkippedForItsId(index)
          && !storedIds.contains(getId(index))) {
        throw StatementIds.createRefusal(getId(index));
      }
      storedIds.add(outcome.isInserted(index) ? getId(index) : outcome.getAssignedId(index));
    }
  }

  /** Returns whether a changed value affects the result. */
  private boolean applyAssignment(SequentialIds.Assignment assignment, InsertOutcome outcome) {
    boolean dependsOnIds = dependsOnIds();
    boolean isAffected = false;
    long lastId = 0;
    for (int index : generatedRows.stream().toArray()) {
      long id = assignment.ids()[index];
      isAffected |=
          id != getId(index)
              && (dependsOnIds
                  ? index <= outcome.getLastReachedIndex()
                  : outcome.getFailure() == null && outcome.isInserted(index));
      if (dependsOnIds && id == lastId) {
        sharedIds.add(id);
      }
      setGeneratedId(index, id);
      lastId = id;
    }
    isAffected |= program.assignsId() && !intervals.equals(assignment.intervals());
    intervals.clear();
    intervals.putAll(assignment.intervals());
    return isAffected;
  }

  /**
   * Returns whether the generated values can decide which rows are duplicates, or what an update
   * stores.
   */
  private boolean dependsOnIds() {
    return generatedRows.cardinality() < rows.size() || program.dependsOnProposedId();
  }

  private void useExplicitId(int index) {
    deferredRows.clear(index);
    unclaimedIds.add(getExplicitId(index));
    previousId = Math.max(previousId, getExplicitId(index));
  }

  private void setGeneratedId(int index, long id) {
    if (!Numbers.isInRange(table.getColumnType(column), id)) {
      throw StatementIds.createExhaustedError(table);
    }
    rows.get(index)[column] = id;
  }

  private long getExplicitId(int index) {
    return generatedRows.get(index) ? 0 : getSaturatedId(index);
  }

  /** A value beyond the counter's range counts as its last one. */
  private long getSaturatedId(int index) {
    return rows.get(index)[column] instanceof Number id ? Numbers.toSaturatedLong(id) : 0;
  }

  /** Returns false if it has started an operation. */
  private boolean claimExplicitIds(StepwiseExecution execution) {
    if (unclaimedIds.isEmpty()) {
      return true;
    }
    ids.claim(unclaimedIds, execution.awaitIds(_ -> unclaimedIds = new ArrayList<>()));
    return false;
  }

  private void takeInterval(StepwiseExecution execution, int index) {
    int count =
        sequentialIds.getIntervalSize(index, intervals.isEmpty() ? index : intervals.firstKey());
    ids.allocate(
        count,
        execution.awaitIds(firstId -> {
          previousId = firstId - 1;
          intervalEnd = previousId + Math.min(count, Long.MAX_VALUE - previousId);
          intervals.put(index, new InsertProgram.IdInterval(firstId, intervalEnd));
          long lastUnusableId =
              program.canSkipRows()
                  ? Math.min(previousId, ids.getHighestUsedByOthers())
                  : previousId;
          sequentialIds.addAllocatedRange(lastUnusableId + 1, intervalEnd);
          // The counter has passed these values anyway, and no later row may generate one of them.
          for (int deferredIndex : deferredRows.stream().toArray()) {
            if (repetitionCount == 0 && getExplicitId(deferredIndex) <= intervalEnd) {
              useExplicitId(deferredIndex);
            }
          }
        }));
  }
}
