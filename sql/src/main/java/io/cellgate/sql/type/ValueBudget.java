package io.cellgate.sql.type;

import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.core.shard.BackgroundProgram;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.sql.SqlError;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the bytes of the strings that one uninterrupted piece of work copies, computes or encodes.
 * A short statement can multiply a large value in many ways, so the count is kept where values are
 * produced, and is scoped to the thread instead of being passed through every expression.
 *
 * <p>It also counts the steps, of about 10 ns each, that grow with the length of a value or list.
 */
public final class ValueBudget {
  /** Enough to update the largest row, and below the size of the largest message. */
  private static final int MAX_BYTES = 96 << 20;

  /** A scan ends its page after this, which bounds its time and leaves the rest to its last row. */
  private static final int PAGE_BYTES = 4 << 20;

  /** The limits on the size of a statement already bound the sum of smaller values. */
  private static final int MIN_COUNTED_BYTES = 64;

  /** Bounds the time for which one row can hold an event loop. */
  private static final long MAX_STEPS = 1 << 26;

  /** A scan ends its page after this many steps, and the router lets other connections run. */
  public static final long PAGE_STEPS = 1 << 21;

  /** The planner already shortens pages by the size of their expressions. */
  private static final int MIN_COUNTED_STEPS = 64;

  /** What a thread may compute before it takes the lock of the process's budget. */
  private static final int UNRESERVED_BYTES = 1 << 20;

  private static final ScopedValue<ValueBudget> CURRENT = ScopedValue.newInstance();

  /** Null on a node, which has few threads. */
  private final @Nullable Supplier<BudgetReservation> createReservation;

  private @Nullable BudgetReservation reservation;
  private long usedBytes;
  private long stepCount;

  private ValueBudget(@Nullable Supplier<BudgetReservation> createReservation) {
    this.createReservation = createReservation;
  }

  /** Returns the result of {@code work}, which runs with a new budget. */
  public static <T extends @Nullable Object> T callLimited(Supplier<T> work) {
    return callLimited(CURRENT.isBound() ? CURRENT.get().createReservation : null, work);
  }

  /** Also charges the values of {@code work}, and of nested budgets, to a budget of the process. */
  public static <T extends @Nullable Object> T callLimited(
      @Nullable Supplier<BudgetReservation> createReservation, Supplier<T> work) {
    ValueBudget budget = new ValueBudget(createReservation);
    try {
      return ScopedValue.where(CURRENT, budget).call(work::get);
    } finally {
      if (budget.reservation != null) {
        budget.reservation.releaseAll();
      }
    }
  }

  public static void runLimited(Supplier<BudgetReservation> createReservation, Runnable work) {
    var _ =
        callLimited(
            createReservation,
            () -> {
              work.run();
              return true;
            });
  }

  /** Returns {@code program} with a new budget for each page. A background program stays one. */
  public static ShardProgram limitProgram(ShardProgram program) {
    ShardProgram limited =
        (view, arguments, continuation, output) ->
            ValueBudget.<byte @Nullable []>callLimited(
                () -> program.execute(view, arguments, continuation, output));
    return program instanceof BackgroundProgram ? (BackgroundProgram) limited::execute : limited;
  }

  public static void chargeValue(@Nullable Object value) {
    if (value instanceof String text) {
      chargeBytes(text.length());
    } else if (value instanceof byte[] bytes) {
      chargeBytes(bytes.length);
    }
  }

  /** Throws error 3170 if the current budget, if there is one, is exceeded. */
  public static void chargeBytes(int byteCount) {
    if (byteCount >= MIN_COUNTED_BYTES && CURRENT.isBound()) {
      ValueBudget budget = CURRENT.get();
      budget.usedBytes += byteCount;
      if (budget.usedBytes > MAX_BYTES) {
        throw SqlError.QUERY_MEMORY_EXCEEDED.toException(
            "The statement copies, computes or searches more than %d bytes of values at once"
                .formatted(MAX_BYTES));
      }
      budget.reserveTotal(budget.usedBytes);
    }
  }

  /** Throws error 9002 or 3170 unless the process has memory for a value that is about to exist. */
  public static void reserveBytes(long byteCount) {
    if (byteCount >= MIN_COUNTED_BYTES && CURRENT.isBound()) {
      ValueBudget budget = CURRENT.get();
      budget.reserveTotal(budget.usedBytes + byteCount);
    }
  }

  private void reserveTotal(long byteCount) {
    long missingBytes = byteCount - (reservation == null ? 0 : reservation.getBytes());
    if (missingBytes > UNRESERVED_BYTES && createReservation != null) {
      if (reservation == null) {
        reservation = createReservation.get();
      }
      reservation.reserve(missingBytes, SqlError.QUERY_MEMORY_EXCEEDED);
    }
  }

  /** Charges {@code readCount} passes over {@code value}, such as those of comparisons. */
  public static void chargeReads(@Nullable Object value, int readCount) {
    int length =
        value instanceof String text
            ? text.length()
            : value instanceof byte[] bytes ? bytes.length : 0;
    chargeSteps((1L + length / 2) * readCount);
  }

  /** Throws error 3170 if the current budget, if there is one, is exceeded. */
  public static void chargeSteps(long addedCount) {
    if (addedCount >= MIN_COUNTED_STEPS && CURRENT.isBound()) {
      ValueBudget budget = CURRENT.get();
      budget.stepCount += addedCount;
      if (budget.stepCount > MAX_STEPS) {
        throw SqlError.QUERY_MEMORY_EXCEEDED.toException(
            "The statement needs more than %d steps to compare, search or parse the values of one row"
                .formatted(MAX_STEPS));
      }
    }
  }

  /** Returns the steps that the current budget has counted. */
  public static long getStepCount() {
    return CURRENT.get().stepCount;
  }

  /** Returns an action that gives the running work a new budget, as for each row of a long one. */
  public static Runnable getResetAction() {
    ValueBudget budget = CURRENT.get();
    return () -> {
      budget.usedBytes = 0;
      budget.stepCount = 0;
    };
  }

  /** Returns a test of whether the running program should end its page. */
  public static BooleanSupplier getPageEndTest() {
    ValueBudget budget = CURRENT.orElse(new ValueBudget(null));
    return () -> budget.usedBytes >= PAGE_BYTES || budget.stepCount >= PAGE_STEPS;
  }
}
