package io.cellgate.node.primary;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.file.CorruptedFileException;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.Command;
import io.cellgate.node.state.Fragments;
import io.cellgate.transport.protocol.TransactionId;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the commit or PREPARE of a transaction, and does so off the event loop for a large one.
 * Nothing changes the transaction meanwhile: it is no longer open, and keeps its locks.
 */
final class CommitEncoder {
  /** A command, and the payloads of its entries, which must not be appended if it has an error. */
  record Encoded(
      Command command,
      Command.WriteSet writeSet,
      List<byte[]> payloads,
      @Nullable DatabaseException error) {}

  private final NodeContext context;
  private final Map<TransactionId, List<Runnable>> deferredTasksById = new HashMap<>();
  private long transactionBytes;

  CommitEncoder(NodeContext context) {
    this.context = context;
  }

  /** Runs {@code callback} now or later, possibly after the end of the term. */
  void encodeCommit(
      OpenTransaction transaction,
      TransactionId id,
      List<Integer> participants,
      byte[] output,
      Consumer<Encoded> callback) {
    long byteCount = transaction.getMemoryBytes();
    if (byteCount <= context.limits().getMaxInlineCodecBytes() && !hasFileContent(transaction)) {
      callback.accept(encodeCommand(transaction, id, participants, output));
      return;
    }
    deferredTasksById.putIfAbsent(id, new ArrayList<>(0));
    transactionBytes += byteCount;
    context
        .loop()
        .executeBlocking(
            context.loop().getBudgets().commandEncodings(),
            () -> encodeCommand(transaction, id, participants, output),
            encoded -> {
              transactionBytes -= byteCount;
              List<Runnable> deferredTasks = deferredTasksById.remove(id);
              callback.accept(encoded);
              Objects.requireNonNullElse(deferredTasks, List.<Runnable>of()).forEach(Runnable::run);
            });
  }

  /** Returns whether {@code id} is being encoded, in which case {@code task} runs afterwards. */
  boolean tryDefer(TransactionId id, Runnable task) {
    List<Runnable> deferredTasks = deferredTasksById.get(id);
    return deferredTasks != null && deferredTasks.add(task);
  }

  /** Returns the memory of the transactions that are being encoded. */
  long getTransactionBytes() {
    return transactionBytes;
  }

  private Encoded encodeCommand(
      OpenTransaction transaction, TransactionId id, List<Integer> participants, byte[] output) {
    Command.WriteSet writeSet = transaction.getWriteSet();
    OpenTransaction.IngestedFile file = transaction.findFile();
    if (file != null) {
      var ingest = new Command.IngestFile(id, file.range(), file.content());
      return new Encoded(
          ingest,
          new Command.WriteSet(
              List.of(), List.of(), writeSet.beforeImages(), file.content().length),
          Fragments.split(ingest, context.limits().maxEntryBytes()),
          participants.size() == 1
                  && writeSet.writes().isEmpty()
                  && writeSet.discardedRanges().isEmpty()
              ? findFileError(ingest)
              : ClusterError.INTERNAL.toException(
                  "A transaction with a table file must have one shard and no other write"));
    }
    Command command =
        participants.size() == 1
            ? new Command.Commit(id, writeSet, output)
            : transaction.createPrepare(id, writeSet, participants);
    return new Encoded(
        command, writeSet, Fragments.split(command, context.limits().maxEntryBytes()), null);
  }

  private static boolean hasFileContent(OpenTransaction transaction) {
    OpenTransaction.IngestedFile file = transaction.findFile();
    return file != null && file.content().length > 0;
  }

  /** A corrupted file in the log would damage every replica. */
  private @Nullable DatabaseException findFileError(Command.IngestFile command) {
    try {
      if (command.file().length > 0) {
        context.state().verifyFile(command);
      }
      return null;
    } catch (CorruptedFileException e) {
      return ClusterError.INTERNAL.toException(
          "Refused: shard %d received a corrupted table file: %s"
              .formatted(context.spec().shard(), e.getMessage()));
    } catch (UncheckedIOException e) {
      return ClusterError.OVERLOADED.toException(
          "Refused: shard %d cannot store a table file: %s"
              .formatted(context.spec().shard(), e.getMessage()));
    }
  }
}
