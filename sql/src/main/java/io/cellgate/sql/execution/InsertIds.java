package io.cellgate.sql.execution;

import static java.util.stream.Collectors.toSet;

import io.cellgate.sql.catalog.StatementIds;
import io.cellgate.sql.program.InsertProgram;
import io.cellgate.sql.program.InsertProgram.IdSource;
import io.cellgate.sql.program.InsertResult;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Numbers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the rows of an INSERT their AUTO_INCREMENT values, in InnoDB's order: the first row that
 * needs one takes an interval with a value for every row, and an explicit value moves the next
 * generated one past it.
 */
final class InsertIds {
  private static final int MAX_BULK_INTERVAL = 65535;

  private final InsertProgram program;
  private final TableDefinition table;
  private final int column;
  private final List<@Nullable Object[]> rows;
  private final int statementRowCount;
  private final StatementIds ids;

  /**
   * Whether the transaction outlasts the statement. It then keeps its locks on the keys of rows
   * that were not inserted, so no other statement may generate their values.
   */
  private final boolean keepsLocks;

  /** Whether MySQL would not know the number of rows in advance, as for INSERT ... SELECT. */
  private final boolean isBulk;

  /** By row index. */
  private final BitSet generatedRows = new BitSet();

  /** The rows whose explicit values an earlier run showed not to be inserted. */
  private final BitSet skippedRows = new BitSet();

  /** By the index of the row that took an interval, that interval. */
  private final NavigableMap<Integer, InsertProgram.IdInterval> intervals = new TreeMap<>();

  private List<Long> unclaimedIds = new ArrayList<>();
  private int rowIndex;

  /** The value before the next generated one. */
  private long previousId;

  private long intervalEnd;
  private boolean passesUnusedIdsOn;

  /** {@code rows} lack those of the statement's {@code statementRowCount} that follow an error. */
  InsertIds(
      InsertProgram program,
      List<@Nullable Object[]> rows,
      int statementRowCount,
      boolean isBulk,
      StatementIds ids,
      boolean keepsLocks) {
    this.isBulk = isBulk;
    this.program = program;
    this.table = program.table().definition();
    this.column = table.findAutoIncrementColumn();
    this.rows = rows;
    this.statementRowCount = statementRowCount;
    this.ids = ids;
    this.keepsLocks = keepsLocks;
    this.passesUnusedIdsOn = program.canSkipRows();
  }

  /** Returns true once all rows have values. Otherwise it has started an operation. */
  boolean assignIds(StepwiseExecution execution) {
    for (; rowIndex < rows.size(); rowIndex++) {
      Object id = rows.get(rowIndex)[column];
      if (id == null && previousId >= intervalEnd) {
        if (claimExplicitIds(execution)) {
          takeInterval(execution);
        }
        return false;
      }
      if (id == null) {
        generatedRows.set(rowIndex);
        if (!Numbers.isInRange(table.getColumnType(column), ++previousId)) {
          throw StatementIds.createExhaustedError(table);
        }
        rows.get(rowIndex)[column] = previousId;
      } else if (getExplicitId(rowIndex) > 0 && !skippedRows.get(rowIndex)) {
        long explicitId = getExplicitId(rowIndex);
        unclaimedIds.add(explicitId);
        previousId = Math.max(previousId, explicitId);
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

  InsertProgram.IdInterval getInterval(int index) {
    Map.Entry<Integer, InsertProgram.IdInterval> interval = intervals.floorEntry(index);
    return generatedRows.get(index) && interval != null
        ? interval.getValue()
        : InsertProgram.IdInterval.EMPTY;
  }

  IdSource getSource(int index) {
    if (precedesGeneratedIds(index)) {
      return IdSource.CLAIMED_BEFORE_GENERATED;
    }
    if (!generatedRows.get(index)) {
      // With other generated values, a row that an earlier run skipped may be no duplicate.
      boolean isUnclaimed =
          skippedRows.get(index) || (!unclaimedIds.isEmpty() && getExplicitId(index) > 0);
      return isUnclaimed ? IdSource.UNCLAIMED : IdSource.CLAIMED;
    }
    return passesUnusedIdsOn && generatedRows.nextSetBit(index + 1) >= 0
        ? IdSource.GENERATED_BEFORE_OTHERS
        : IdSource.GENERATED;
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
        && !isNearColumnMaximum(getExplicitId(index));
  }

  /**
   * Returns true, and makes {@link #assignIds} start again, if an explicit value that was not
   * inserted has raised the generated ones. It does so once.
   */
  boolean restartBelowSkippedIds(InsertOutcome outcome) {
    Set<Long> generatedIds = generatedRows.stream().mapToObj(this::getId).collect(toSet());
    int[] skipped =
        IntStream.range(0, rows.size())
            .filter(index -> index < outcome.getLastReachedIndex())
            .filter(index -> precedesGeneratedIds(index) && !raisesNextId(outcome, index))
            .filter(index -> !generatedIds.contains(getExplicitId(index)))
            .toArray();
    if (Arrays.stream(skipped)
        .noneMatch(index -> getExplicitId(index) == getId(generatedRows.nextSetBit(index)) - 1)) {
      return false;
    }
    Arrays.stream(skipped).forEach(skippedRows::set);
    generatedRows.stream().forEach(index -> rows.get(index)[column] = null);
    generatedRows.clear();
    intervals.clear();
    rowIndex = 0;
    if (keepsLocks) {
      // Extends the last interval downwards.
      previousId = ids.getHighestUsedByOthers();
    } else {
      ids.release(0);
      previousId = 0;
      intervalEnd = 0;
    }
    return true;
  }

  /**
   * Gives the value of each row that did not store it to the next row, as MySQL does. Returns
   * whether that changed a stored row, so that the statement must be repeated. It does so once.
   */
  boolean passUnusedIdsOn(InsertOutcome outcome) {
    if (!passesUnusedIdsOn) {
      return false;
    }
    passesUnusedIdsOn = false;
    boolean changed = false;
    Deque<Long> unusedIds = new ArrayDeque<>();
    for (int index = 0; index < rows.size(); index++) {
      if (generatedRows.get(index)) {
        boolean isUsed = storesId(outcome, index);
        unusedIds.add(getId(index));
        changed |= isUsed && unusedIds.size() > 1;
        rows.get(index)[column] = isUsed ? unusedIds.removeFirst() : unusedIds.getFirst();
      } else if (outcome.isInserted(index)) {
        long explicitId = getExplicitId(index);
        unusedIds.removeIf(id -> id <= explicitId);
      }
    }
    return changed;
  }

  /** Refuses the attempt if an update has stored the value of an inserted row. */
  void checkUpdatedIds(InsertOutcome outcome) {
    for (int index : generatedRows.stream().toArray()) {
      if (outcome.isInserted(index) && outcome.hasAssignedId(getId(index))) {
        throw StatementIds.createRefusal(getId(index));
      }
    }
  }

  /**
   * Gives back what MySQL would not have used: the values of rows that it would not have reached or
   * inserted. Of values that stay locked, it gives back only those near the column's maximum.
   */
  void releaseUnusedIds(InsertOutcome outcome) {
    if (keepsLocks && streamTakenIds().noneMatch(this::isNearColumnMaximum)) {
      return;
    }
    Map.Entry<Integer, InsertProgram.IdInterval> interval =
        intervals.floorEntry(outcome.getLastReachedIndex());
    long highestUsed = interval == null ? 0 : interval.getValue().last();
    if (isBulk && interval != null) {
      int lastIndex = generatedRows.previousSetBit(outcome.getLastReachedIndex());
      long first = interval.getValue().first();
      highestUsed =
          Math.min(highestUsed, first - 1 + roundUpBulkCount(getId(lastIndex) - first + 1));
    }
    for (int index = 0; index < rows.size(); index++) {
      highestUsed = Math.max(highestUsed, outcome.isInserted(index) ? getSaturatedId(index) : 0);
    }
    if (keepsLocks) {
      highestUsed =
          streamTakenIds().filter(id -> !isNearColumnMaximum(id)).reduce(highestUsed, Math::max);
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

  /** Returns what InnoDB reserves for {@code count} rows, in intervals of 1, 2, 4 and so on. */
  private static long roundUpBulkCount(long count) {
    long reserved = 0;
    for (long size = 1; reserved < count; size = Math.min(2 * size, MAX_BULK_INTERVAL)) {
      reserved += size;
    }
    return reserved;
  }

  private boolean precedesGeneratedIds(int index) {
    return passesUnusedIdsOn
        && skippedRows.isEmpty()
        && generatedRows.nextSetBit(index) > index
        && getExplicitId(index) > 0;
  }

  /**
   * Returns whether the explicit value at {@code index} raises the statement's next generated one.
   * In MySQL, a value that an update stored does so only before the first generated value.
   */
  private boolean raisesNextId(InsertOutcome outcome, int index) {
    return index < generatedRows.nextSetBit(0)
        ? storesId(outcome, index)
        : outcome.isInserted(index);
  }

  private boolean storesId(InsertOutcome outcome, int index) {
    return outcome.usesGeneratedId(index, getId(index));
  }

  /** Returns the values of all rows and the ends of all intervals. */
  private LongStream streamTakenIds() {
    return LongStream.concat(
        IntStream.range(0, rows.size()).mapToLong(this::getSaturatedId),
        LongStream.concat(
            intervals.values().stream().mapToLong(InsertProgram.IdInterval::last),
            LongStream.of(intervalEnd)));
  }

  /**
   * Returns whether {@code id} is in the last ninth of the column's range. Skipping past such a
   * locked value could exhaust the column, which is worse than a wait for its lock.
   */
  private boolean isNearColumnMaximum(long id) {
    long margin = id / 8;
    return id > 0
        && (id > Long.MAX_VALUE - margin
            || !Numbers.isInRange(table.getColumnType(column), id + margin));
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

  private void takeInterval(StepwiseExecution execution) {
    int firstIndex = intervals.isEmpty() ? rowIndex : intervals.firstKey();
    int count =
        isBulk
            ? (int) roundUpBulkCount(statementRowCount - rowIndex)
            : statementRowCount - (rowIndex - firstIndex);
    ids.allocate(
        count,
        execution.awaitIds(firstId -> {
          previousId = firstId - 1;
          intervalEnd = previousId + Math.min(count, Long.MAX_VALUE - previousId);
          intervals.put(rowIndex, new InsertProgram.IdInterval(firstId, intervalEnd));
        }));
  }
}
