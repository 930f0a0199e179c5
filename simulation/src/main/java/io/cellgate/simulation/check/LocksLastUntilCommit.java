package io.cellgate.simulation.check;

import io.cellgate.simulation.workload.Observation;
import io.cellgate.simulation.workload.SessionRecord;

/** No write to a locked row or range is acknowledged before the lock's holder sends its commit. */
final class LocksLastUntilCommit implements HistoryInvariant {
  @Override
  public void check(VersionOrder order) {
    for (SessionRecord session : order.getSessions()) {
      for (Observation read : session.getObservations()) {
        if (order.isCommitted(session) && read.holdsLock(session.getPlan().isolation())) {
          SessionRecord writer =
              order.findMissedWriter(
                  session, read, missed -> missed.isAcknowledgedBefore(session.getCommitTime()));
          if (writer != null) {
            throw createViolation(
                "%s lost the lock of its %s to %s".formatted(session, read, writer));
          }
        }
      }
    }
  }
}
