package io.cellgate.storage;

import java.util.function.Supplier;

/** Reads a {@link VersionStore} as a node does, but loads on the calling thread. */
final class BlockingReads {
  private BlockingReads() {}

  static <T> T runRead(VersionStore store, Supplier<T> read) {
    LoadedRows rows = store.createLoadedRows();
    while (true) {
      try {
        return read.get();
      } catch (CacheMissException miss) {
        rows.load(miss.getRead());
      } finally {
        store.dropLoadedRows();
      }
      store.useLoadedRows(rows);
    }
  }
}
