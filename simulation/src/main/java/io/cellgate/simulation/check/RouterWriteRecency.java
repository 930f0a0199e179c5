package io.cellgate.simulation.check;

import io.cellgate.simulation.workload.SessionRecord;

/**
 * A session sees every write that its router acknowledged before it began, even before a restart,
 * unless a failover exempts that write.
 */
final class RouterWriteRecency extends RecencyInvariant {
  @Override
  boolean mustSee(SessionRecord reader, SessionRecord writer) {
    return writer.getRouterId().equals(reader.getRouterId()) && !reader.isExemptFromSeeing(writer);
  }
}
