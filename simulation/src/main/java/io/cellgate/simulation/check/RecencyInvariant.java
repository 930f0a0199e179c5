package io.cellgate.simulation.check;

import io.cellgate.simulation.workload.Observation;
import io.cellgate.simulation.workload.SessionRecord;

/** A session sees certain writes that were acknowledged before it began. */
abstract class RecencyInvariant implements HistoryInvariant {
  abstract boolean mustSee(SessionRecord reader, SessionRecord writer);

  /**
   * Returns the time before which a write must have been acknowledged for {@code read} to have it.
   */
  long getStartTime(SessionRecord reader, Observation read) {
    return reader.getStartTime();
  }

  @Override
  public final void check(VersionOrder order) {
    for (SessionRecord session : order.getSessions()) {
      for (Observation read : session.getObservations()) {
        SessionRecord writer =
            order.findMissedWriter(
                session,
                read,
                missed ->
                    missed.isAcknowledgedBefore(getStartTime(session, read))
                        && mustSee(session, missed));
        if (writer != null) {
          throw createViolation("%s: %s misses %s".formatted(session, read, writer));
        }
      }
    }
  }
}
