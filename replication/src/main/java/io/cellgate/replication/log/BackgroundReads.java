package io.cellgate.replication.log;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.LogEntry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Reads a node's old log entries off the event loop, a few at a time and in order of arrival. Each
 * {@link EntryReader} has at most one read here, which bounds the queue.
 */
final class BackgroundReads {
  private static final int MAX_THREADS = 4;

  private final EventLoop loop;
  private final SegmentFiles files;
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private int threadCount;

  BackgroundReads(EventLoop loop, SegmentFiles files) {
    this.loop = loop;
    this.files = files;
  }

  /** {@code callback} gets no entries if a segment of {@code extents} is deleted meanwhile. */
  void read(List<Extent> extents, Consumer<List<LogEntry>> callback) {
    submit(() -> readEntries(extents), callback);
  }

  <T> void submit(Callable<T> read, Consumer<T> callback) {
    loop.runExclusively(() -> enqueueRead(read, callback));
  }

  private <T> void enqueueRead(Callable<T> read, Consumer<T> callback) {
    waiting.addLast(() ->
        loop.executeBlocking(
            read,
            result -> {
              threadCount--;
              startNextRead();
              callback.accept(result);
            }));
    startNextRead();
  }

  private void startNextRead() {
    if (threadCount < MAX_THREADS && !waiting.isEmpty()) {
      threadCount++;
      waiting.removeFirst().run();
    }
  }

  private List<LogEntry> readEntries(List<Extent> extents) {
    try {
      return files.read(extents);
    } catch (IOException error) {
      if (extents.stream().anyMatch(extent -> files.isDeleted(extent.address()))) {
        return List.of();
      }
      throw LogCorruptedException.translate("cannot read the log at " + extents.getFirst(), error);
    }
  }
}
