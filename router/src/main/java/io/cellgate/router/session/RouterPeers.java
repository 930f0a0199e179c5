package io.cellgate.router.session;

import io.cellgate.sql.metadata.ActivityTable;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The other routers of the cluster. */
public interface RouterPeers {
  /**
   * Calls {@link SqlServer#requestCatalog} on every other router, and returns whether all of them
   * returned true. Blocks.
   */
  boolean confirmCatalog(long generation, long position);

  /**
   * Returns the result of {@link SqlServer#readActivity} by router id, for this router too. It is
   * empty for one that does not answer. Blocks.
   */
  default Map<String, Optional<RouterActivity>> collectActivity(Set<ActivityTable> tables) {
    return Map.of();
  }
}
