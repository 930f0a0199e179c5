package io.cellgate.sql.operator;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.expression.Accumulator;
import io.cellgate.sql.expression.Aggregate;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.spill.QueryMemory;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.Values;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Computes one window function for the rows of one partition, in their order. */
final class WindowEvaluator {
  private final WindowFunction function;
  private final WindowPartition partition;
  private final TreeRun run;
  private final QueryMemory accumulatorMemory;
  private final int rowCount;
  private int peersStart;
  private int peersEnd;
  private long denseRank;

  // The current frame, without its end. Both ends only move forward.
  private int frameStart;
  private int frameEnd;

  private @Nullable Accumulator accumulator;
  private int accumulatedStart;
  private int accumulatedEnd;

  WindowEvaluator(
      WindowFunction function,
      WindowPartition partition,
      TreeRun run,
      QueryMemory accumulatorMemory) {
    this.accumulatorMemory = accumulatorMemory;
    this.function = function;
    this.partition = partition;
    this.run = run;
    rowCount = partition.getRowCount();
  }

  @Nullable Object evaluate(int row) {
    if (partition.startsPeers(row)) {
      peersStart = row;
      peersEnd = partition.findPeersEnd(row);
      denseRank++;
    }
    return switch (function.kind()) {
      case ROW_NUMBER -> row + 1L;
      case RANK -> peersStart + 1L;
      case DENSE_RANK -> denseRank;
      case PERCENT_RANK -> peersStart / Math.max(1.0, rowCount - 1);
      case CUME_DIST -> (double) peersEnd / rowCount;
      case NTILE -> computeTile(row, evaluateCount(function.arguments().getFirst(), 1));
      case LAG -> evaluateNeighbor(row, -evaluateCount(function.arguments().get(1), 0));
      case LEAD -> evaluateNeighbor(row, evaluateCount(function.arguments().get(1), 0));
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE, AGGREGATE -> evaluateOverFrame(row);
    };
  }

  private long computeTile(int row, long tileCount) {
    long smallSize = rowCount / tileCount;
    long largeCount = rowCount % tileCount;
    long rowsInLargeTiles = largeCount * (smallSize + 1);
    return 1
        + (row < rowsInLargeTiles
            ? row / (smallSize + 1)
            : largeCount + (row - rowsInLargeTiles) / smallSize);
  }

  private @Nullable Object evaluateNeighbor(int row, long distance) {
    long neighbor = row + distance;
    return neighbor < 0 || neighbor >= rowCount
        ? evaluateAt(row, function.arguments().get(2))
        : evaluateAt((int) neighbor, function.arguments().getFirst());
  }

  private @Nullable Object evaluateOverFrame(int row) {
    frameStart = findBoundary(function.start(), row, frameStart, false);
    frameEnd = findBoundary(function.end(), row, frameEnd, true);
    Aggregate aggregate = function.aggregate();
    if (aggregate != null) {
      return aggregateFrame(aggregate);
    }
    long target =
        switch (function.kind()) {
          case FIRST_VALUE -> frameStart;
          case LAST_VALUE -> frameEnd - 1;
          default -> frameStart + evaluateCount(function.arguments().get(1), 1) - 1;
        };
    return frameStart <= target && target < frameEnd
        ? evaluateAt((int) target, function.arguments().getFirst())
        : null;
  }

  private @Nullable Object aggregateFrame(Aggregate aggregate) {
    if (accumulator == null || (accumulatedStart < frameStart && !aggregate.isInvertible())) {
      accumulator = aggregate.createAccumulator();
      accumulatedStart = frameStart;
      accumulatedEnd = frameStart;
    }
    for (; accumulatedStart < Math.min(frameStart, accumulatedEnd); accumulatedStart++) {
      partition.loadRow(accumulatedStart);
      accumulator.remove(run, run.parameters);
    }
    accumulatedStart = frameStart;
    for (accumulatedEnd = Math.max(accumulatedEnd, frameStart);
        accumulatedEnd < frameEnd;
        accumulatedEnd++) {
      partition.loadRow(accumulatedEnd);
      accumulator.add(run, run.parameters);
      accumulatorMemory.setBytes(accumulator.getRetainedBytes());
    }
    return accumulator.getResult();
  }

  /** Returns the frame's first row or, if {@code isEnd}, the row after its last. */
  private int findBoundary(WindowFunction.Bound bound, int row, int previous, boolean isEnd) {
    return switch (bound) {
      case WindowFunction.Unbounded _ -> isEnd ? rowCount : 0;
      case WindowFunction.Peers _ -> isEnd ? peersEnd : peersStart;
      case WindowFunction.RowOffset offset -> {
        long distance = evaluateCount(offset.distance(), 0);
        yield Math.clamp(
            row + (offset.isPreceding() ? -distance : distance) + (isEnd ? 1 : 0), 0, rowCount);
      }
      case WindowFunction.ValueOffset offset -> findValueBoundary(offset, row, previous, isEnd);
    };
  }

  private int findValueBoundary(
      WindowFunction.ValueOffset offset, int row, int previous, boolean isEnd) {
    Object distance = run.evaluate(offset.distance());
    if (distance == null || Numbers.toDouble(distance) < 0) {
      throw createArgumentError();
    }
    BoundExpression key = offset.key().expression();
    if (evaluateAt(row, key) == null) {
      return isEnd ? peersEnd : peersStart;
    }
    Object limit = run.evaluate(offset.limit());
    if (limit == null) {
      throw SqlError.unsupported("a RANGE frame whose boundary is outside the range of its type");
    }
    int boundary = previous;
    for (; boundary < rowCount; boundary++) {
      int order = Values.compare(key.type(), evaluateAt(boundary, key), limit);
      if ((offset.key().descending() ? -order : order) >= (isEnd ? 1 : 0)) {
        break;
      }
    }
    return boundary;
  }

  private @Nullable Object evaluateAt(int row, BoundExpression expression) {
    partition.loadRow(row);
    return run.evaluate(expression);
  }

  private long evaluateCount(BoundExpression expression, long minimum) {
    if (!(run.evaluate(expression) instanceof Long count) || count < minimum) {
      throw createArgumentError();
    }
    return Math.min(count, Integer.MAX_VALUE);
  }

  private DatabaseException createArgumentError() {
    return SqlError.WRONG_ARGUMENTS.toException(
        "Incorrect arguments to " + function.kind().name().toLowerCase(Locale.ROOT));
  }
}
