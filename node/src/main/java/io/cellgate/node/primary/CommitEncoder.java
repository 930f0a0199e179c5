package io.cellgate.node.primary;

import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.Command;
import io.cellgate.node.state.Fragments;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Encodes the commit or PREPARE of a transaction, and does so off the event loop for a large one.
 * Nothing changes the transaction meanwhile: it is no longer open, and keeps its locks.
 */
final class CommitEncoder {
  /** A command, and the payloads of its entries. */
  record Encoded(Command command, Command.WriteSet writeSet, List<byte[]> payloads) {}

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
    if (byteCount <= context.limits().getMaxInlineCodecBytes()) {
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
    Command command =
        participants.size() == 1
            ? new Command.Commit(id, writeSet, output)
            : transaction.createPrepare(id, writeSet, participants);
    return new Encoded(
        command, writeSet, Fragments.split(command, context.limits().maxEntryBytes()));
  }
}
