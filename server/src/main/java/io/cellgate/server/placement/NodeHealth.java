package io.cellgate.server.placement;

import io.cellgate.server.admin.PlacementReport;
import org.jspecify.annotations.Nullable;

/** What the controller knows of a node. */
public enum NodeHealth {
  AVAILABLE,
  /** It runs, but takes no further replica. */
  DRAINED,
  DOWN,
  /** It has been down for {@code replace_after}, and can still catch up from the log. */
  OVERDUE,
  /** The controller no longer waits for it. */
  FAILED;

  boolean isOverdueOrFailed() {
    return this == OVERDUE || this == FAILED;
  }

  public static NodeHealth fromReport(@Nullable PlacementReport report) {
    if (report == null) {
      return DOWN;
    }
    return report.acceptsReplicas() ? AVAILABLE : DRAINED;
  }
}
