package io.cellgate.simulation.check;

import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.workload.Observation;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;

/** No snapshot, and not the final state, has some writes of a transaction without the others. */
final class AtomicVisibility implements HistoryInvariant {
  @Override
  public void check(VersionOrder order) {
    for (SessionRecord session : order.getSessions()) {
      if (order.hasEffect(session)
          && session.getWrites().keySet().stream().anyMatch(id -> order.findVersion(id) < 0)) {
        throw createViolation("only a part of %s was committed".formatted(session));
      }
      boolean isPerStatement = session.getPlan().isolation() == IsolationLevel.READ_COMMITTED;
      session.getObservations().stream()
          .collect(Collectors.groupingBy(read -> isPerStatement ? read.statementIndex() : 0))
          .values()
          .forEach(reads -> checkSnapshot(order, session, reads));
    }
  }

  private void checkSnapshot(VersionOrder order, SessionRecord session, List<Observation> reads) {
    BitSet seenWriterIds = new BitSet();
    for (Observation read : reads) {
      for (int writeId : read.writeIds()) {
        seenWriterIds.set(SessionRecord.getSessionId(writeId));
      }
    }
    for (Observation read : reads) {
      SessionRecord writer =
          order.findMissedWriter(session, read, missed -> seenWriterIds.get(missed.getId()));
      if (writer != null) {
        throw createViolation(
            "%s saw a part of %s, but not in its %s".formatted(session, writer, read));
      }
    }
  }
}
