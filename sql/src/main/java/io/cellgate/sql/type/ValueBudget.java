package io.cellgate.sql.type;

import io.cellgate.core.shard.ShardProgram;
import io.cellgate.sql.SqlError;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the bytes of the strings that one uninterrupted piece of work copies, computes or encodes.
 * A short statement can multiply a large value in many ways, so the count is kept where values are
 * produced, and is scoped to the thread instead of being passed through every expression.
 */
public final class ValueBudget {
  /** Enough to update the largest row, and below the size of the largest message. */
  private static final int MAX_BYTES = 96 << 20;

  /** A scan ends its page after this, which bounds its time and leaves the rest to its last row. */
  private static final int PAGE_BYTES = 4 << 20;

  /** The limits on the size of a statement already bound the sum of smaller values. */
  private static final int MIN_COUNTED_BYTES = 64;

  private static final ScopedValue<ValueBudget> CURRENT = ScopedValue.newInstance();

  private long usedBytes;

  private ValueBudget() {}

  /** Returns the result of {@code work}, which runs with a new budget. */
  public static <T extends @Nullable Object> T callLimited(Supplier<T> work) {
    return ScopedValue.where(CURRENT, new ValueBudget()).call(work::get);
  }

  public static void runLimited(Runnable work) {
    ScopedValue.where(CURRENT, new ValueBudget()).run(work);
  }

  /** Returns {@code program} with a new budget for each page. */
  public static ShardProgram limitProgram(ShardProgram program) {
    return (view, arguments, continuation, output) ->
        ValueBudget.<byte @Nullable []>callLimited(
            () -> program.execute(view, arguments, continuation, output));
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
    }
  }

  /** Returns an action that gives the running work a new budget, as for each row of a long one. */
  public static Runnable getResetAction() {
    ValueBudget budget = CURRENT.get();
    return () -> budget.usedBytes = 0;
  }

  /** Returns a test of whether the running program should end its page. */
  public static BooleanSupplier getPageEndTest() {
    ValueBudget budget = CURRENT.orElse(new ValueBudget());
    return () -> budget.usedBytes >= PAGE_BYTES;
  }
}
