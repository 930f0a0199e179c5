package io.cellgate.simulation.check;

import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.simulation.workload.Observation;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;

/**
 * A replica read has every write that was acknowledged more than its staleness bound before the
 * statement began, or for a long snapshot or a statement with late lookups before the session
 * began.
 */
final class BoundedStaleness implements HistoryInvariant {
  @Override
  public void check(VersionOrder order) {
    for (SessionRecord session : order.getSessions()) {
      SessionPlan plan = session.getPlan();
      if (plan.mode().isTransaction()) {
        continue;
      }
      for (Observation read : session.getObservations()) {
        long startTime =
            plan.mode() == Mode.CUT || plan.mode() == Mode.STRONG_CUT
                ? read.startTime()
                : session.getStartTime();
        long boundTime = startTime - plan.limitNanos() - session.getUndetectableNanos();
        SessionRecord writer =
            order.findMissedWriter(session, read, missed -> missed.isAcknowledgedBefore(boundTime));
        if (writer != null) {
          throw createViolation(
              "%s with a bound of %s: %s misses %s"
                  .formatted(session, Scheduler.formatTime(plan.limitNanos()), read, writer));
        }
      }
    }
  }
}
