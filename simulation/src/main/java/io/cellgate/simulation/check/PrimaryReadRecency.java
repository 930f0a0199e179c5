package io.cellgate.simulation.check;

import io.cellgate.simulation.workload.SessionRecord;

/** A transaction sees every write that was acknowledged before it began. */
final class PrimaryReadRecency extends RecencyInvariant {
  @Override
  boolean mustSee(SessionRecord reader, SessionRecord writer) {
    return reader.getPlan().mode().isTransaction();
  }
}
