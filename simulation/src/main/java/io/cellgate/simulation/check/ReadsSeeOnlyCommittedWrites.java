package io.cellgate.simulation.check;

import io.cellgate.simulation.workload.Observation;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.Arrays;

/** Every value that any session saw is a prefix of the row's final value. */
final class ReadsSeeOnlyCommittedWrites implements HistoryInvariant {
  @Override
  public void check(VersionOrder order) {
    for (SessionRecord session : order.getSessions()) {
      for (Observation read : session.getObservations()) {
        int mismatch = Arrays.mismatch(read.writeIds(), order.getFinalWrites(read.row()));
        if (mismatch >= 0 && mismatch < read.writeIds().length) {
          throw createViolation(
              "%s: %s has a write of %s at index %d, and the final row does not"
                  .formatted(session, read, order.getWriter(read.writeIds()[mismatch]), mismatch));
        }
      }
    }
  }
}
