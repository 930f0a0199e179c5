package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.program.DeferredPages;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.spill.QueryMemory;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The pages of one shard that the router has not yet consumed. */
final class ShardStream implements RowSource {
  final int shard;
  private final QueryMemory memory;

  private final Deque<RowBuffer> pages = new ArrayDeque<>(2);
  private @Nullable ShardRequest nextRequest;

  /** This shard's part of a batch to all shards. */
  private final int defaultPageBytes;

  /** The limit in {@link #nextRequest}. */
  private int maxPageBytes = DeferredPages.NO_LIMIT;

  /** Whether the consumer may need a row of this shard before it can go on. */
  private boolean isRowNeeded = true;

  /** The page that the last row ended. A merge keeps it until it polls again. */
  private @Nullable RowBuffer consumedPage;

  ShardStream(ShardRequest firstRequest, int defaultPageBytes, QueryMemory memory) {
    this.shard = firstRequest.shard();
    this.defaultPageBytes = defaultPageBytes;
    this.memory = memory;
    memory.addBytes(firstRequest.arguments().length);
    this.nextRequest =
        limitPage(firstRequest, DeferredPages.appendLimit(firstRequest.arguments()), null, 0);
  }

  /**
   * Returns null if the shard has sent its last page, or if enough is waiting already: a whole
   * page, or any row if its pages are large or {@code isOnDemand}.
   */
  @Nullable ShardRequest getRequestToSend(boolean isOnDemand) {
    boolean hasCapacity =
        (isOnDemand || maxPageBytes > defaultPageBytes) ? isRowNeeded : pages.size() < 2;
    return hasCapacity ? nextRequest : null;
  }

  /** Returns the most that the shard will answer to {@link #getRequestToSend}. */
  int getMaxPageBytes() {
    return maxPageBytes;
  }

  @Override
  public boolean isFinished() {
    return nextRequest == null;
  }

  void addPage(Page page, Warnings warnings) {
    byte[] continuation = page.continuation();
    ShardRequest request = requireNonNull(nextRequest);
    int size = DeferredPages.getFullSize(page.output());
    nextRequest =
        continuation == null ? null : limitPage(request, request.arguments(), continuation, size);
    int length = DeferredPages.isDeferred(page.output()) ? 0 : warnings.addFromPage(page.output());
    if (length > 0) {
      pages.add(new RowBuffer(page.output(), length, memory));
      isRowNeeded = false;
    }
  }

  /** Expects the next page to be about as large as the last one, of {@code lastPageBytes}. */
  private ShardRequest limitPage(
      ShardRequest request, byte[] arguments, byte @Nullable [] continuation, int lastPageBytes) {
    int limit = Math.clamp(lastPageBytes * 5L / 4, defaultPageBytes, DeferredPages.NO_LIMIT);
    byte[] limited =
        limit == maxPageBytes ? arguments : DeferredPages.replaceLimit(arguments, limit);
    maxPageBytes = limit;
    return new ShardRequest(shard, request.program(), limited, continuation);
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    if (consumedPage != null) {
      consumedPage.releasePreviousRow();
      consumedPage = null;
    }
    RowBuffer page = pages.peekFirst();
    if (page == null) {
      isRowNeeded = true;
      return null;
    }
    EncodedRow row = page.pollRow();
    if (page.isFinished()) {
      consumedPage = pages.removeFirst();
    }
    return row;
  }
}
