package io.cellgate.simulation.check;

import io.cellgate.simulation.workload.SessionRecord;

/**
 * A session sees every write that its router acknowledged before it began, even before a restart.
 */
final class RouterWriteRecency extends RecencyInvariant {
  @Override
  boolean mustSee(SessionRecord reader, SessionRecord writer) {
    return writer.getRouterId().equals(reader.getRouterId());
  }
}
