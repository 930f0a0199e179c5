package io.cellgate.node.primary;

import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.SplittableProgram;
import io.cellgate.node.service.NodeContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page that is computed in parts. A whole page of a write would occupy the event loop for about
 * 10 ms, and smaller pages would each cost a round trip. See journal/node-budgets.md.
 */
final class SplitPage {
  private static final int PART_COUNT = 32;

  private final SplittableProgram program;
  private final ShardRequest work;
  private final byte[] partArguments;
  private final List<TransactionView> views = new ArrayList<>(1);
  private @Nullable Page merged;

  /** Returns null if the program of {@code work} cannot be split. */
  static @Nullable SplitPage tryCreate(NodeContext context, ShardRequest work) {
    SplittableProgram program = context.programs().findSplittable(work);
    return program == null ? null : new SplitPage(program, work);
  }

  private SplitPage(SplittableProgram program, ShardRequest work) {
    this.program = program;
    this.work = work;
    this.partArguments = program.getPartArguments(work.arguments(), PART_COUNT);
  }

  /** Returns the request for a whole page that starts with the next part. */
  ShardRequest getRemainingWork() {
    byte[] continuation = merged == null ? null : merged.continuation();
    return continuation == null ? work : work.withContinuation(continuation);
  }

  ShardRequest getNextPart() {
    return new ShardRequest(
        work.shard(),
        work.program(),
        partArguments,
        merged == null ? work.continuation() : merged.continuation());
  }

  /** Adds the {@code page} that a part produced in {@code view}, and returns the page so far. */
  Page addPart(TransactionView view, Page page) {
    views.add(view);
    merged = merged == null ? page : program.mergePages(merged, page);
    return merged;
  }

  /** Returns the views of the parts so far. */
  List<TransactionView> getViews() {
    return views;
  }

  boolean hasUnlockedReads() {
    return views.stream().anyMatch(TransactionView::hasUnlockedReads);
  }

  /** An empty continuation also ends the program. */
  boolean isComplete() {
    return merged != null
        && (views.size() == PART_COUNT
            || merged.continuation() == null
            || merged.continuation().length == 0);
  }
}
