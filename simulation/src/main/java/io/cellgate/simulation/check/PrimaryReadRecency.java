package io.cellgate.simulation.check;

import io.cellgate.simulation.workload.Observation;
import io.cellgate.simulation.workload.SessionRecord;

/** A transaction sees every write that was acknowledged before it began. */
final class PrimaryReadRecency implements HistoryInvariant {
  @Override
  public void check(VersionOrder order) {
    for (SessionRecord session : order.getSessions()) {
      if (!session.getPlan().mode().isTransaction()) {
        continue;
      }
      for (Observation read : session.getObservations()) {

        SessionRecord writer =
            order.findMissedWriter(
                session, read, missed -> missed.isAcknowledgedBefore(session.getStartTime()));
        if (writer != null) {
          throw createViolation("%s: %s misses %s".formatted(session, read, writer));
        }
      }
    }
  }
}
