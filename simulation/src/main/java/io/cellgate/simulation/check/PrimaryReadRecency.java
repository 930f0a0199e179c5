package io.cellgate.simulation.check;

import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.workload.Observation;
import io.cellgate.simulation.workload.SessionRecord;

/**
 * A transaction sees every write that was acknowledged before it began. A locking read, and any
 * read at READ COMMITTED, sees those before its statement.
 */
final class PrimaryReadRecency extends RecencyInvariant {
  @Override
  long getStartTime(SessionRecord reader, Observation read) {
    boolean isCurrent =
        read.kind().isLocking() || reader.getPlan().isolation() == IsolationLevel.READ_COMMITTED;
    return (isCurrent ? read.startTime() : reader.getStartTime()) - reader.getUndetectableNanos();
  }

  @Override
  boolean mustSee(SessionRecord reader, SessionRecord writer) {
    return reader.getPlan().mode().isTransaction();
  }
}
