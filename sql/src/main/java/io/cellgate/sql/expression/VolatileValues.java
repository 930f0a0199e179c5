package io.cellgate.sql.expression;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The values of {@link VolatileFunctions} in a computation that is repeated until one repetition
 * takes effect. Each repetition gets the same sequence from each call, and uses each value once.
 */
public final class VolatileValues {
  private static final ScopedValue<VolatileValues> CURRENT = ScopedValue.newInstance();

  private final Map<Call, Sequence> sequencesByCall = new HashMap<>();

  private static final class Sequence {
    final List<Object> values = new ArrayList<>();
    int nextIndex;
  }

  /** Returns the result of one repetition of {@code computation}. */
  public <T> T callReplaying(Supplier<T> computation) {
    sequencesByCall.values().forEach(sequence -> sequence.nextIndex = 0);
    return ScopedValue.where(CURRENT, this).call(computation::get);
  }

  /**
   * Returns the next value of {@code call}. {@code generator} supplies one that is not recorded.
   */
  static Object getNextValue(Call call, Supplier<Object> generator) {
    if (!CURRENT.isBound()) {
      return generator.get();
    }
    Sequence sequence = CURRENT.get().sequencesByCall.computeIfAbsent(call, _ -> new Sequence());
    if (sequence.nextIndex == sequence.values.size()) {
      sequence.values.add(generator.get());
    }
    return sequence.values.get(sequence.nextIndex++);
  }
}
