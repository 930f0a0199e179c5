package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.spill.QueryMemory;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The pages of one shard that the router has not yet consumed. */
final class ShardStream implements RowSource {
  final int shard;
  private final QueryMemory memory;
  private final int argumentBytes;
  private final Deque<RowBuffer> pages = new ArrayDeque<>(2);
  private @Nullable ShardRequest nextRequest;

  ShardStream(ShardRequest firstRequest, QueryMemory memory) {
    this.shard = firstRequest.shard();
    this.nextRequest = firstRequest;
    this.memory = memory;
    argumentBytes = firstRequest.arguments().length;
    memory.addBytes(argumentBytes);
  }

  void releaseMemory() {
    memory.addBytes(-argumentBytes);
    pages.forEach(RowBuffer::releaseMemory);
  }

  /** Returns null if the shard has sent its last page, or if a whole page is waiting already. */
  @Nullable ShardRequest getRequestToSend() {
    return pages.size() < 2 ? nextRequest : null;
  }

  @Override
  public boolean isFinished() {
    return nextRequest == null;
  }

  void addPage(Page page, Warnings warnings) {
    byte[] continuation = page.continuation();
    nextRequest =
        continuation == null ? null : requireNonNull(nextRequest).withContinuation(continuation);
    int length = warnings.addFromPage(page.output());
    if (length > 0) {
      pages.add(new RowBuffer(page.output(), length, memory));
    }
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    RowBuffer page = pages.peekFirst();
    if (page == null) {
      return null;
    }
    EncodedRow row = page.pollRow();
    if (page.isFinished()) {
      pages.removeFirst();
    }
    return row;
  }
}
