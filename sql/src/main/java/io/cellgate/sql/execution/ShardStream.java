package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.program.EncodedRow;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The pages of one shard that the router has not yet consumed. */
final class ShardStream {
  private final QueryMemory memory;
  private final Deque<ByteReader> pages = new ArrayDeque<>(2);
  private @Nullable ShardRequest nextRequest;

  ShardStream(ShardRequest firstRequest, QueryMemory memory) {
    this.nextRequest = firstRequest;
    this.memory = memory;
  }

  /** Returns null if the shard has sent its last page, or if a whole page is waiting already. */
  @Nullable ShardRequest getRequestToSend() {
    return pages.size() < 2 ? nextRequest : null;
  }

  boolean hasLastPage() {
    return nextRequest == null;
  }

  void addPage(Page page) {
    byte[] continuation = page.continuation();
    nextRequest =
        continuation == null ? null : requireNonNull(nextRequest).withContinuation(continuation);
    if (page.output().length > 0) {
      memory.addBytes(page.output().length);
      pages.add(new ByteReader(page.output()));
    }
  }

  @Nullable EncodedRow pollRow() {
    ByteReader page = pages.peekFirst();
    if (page == null) {
      return null;
    }
    EncodedRow row = EncodedRow.readFrom(page);
    if (page.getRemaining() == 0) {
      memory.addBytes(-pages.removeFirst().getBuffer().length);
    }
    return row;
  }
}
