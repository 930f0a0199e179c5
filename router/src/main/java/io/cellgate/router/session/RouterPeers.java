package io.cellgate.router.session;

/** The other routers of the cluster. */
@FunctionalInterface
public interface RouterPeers {
  /**
   * Calls {@link SqlServer#requestCatalog} on every other router, and returns whether all of them
   * returned true. Blocks.
   */
  boolean confirmCatalog(long generation, long position);
}
