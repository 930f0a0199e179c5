package io.cellgate.simulation.check;

import io.cellgate.simulation.workload.Observation;
import io.cellgate.simulation.workload.SessionRecord;

/** A session with a token sees every commit that the token covers, and returns no older token. */
final class TokenOrder implements HistoryInvariant {
  @Override
  public void check(VersionOrder order) {
    for (SessionRecord session : order.getSessions()) {
      long token = session.getPlan().token();
      for (Observation read : session.getObservations()) {
        SessionRecord writer =
            order.findMissedWriter(
                session,
                read,
                missed ->
                    missed.getOutcome() == SessionRecord.Outcome.COMMITTED
                        && missed.getPosition() <= token);
        if (writer != null) {
          throw createViolation("%s: %s misses %s".formatted(session, read, writer));
        }
      }
      if (!session.getObservations().isEmpty() && session.getPosition() < token) {
        throw createViolation("%s returned a position below its token".formatted(session));
      }
    }
  }
}
