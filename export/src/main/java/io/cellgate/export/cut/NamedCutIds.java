package io.cellgate.export.cut;

import io.cellgate.core.error.ClusterError;
import io.cellgate.transport.protocol.CutDirectory;
import io.cellgate.transport.protocol.EndedCut;
import io.cellgate.transport.protocol.PendingCutName;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The ids of one command's attempts to create a named cut. An id is the cut's time in nanoseconds
 * since 1970: the cut has every write that was acknowledged before then. Its position cannot tell
 * that, since positions stop with the cluster.
 */
public final class NamedCutIds {
  private final String name;
  private final Set<Long> attemptedIds = new HashSet<>();

  NamedCutIds(String name) {
    this.name = name;
  }

  /**
   * Returns the ids of earlier attempts and ended cuts with which a replica in {@code lists} still
   * reserves the name. Throws if a cut of another command has the name.
   */
  List<Long> findUnreleasedIds(Collection<Reply.SnapshotList> lists) {
    List<RetainedSnapshotStatus> otherCuts =
        new CutDirectory(lists)
            .getLiveCuts()
            .filter(cut -> cut.reservesName(name) && !attemptedIds.contains(cut.id()))
            .toList();
    if (otherCuts.stream().anyMatch(RetainedSnapshotStatus::durable)) {
      throw ClusterError.SNAPSHOT_UNAVAILABLE.toException(
          "A cut named '" + name + "' exists; release it, or choose another name");
    }
    return lists.stream()
        .flatMap(list -> list.cuts().stream())
        .filter(cut -> cut.reservesName(name))
        .map(RetainedSnapshotStatus::id)
        .distinct()
        .filter(id -> otherCuts.stream().noneMatch(cut -> cut.id() == id))
        .toList();
  }

  /** Exceeds the ids of earlier attempts and of ended cuts, since the highest id owns a name. */
  long createId(Instant time, Collection<Reply.SnapshotList> lists) {
    Stream<Long> endedIds =
        lists.stream()
            .flatMap(list -> list.endedCuts().stream())
            .filter(cut -> PendingCutName.removeSuffix(cut.name()).equals(name))
            .map(EndedCut::id);
    long lastId = Stream.concat(endedIds, attemptedIds.stream()).reduce(0L, Math::max);
    long id = Math.max(Duration.between(Instant.EPOCH, time).toNanos(), lastId + 1);
    attemptedIds.add(id);
    return id;
  }

  public static Instant decodeTime(long id) {
    return Instant.EPOCH.plusNanos(id);
  }
}
