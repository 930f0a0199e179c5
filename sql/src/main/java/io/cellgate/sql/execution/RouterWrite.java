package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.execution.WriteAttempt.StepRequest;
import io.cellgate.sql.expression.VolatileValues;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.ShardSet;
import io.cellgate.sql.program.WriteResult;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One page of a write whose rows each involve several shards, as those of a table with a global
 * index or a foreign key do. The router computes it as a node would, in {@link WriteAttempt}s. The
 * shards lock and read what an attempt has assumed, and apply its writes in the same batch. If an
 * assumption is wrong, the writes are undone and the next attempt knows the values. Locks stay, so
 * each attempt knows more than the one before. See journal/global-indexes.md.
 */
final class RouterWrite {
  /** The logic of a shard program. Returns whether the commit must wait for its output. */
  @FunctionalInterface
  interface Computation {
    boolean writeRows(ShardSet shards, ByteWriter output);
  }

  private final StepwiseExecution execution;
  private final Operation.RouterTarget target;
  private final boolean isStrict;
  private final Computation computation;
  private final Map<Integer, ShardReads> readsByShard = new HashMap<>();
  private final VolatileValues volatileValues = new VolatileValues();
  private @Nullable RunningAttempt running;
  private long lockedBytes;

  RouterWrite(
      StepwiseExecution execution,
      Operation.RouterTarget target,
      boolean isStrict,
      Computation computation) {
    this.execution = execution;
    this.target = target;
    this.isStrict = isStrict;
    this.computation = computation;
  }

  /** Returns the requests that perform the write if all its assumptions hold, or else none. */
  List<ShardRequest> createOptimisticRequests() {
    WriteAttempt attempt = createAttempt();
    Page page = compute(attempt);
    List<List<StepRequest>> batches = attempt.createBatches(target.entryProgram());
    return page == null || page.continuation() != null || batches.size() != 1
        ? List.of()
        : listRequests(batches.getFirst());
  }

  private static List<ShardRequest> listRequests(List<StepRequest> batch) {
    return batch.stream().map(StepRequest::request).toList();
  }

  /**
   * Sends the next batch of an attempt. After its last, passes the page that a node would return to
   * {@code onPage} if the attempt holds.
   */
  void sendNextBatch(boolean isLast, Consumer<Page> onPage) {
    if (running == null) {
      running = new RunningAttempt();
    }
    running.sendNextBatch(isLast, onPage);
  }

  private WriteAttempt createAttempt() {
    return new WriteAttempt(
        execution.context.getShardCount(),
        execution.context.environment().checksForeignKeys()
            ? target.foreignKeys()
            : ForeignKeyGraph.EMPTY,
        execution.context.environment(),
        readsByShard);
  }

  /** Returns null if {@code attempt} is incomplete. */
  private @Nullable Page compute(WriteAttempt attempt) {
    ByteWriter output = new ByteWriter();
    Warnings warnings = new Warnings().setStrict(isStrict);
    try {
      boolean defersCommit =
          volatileValues.callReplaying(
              () -> warnings.callCollecting(() -> computation.writeRows(attempt, output)));
      warnings.writeTrailer(output);
      // Undoing the writes of several batches would cost more than a round of reads.
      if ((attempt.needsSeveralBatches() || execution.locksBeforeWriting())
          && attempt.hasAssumptions()) {
        attempt.markIncomplete();
      }
      return attempt.isIncomplete()
          ? null
          : new Page(output.toByteArray(), defersCommit ? WriteResult.COMMIT_DEFERRED : null);
    } catch (DatabaseException error) {
      if (!attempt.hasAssumptions()) {
        throw error;
      }
      // A key that turns out to be present can prevent the error, or cause an earlier one.
      attempt.markIncomplete();
      return null;
    }
  }

  private void finish(Page page, Consumer<Page> onPage) {
    execution.memory.addBytes(-lockedBytes);
    onPage.accept(page);
  }

  private final class RunningAttempt {
    private final WriteAttempt attempt = createAttempt();
    private final @Nullable Page page = compute(attempt);
    private final Deque<List<StepRequest>> batches =
        new ArrayDeque<>(attempt.createBatches(target.entryProgram()));
    private final int savepoint = execution.context.getTransaction().createSavepoint();
    private final Deque<Map.Entry<StepRequest, byte[]>> outputs = new ArrayDeque<>();
    private boolean assumptionsHold = true;

    void sendNextBatch(boolean isLast, Consumer<Page> onPage) {
      if (batches.isEmpty()) {
        finish(requireNonNull(page), onPage);
        return;
      }
      List<StepRequest> requests = batches.removeFirst();
      execution.sendBatch(
          listRequests(requests),
          isLast
              && batches.isEmpty()
              && assumptionsHold
              && page != null
              && page.continuation() == null,
          replies -> {
            for (int index = 0; index < replies.size(); index++) {
              addReply(requests.get(index), replies.get(index));
            }
            if (batches.isEmpty()) {
              endAttempt(onPage);
            }
          });
    }

    private void addReply(StepRequest request, Page reply) {
      if (execution.isCommitted()) {
        // No attempt follows, and a refusal of memory would fail a committed statement.
        return;
      }
      assumptionsHold &= reply.continuation() == null;
      outputs.add(Map.entry(request, reply.output()));
      lockedBytes += reply.output().length;
      execution.memory.addBytes(reply.output().length);
    }

    private void endAttempt(Consumer<Page> onPage) {
      running = null;
      if (assumptionsHold && page != null) {
        finish(page, onPage);
      } else {
        // Each output is dropped once its values are copied, as only one copy is charged.
        for (var output = outputs.poll(); output != null; output = outputs.poll()) {
          attempt.addResults(output.getKey(), output.getValue());
        }
        execution.context.getTransaction().rollbackTo(savepoint);
      }
    }
  }
}
