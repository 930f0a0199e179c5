package io.cellgate.export.cut;

import io.cellgate.transport.protocol.EndedCut;
import io.cellgate.transport.protocol.Reply;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;

/**
 * The id of a named cut is its time in nanoseconds since 1970: the cut has every write that was
 * acknowledged before then. Its position cannot tell that, since positions stop with the cluster.
 */
public final class NamedCutIds {
  private NamedCutIds() {}

  /** Exceeds the ids of the ended cuts of {@code name}, since the highest id owns a name. */
  static long createId(String name, Instant time, Collection<Reply.SnapshotList> lists) {
    long lastId =
        lists.stream()
            .flatMap(list -> list.endedCuts().stream())
            .filter(cut -> cut.name().equals(name))
            .mapToLong(EndedCut::id)
            .reduce(0, Math::max);
    return Math.max(Duration.between(Instant.EPOCH, time).toNanos(), lastId + 1);
  }

  public static Instant decodeTime(long id) {
    return Instant.EPOCH.plusNanos(id);
  }
}
