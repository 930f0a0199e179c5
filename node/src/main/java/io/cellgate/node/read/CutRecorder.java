package io.cellgate.node.read;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.Command;
import io.cellgate.node.state.CutRecords;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.SnapshotKind;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** On a primary, appends the entries that keep the shard's {@link CutRecords} current. */
final class CutRecorder {
  private final NodeContext context;
  private final RetainedSnapshots cuts;

  /** By cut, the index of its last entry while that is not applied. */
  private final Map<Long, Long> pendingIndexesById = new HashMap<>();

  CutRecorder(NodeContext context, RetainedSnapshots cuts) {
    this.context = context;
    this.cuts = cuts;
  }

  /** Returns whether the primary has yet to learn of {@code cut}. */
  boolean isUnrecorded(RetainedSnapshot cut) {
    return cut.isNamed() && isUnrecorded(cut.getId());
  }

  private boolean isUnrecorded(long id) {
    return context.state().getCutRecords().findRecord(id) == null;
  }

  List<Command.RecordCut> listLiveRecords() {
    return context.state().getCutRecords().listLiveRecords(context.clock().getPosition());
  }

  /** Records the cut of {@code offer} if it is new. Only a primary calls this. */
  void recordOffer(SnapshotRequest.OfferSnapshot offer) {
    long id = offer.retention().snapshotId();
    if (offer.retention().kind() == SnapshotKind.NAMED
        && offer.recoveryEpoch() == cuts.getAppliedEpoch()
        && isUnrecorded(id)) {
      List<String> holderNodeIds =
          context.log().getConfiguration().getMembers().stream()
              .filter(member -> member.id().equals(offer.sourceId()))
              .map(ReplicaSpec::nodeId)
              .toList();
      long expiryPosition =
          RetainedSnapshot.computeExpiryPosition(offer.position(), offer.retention());
      if (expiryPosition > context.clock().getPosition()) {
        appendRecord(
            new Command.RecordCut(id, expiryPosition, cuts.isReleasedByOwner(id), holderNodeIds));
      }
    }
  }

  void runMaintenance(boolean primary) {
    if (!primary) {
      pendingIndexesById.clear();
      return;
    }
    pendingIndexesById.values().removeIf(index -> index <= context.state().getApplied().index());
    for (RetainedSnapshot cut : cuts.getMonitoredCuts()) {
      if (isUnrecorded(cut)) {
        recordOffer(cut.createOffer(context.spec().id(), context.loop().nanoTime()));
      }
    }
    for (Command.RecordCut record : listLiveRecords()) {
      if (cuts.isReleasedByOwner(record.id())) {
        appendRecord(record.asReleased());
      }
    }
  }

  /** Updates the holders from one round's {@code replies}. A silent replica keeps its standing. */
  void recordHolders(Map<ReplicaSpec, Reply> replies) {
    for (Command.RecordCut record : listLiveRecords()) {
      Set<String> nodeIds = new TreeSet<>(record.holderNodeIds());
      boolean isEnded = false;
      for (Map.Entry<ReplicaSpec, Reply> reply : replies.entrySet()) {
        if (reply.getValue() instanceof Reply.SnapshotList list) {
          isEnded |=
              list.endedCuts().stream()
                  .anyMatch(cut ->
                      cut.id() == record.id()
                          && cut.reason().equals(RetainedSnapshots.RELEASED_BY_OWNER));
          nodeIds.remove(reply.getKey().nodeId());
          if (list.cuts().stream().anyMatch(cut -> cut.id() == record.id() && cut.durable())) {
            nodeIds.add(reply.getKey().nodeId());
          }
        }
      }
      Command.RecordCut updated =
          isEnded
              ? record.asReleased()
              : new Command.RecordCut(
                  record.id(), record.expiryPosition(), false, List.copyOf(nodeIds));
      if (!updated.equals(record)) {
        appendRecord(updated);
      }
    }
  }

  private void appendRecord(Command.RecordCut record) {
    pendingIndexesById.computeIfAbsent(
        record.id(), _ -> context.log().append(record.encode()).index());
  }
}
