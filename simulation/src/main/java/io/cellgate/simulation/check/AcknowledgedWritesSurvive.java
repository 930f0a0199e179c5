package io.cellgate.simulation.check;

import io.cellgate.simulation.workload.SessionRecord;

/** Every write of an acknowledged commit is in the final state. */
final class AcknowledgedWritesSurvive implements HistoryInvariant {
  @Override
  public void check(VersionOrder order) {
    for (SessionRecord session : order.getSessions()) {
      if (session.getOutcome() == SessionRecord.Outcome.COMMITTED) {
        session
            .getWrites()
            .forEach((writeId, row) -> {
              if (order.findVersion(writeId) < 0) {
                throw createViolation("%s lost its write to %s".formatted(session, row));
              }
            });
      }
    }
  }
}
