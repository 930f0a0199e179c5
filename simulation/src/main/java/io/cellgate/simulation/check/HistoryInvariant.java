package io.cellgate.simulation.check;

import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.runtime.InvariantViolation;
import java.util.List;

/** A property of what clients saw. */
public interface HistoryInvariant {
  /** Throws {@link InvariantViolation} if the property does not hold. */
  void check(VersionOrder order);

  /** Checks every invariant. Each check assumes that those before it hold. */
  static void checkAll(VersionOrder order) {
    List.of(
            new AcknowledgedWritesSurvive(),
            new DefiniteErrorsHaveNoEffect(),
            new ReadsSeeOnlyCommittedWrites(),
            new AtomicVisibility(),
            new TokenOrder(),
            new BoundedStaleness(),
            new PrimaryReadRecency(),
            new StrongReadRecency(),
            new IsolationInvariant(IsolationLevel.READ_COMMITTED),
            new IsolationInvariant(IsolationLevel.REPEATABLE_READ),
            new IsolationInvariant(IsolationLevel.SERIALIZABLE),
            new LocksLastUntilCommit(),
            new ConsistentCut(),
            new RouterWriteRecency())
        .forEach(invariant -> invariant.check(order));
  }

  default String getName() {
    return getClass().getSimpleName();
  }

  default InvariantViolation createViolation(String detail) {
    return new InvariantViolation(getName(), detail);
  }
}
