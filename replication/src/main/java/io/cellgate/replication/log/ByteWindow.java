package io.cellgate.replication.log;

import java.util.ArrayDeque;
import java.util.Deque;

/** Sums the bytes of log entries that have not yet passed some stage, such as fsync. */
public final class ByteWindow {
  private record Span(long lastIndex, long bytes) {}

  private final Deque<Span> spans = new ArrayDeque<>();
  private long bytes;

  /** Adds entries that end at {@code lastIndex}, which is above all earlier ones. */
  public void add(long lastIndex, long spanBytes) {
    spans.addLast(new Span(lastIndex, spanBytes));
    bytes += spanBytes;
  }

  public void removeThrough(long index) {
    while (!spans.isEmpty() && spans.getFirst().lastIndex() <= index) {
      bytes -= spans.removeFirst().bytes();
    }
  }

  public void removeAbove(long index) {
    while (!spans.isEmpty() && spans.getLast().lastIndex() > index) {
      bytes -= spans.removeLast().bytes();
    }
  }

  public long getBytes() {
    return bytes;
  }
}
