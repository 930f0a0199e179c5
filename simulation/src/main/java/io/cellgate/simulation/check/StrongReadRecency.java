package io.cellgate.simulation.check;

import io.cellgate.simulation.workload.Observation;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;

/** A strong read and a long snapshot see every write that was acknowledged before they began. */
final class StrongReadRecency extends RecencyInvariant {
  @Override
  long getStartTime(SessionRecord reader, Observation read) {
    return reader.getStartTime() - reader.getUndetectableNanos();
  }

  @Override
  boolean mustSee(SessionRecord reader, SessionRecord writer) {
    Mode mode = reader.getPlan().mode();
    return mode == Mode.STRONG_CUT || mode == Mode.LONG_SNAPSHOT;
  }
}
