package io.cellgate.sql.execution;

import io.cellgate.sql.program.EncodedRow;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Merges shards that each return their rows in sort key order. Ties go to the lower shard. */
final class ShardMerge implements RowSource {
  private record Head(EncodedRow row, int streamIndex) implements Comparable<Head> {
    @Override
    public int compareTo(Head other) {
      int order = Arrays.compareUnsigned(row.sortKey(), other.row.sortKey());
      return order != 0 ? order : Integer.compare(streamIndex, other.streamIndex);
    }
  }

  private final List<ShardStream> streams;
  private final PriorityQueue<Head> heads = new PriorityQueue<>();

  /** The unfinished streams whose next row is not in {@code heads}. It could be the lowest. */
  private final Deque<Integer> streamsWithoutHead = new ArrayDeque<>();

  ShardMerge(List<ShardStream> streams) {
    this.streams = streams;
    IntStream.range(0, streams.size()).forEach(streamsWithoutHead::add);
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    while (!streamsWithoutHead.isEmpty()) {
      int streamIndex = streamsWithoutHead.getFirst();
      EncodedRow row = streams.get(streamIndex).pollRow();
      if (row != null) {
        heads.add(new Head(row, streamIndex));
      } else if (!streams.get(streamIndex).hasLastPage()) {
        return null;
      }
      streamsWithoutHead.removeFirst();
    }
    Head lowest = heads.poll();
    if (lowest == null) {
      return null;
    }
    streamsWithoutHead.add(lowest.streamIndex);
    return lowest.row;
  }

  @Override
  public boolean isFinished() {
    return streamsWithoutHead.isEmpty();
  }
}
