package io.cellgate.node.primary;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** The ids of the last deadlock probes that have passed. Without it they would multiply. */
final class RecentProbes {
  private static final int MAX_PROBE_COUNT = 256;

  /** Null until the first probe, because most transactions meet none. */
  private @Nullable SequencedSet<Long> probeIds;

  /** Returns false if {@code probeId} has passed before. */
  boolean addProbe(long probeId) {
    if (probeIds == null) {
      probeIds = new LinkedHashSet<>();
    }
    boolean isNew = probeIds.add(probeId);
    if (probeIds.size() > MAX_PROBE_COUNT) {
      probeIds.removeFirst();
    }
    return isNew;
  }
}
