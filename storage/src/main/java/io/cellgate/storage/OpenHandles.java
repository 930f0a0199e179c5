package io.cellgate.storage;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The cursors, snapshots and imports that keep an engine's databases open. Thread-safe. */
final class OpenHandles {
  private final Map<Object, Runnable> closersByHandle = new ConcurrentHashMap<>();

  void addHandle(Object handle, Runnable closer) {
    closersByHandle.put(handle, closer);
  }

  void removeHandle(Object handle) {
    closersByHandle.remove(handle);
  }

  void closeAll() {
    closersByHandle.values().forEach(Runnable::run);
  }
}
