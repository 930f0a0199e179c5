package io.cellgate.simulation.check;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.replication.ShardSlot;
import io.cellgate.simulation.runtime.InvariantViolation;

/** A slot that has a role describes its log as it is now, since positions are closed from it. */
public final class SlotMatchesLog {
  private SlotMatchesLog() {}

  public static void checkSlot(String replicaId, ShardSlot slot, ReplicatedLog log) {
    if (slot.getRole() == ShardSlot.Role.UNKNOWN) {
      return;
    }
    EntryId last = log.getLastAppended();
    ReplicaSpec primary = log.findPrimary();
    if (!log.canServeReads()
        || primary == null
        || primary.id().equals(replicaId) != (slot.getRole() == ShardSlot.Role.PRIMARY)
        || slot.getTerm() != log.getTerm()
        || slot.getLastIndex() != last.index()) {
      throw new InvariantViolation(
          "SlotMatchesLog",
          "the slot of %s is %s in term %d through index %d, but its log ends at %s, and has %s"
              .formatted(
                  replicaId,
                  slot.getRole(),
                  slot.getTerm(),
                  slot.getLastIndex(),
                  last,
                  log.getStatus()));
    }
  }
}
