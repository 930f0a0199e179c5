package io.cellgate.simulation.check;

import io.cellgate.simulation.workload.SessionRecord;

/** The final state has no write of a failed session, a rolled-back one or an undone statement. */
final class DefiniteErrorsHaveNoEffect implements HistoryInvariant {
  @Override
  public void check(VersionOrder order) {
    order
        .getFinalRows()
        .forEach((row, writeIds) -> {
          for (int writeId : writeIds) {
            SessionRecord writer = order.getWriter(writeId);
            if (writer.getOutcome() == SessionRecord.Outcome.NOT_COMMITTED
                || !row.equals(writer.getWrites().get(writeId))) {
              throw createViolation(
                  "%s has the undone write %d of %s".formatted(row, writeId, writer));
            }
          }
        });
  }
}
