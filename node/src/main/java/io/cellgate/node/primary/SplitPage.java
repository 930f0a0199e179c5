package io.cellgate.node.primary;

import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.SplittableProgram;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page that is computed in parts. A whole page of an UPDATE would occupy the event loop for about
 * 10 ms, and smaller pages would each cost a round trip. See journal/node-budgets.md.
 */
final class SplitPage {
  private static final int PART_COUNT = 32;

  private final SplittableProgram program;
  private final ShardRequest work;
  private final byte[] partArguments;
  private final List<TransactionView> views = new ArrayList<>(1);
  private @Nullable Page merged;

  SplitPage(SplittableProgram program, ShardRequest work) {
    this.program = program;
    this.work = work;
    this.partArguments = program.getPartArguments(work.arguments(), PART_COUNT);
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

  /** An empty continuation also ends the program. */
  boolean isComplete() {
    return merged != null
        && (views.size() == PART_COUNT
            || merged.continuation() == null
            || merged.continuation().length == 0);
  }
}
