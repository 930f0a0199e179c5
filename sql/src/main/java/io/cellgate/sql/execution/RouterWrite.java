package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.program.ShardSet;
import io.cellgate.sql.program.WriteResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One page of a write whose rows each involve several shards, as those of a table with a global
 * index do. The router computes it as a node would, in {@link WriteAttempt}s. The shards lock the
 * keys that an attempt has assumed to be absent, and apply its writes in the same batch. If a key
 * is present, the writes are undone and the next attempt knows its value. Locks stay, so each
 * attempt knows more than the one before. See journal/global-indexes.md.
 */
final class RouterWrite {
  /** The logic of a shard program. Returns whether the commit must wait for its output. */
  @FunctionalInterface
  interface Computation {
    boolean writeRows(ShardSet shards, ByteWriter output);
  }

  private final StepwiseExecution execution;
  private final byte[] program;
  private final boolean isStrict;
  private final Computation computation;
  private final Map<WriteAttempt.ShardKey, Optional<byte[]>> lockedValues = new HashMap<>();
  private long lockedBytes;

  /** {@code program} is an encoded {@link EntryProgram}. */
  RouterWrite(
      StepwiseExecution execution, byte[] program, boolean isStrict, Computation computation) {
    this.execution = execution;
    this.program = program;
    this.isStrict = isStrict;
    this.computation = computation;
  }

  /** Returns the requests that perform the write if it meets no existing key, or else none. */
  List<ShardRequest> createOptimisticRequests() {
    WriteAttempt attempt = createAttempt();
    Page page = compute(attempt);
    return page == null || page.continuation() != null
        ? List.of()
        : attempt.createRequests(program);
  }

  /**
   * Runs one attempt, and passes the page that a node would return to {@code onPage} if it holds.
   */
  void runAttempt(boolean isLast, Consumer<Page> onPage) {
    WriteAttempt attempt = createAttempt();
    Page page = compute(attempt);
    List<ShardRequest> requests = attempt.createRequests(program);
    if (requests.isEmpty()) {
      finish(requireNonNull(page), onPage);
      return;
    }
    Transaction transaction = execution.context.getTransaction();
    int savepoint = transaction.createSavepoint();
    execution.sendBatch(
        requests,
        isLast && page != null && page.continuation() == null,
        replies -> {
          boolean holds = true;
          for (int index = 0; index < replies.size(); index++) {
            byte[] output = replies.get(index).output();
            holds &= attempt.addLockedValues(requests.get(index).shard(), output);
            lockedBytes += output.length;
            execution.memory.addBytes(output.length);
          }
          if (holds && page != null) {
            finish(page, onPage);
          } else {
            transaction.rollbackTo(savepoint);
          }
        });
  }

  private WriteAttempt createAttempt() {
    return new WriteAttempt(execution.context.getShardCount(), lockedValues);
  }

  /** Returns null if {@code attempt} is incomplete. */
  private @Nullable Page compute(WriteAttempt attempt) {
    ByteWriter output = new ByteWriter();
    Warnings warnings = new Warnings().setStrict(isStrict);
    try {
      boolean defersCommit = warnings.callCollecting(() -> computation.writeRows(attempt, output));
      warnings.writeTrailer(output);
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
}
