package io.cellgate.node.read;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.node.NodeLimits;
import io.cellgate.node.state.ShardState;
import io.cellgate.storage.Version;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.KeyChange;
import io.cellgate.transport.protocol.Reply;
import java.util.ArrayList;
import java.util.List;

/** Lists a shard's recent changes for the routers' caches. */
final class ChangeLists {
  private ChangeLists() {}

  /**
   * Lists the changes of the entries above {@code knownPosition}, up to the closed position, or to
   * a PREPARE whose keys are too many to list. A RESOLVE is a later entry, so a later list has its
   * changes even if they commit at or below this list's end.
   *
   * @param startFloor a lower {@code knownPosition} may belong to a history that a restore has
   *     abandoned, so its list is incomplete
   */
  static Reply.Changes listChanges(
      ShardState state,
      NodeLimits.KeyLists limits,
      long knownPosition,
      long startFloor,
      long freshnessFloor,
      long recoveryEpoch) {
    long end = state.getClosedPosition();
    List<KeyChange> inDoubt = new ArrayList<>();
    for (ShardState.Prepared prepared : state.getPrepared()) {
      long position = prepared.intent().getPosition();
      List<Write> writes = prepared.command().writeSet().writes();
      if (inDoubt.size() + writes.size() > limits.maxInDoubtKeys()) {
        end = position - 1;
        break;
      }
      writes.forEach(write -> inDoubt.add(createChange(write, position)));
    }
    List<Version> versions =
        state.getVersions().findVersionsAbove(knownPosition, limits.maxChanges());
    if (versions == null || knownPosition < Math.max(startFloor, state.getLastSealPosition())) {
      return new Reply.Changes(false, end, freshnessFloor, recoveryEpoch, List.of(), inDoubt);
    }
    List<KeyChange> changes = new ArrayList<>(versions.size());
    for (Version version : versions) {
      if (version.commitPosition() <= end) {
        changes.add(createChange(version.write(), version.commitPosition()));
      }
    }
    return new Reply.Changes(true, end, freshnessFloor, recoveryEpoch, changes, inDoubt);
  }

  private static KeyChange createChange(Write write, long position) {
    return new KeyChange(ByteKey.computeHash(write.key()), position);
  }
}
