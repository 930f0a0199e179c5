package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.topology.Topology;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.NodeContext;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Network;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a replica does as primary. It is created once the term's first entry is applied,
 * and discarded with all open transactions when the term ends.
 */
public final class PrimaryTerm {
  /** A transaction belongs to one connection, so a request from an older one cannot affect it. */
  private record TransactionKey(Connection connection, TransactionId owner) {}

  private static final int MAX_OPEN_TRANSACTIONS = 32_768;
  private static final int MAX_SMALL_RESULT_BYTES = 16 << 10;
  private static final long LARGE_RESULT_WINDOW_NANOS = SECONDS.toNanos(5);

  private final NodeContext context;
  private final LockTable locks;
  private final CommitParticipant commits;
  private final InDoubtRecovery recovery;
  private final ResolveReports resolveReports;
  private final OutcomeCollector outcomeCollector;
  private final TransferGate transferGate;
  private final DeadlockDetector deadlockDetector;
  private final Map<TransactionKey, OpenTransaction> transactions = new LinkedHashMap<>();
  private long largeResultExpiryNanoTime;

  public PrimaryTerm(NodeContext context, Supplier<Topology> topology, Network network) {
    this.context = context;
    this.largeResultExpiryNanoTime = context.loop().nanoTime();
    this.locks = new LockTable(context.loop()::executeAfterIo);
    this.commits = new CommitParticipant(context, locks);
    this.recovery = new InDoubtRecovery(context, topology, network, commits);
    this.deadlockDetector = new DeadlockDetector(context, this);
    this.resolveReports = new ResolveReports(context, topology, network);
    this.outcomeCollector =
        new OutcomeCollector(context, topology.get().getShardCount(), commits, resolveReports);
    this.transferGate = new TransferGate(context);
  }

  public void handle(Call call, Request.ForPrimary request) {
    switch (request) {
      case Request.Execute execute -> executeBatch(call, execute);
      case Request.ExecuteAndPrepare prepare ->
          new DirectPrepare(context, this, call, prepare).runPagesFrom(0);
      case Request.Commit commit -> commit(call, commit);
      case Request.Resolve resolve -> commits.resolveForRouter(resolve);
      case Request.WithdrawVote(TransactionId id) -> {
        commits.withdrawVote(id);
        commits.queryStatus(call, new Request.GetTransactionStatus(id, true));
      }
      case Request.GetTransactionStatus queryStatus -> commits.queryStatus(call, queryStatus);
      case Request.GetResolveReports _ -> call.reply(resolveReports.createReply());
      case Request.Rollback rollback -> {
        OpenTransaction transaction = findTransaction(call, rollback.owner());
        if (transaction != null) {
          abort(
              transaction,
              new Reply.Failed(ClusterError.INTERRUPTED, "Query execution was interrupted"));
        }
      }
      case Request.CancelBatch cancel -> {
        OpenTransaction transaction = findTransaction(call, cancel.owner());
        if (transaction != null && transaction.running != null) {
          transaction.running.cancel();
        }
      }
      case Request.ReserveRow reserve ->
          new RowReservation(context.loop(), locks, call, reserve).start();
      case Request.UnlockRanges unlock -> {
        OpenTransaction transaction = findTransaction(call, unlock.owner());
        if (transaction != null) {
          locks.releaseRanges(transaction.owner, 0, KeyRange.ALL_KEYS);
        }
      }
      case Request.DeadlockProbe probe -> {
        OpenTransaction holder = findTransaction(call, probe.holder());
        if (holder != null) {
          deadlockDetector.followEdges(holder, probe);
        }
      }
    }
  }

  private void executeBatch(Call call, Request.Execute request) {
    OpenTransaction transaction = findTransaction(call, request.owner());
    if (transaction == null) {
      if (!request.opens()) {
        failAsLost(call);
        return;
      }
      if (!transferGate.admits(request)) {
        call.reply(new Reply.Unavailable(false));
        return;
      }
      if (transactions.size() >= MAX_OPEN_TRANSACTIONS) {
        call.fail(
            ClusterError.OVERLOADED,
            "Refused: shard "
                + context.spec().shard()
                + " has "
                + MAX_OPEN_TRANSACTIONS
                + " open transactions");
        return;
      }
      transaction =
          new OpenTransaction(
              call.connection(),
              request.owner(),
              request.snapshot(),
              commits.getAcknowledgedLimit());
      if (request.earlierReads() instanceof Request.EarlierReads(int firstBatch, long position)) {
        // Their keys are unknown here, so the snapshot can move only past an unchanged shard.
        transaction.snapshot = position;
        transaction.setStatement(request.statement(), transaction.uncertaintyLimit);
        transaction.addRead(firstBatch, KeyRange.ALL_KEYS);
      }
      transactions.put(new TransactionKey(call.connection(), request.owner()), transaction);
    }
    new BatchRun(context, this, transaction, call, request).start();
  }

  private void commit(Call call, Request.Commit request) {
    OpenTransaction transaction = findTransaction(call, request.owner());
    if (transaction != null) {
      transaction.discardWritesFrom(request.firstDiscardedBatch());
      commit(call, transaction, request.commitId(), request.participants(), new byte[0]);
    } else if (commits.hasRecord(request.commitId())) {
      commits.replyWithOutcome(call, request.commitId());
    } else {
      failAsLost(call);
    }
  }

  void commit(
      Call call,
      OpenTransaction transaction,
      TransactionId commitId,
      List<Integer> participants,
      byte[] output) {
    removeTransaction(transaction);
    commits.commit(call, transaction, commitId, participants, output);
  }

  /** Ends {@code transaction}, and answers its running batch, if any, with {@code reply}. */
  void abort(OpenTransaction transaction, Reply reply) {
    if (transaction.running != null) {
      transaction.running.finish(reply);
    }
    close(transaction);
  }

  void close(OpenTransaction transaction) {
    removeTransaction(transaction);
    locks.releaseAll(transaction.owner);
  }

  public void onApplied() {
    commits.onApplied();
  }

  public boolean hasOpenTransaction(Connection connection) {
    return transactions.values().stream()
        .anyMatch(transaction -> transaction.connection.equals(connection));
  }

  public void onConnectionClosed(Connection connection) {
    abortAll(
        transaction -> transaction.connection.equals(connection), new Reply.Unavailable(false));
  }

  /** Holds new transactions back, and returns whether the role may now move to another replica. */
  public boolean prepareTransfer() {
    return transferGate.close() || (transactions.isEmpty() && !commits.isEncoding());
  }

  public void onDeposed() {
    abortAll(_ -> true, new Reply.Unavailable(false));
    commits.onDeposed();
    recovery.stop();
    resolveReports.stop();
  }

  public void runMaintenance(RecoveryBudget recoveryBudget) {
    recovery.queryOverdueTransactions(recoveryBudget.createShare());
    outcomeCollector.collectOutcomes();
    resolveReports.requestMissingReport();
  }

  /** Returns the memory of the open transactions. */
  public long getTransactionBytes() {
    long byteCount = 0;
    for (OpenTransaction transaction : transactions.values()) {
      byteCount += transaction.getMemoryBytes();
    }
    return byteCount;
  }

  /** Returns the memory of the commits that are logged and not yet applied. */
  public long getUnappliedBytes() {
    return commits.getUnappliedBytes();
  }

  /** Rolls back open transactions, largest first, until {@code excessBytes} are free. */
  public void abortLargestTransactions(long excessBytes) {
    if (excessBytes <= 0) {
      return;
    }
    List<OpenTransaction> bySize = new ArrayList<>(transactions.values());
    bySize.sort(Comparator.comparingLong(OpenTransaction::getMemoryBytes));
    while (excessBytes > 0 && !bySize.isEmpty()) {
      OpenTransaction largest = bySize.removeLast();
      excessBytes -= largest.getMemoryBytes();
      abortForMemory(largest);
    }
  }

  void abortForMemory(OpenTransaction transaction) {
    abort(
        transaction,
        new Reply.Failed(
            ClusterError.OVERLOADED,
            "Rolled back: open transactions exceed the memory of the node of shard "
                + context.spec().shard()));
  }

  public LongStream getOpenSnapshots() {
    return transactions.values().stream().mapToLong(transaction -> transaction.snapshot);
  }

  public int getOpenTransactionCount() {
    return transactions.size();
  }

  public int getLockCount() {
    return locks.getCount();
  }

  void recordResult(Reply result) {
    if (result instanceof Reply.Rows rows && rows.page().output().length > MAX_SMALL_RESULT_BYTES) {
      largeResultExpiryNanoTime = context.loop().nanoTime() + LARGE_RESULT_WINDOW_NANOS;
    }
  }

  /**
   * Returns whether batches should wait for a full connection. They do not always, since the probes
   * for a batch's own locks can keep it full.
   */
  boolean hasRecentLargeResult() {
    return context.loop().nanoTime() - largeResultExpiryNanoTime < 0;
  }

  LockTable getLocks() {
    return locks;
  }

  CommitParticipant getCommits() {
    return commits;
  }

  DeadlockDetector getDeadlockDetector() {
    return deadlockDetector;
  }

  /** Returns the open transaction of {@code owner}, or null if it has prepared or ended. */
  @Nullable OpenTransaction findTransaction(LockOwner owner) {
    return owner.connection == null
        ? null
        : transactions.get(new TransactionKey(owner.connection, owner.id));
  }

  private void abortAll(Predicate<OpenTransaction> filter, Reply reply) {
    transactions.values().stream()
        .filter(filter)
        .toList()
        .forEach(transaction -> abort(transaction, reply));
  }

  private @Nullable OpenTransaction findTransaction(Call call, TransactionId owner) {
    return transactions.get(new TransactionKey(call.connection(), owner));
  }

  private void removeTransaction(OpenTransaction transaction) {
    transactions.remove(new TransactionKey(transaction.connection, transaction.owner.id));
    context.loop().getBudgets().bulkTransactions().remove(transaction);
  }

  private void failAsLost(Call call) {
    call.fail(
        ClusterError.CONFLICT,
        "Rolled back: shard "
            + context.spec().shard()
            + " lost the transaction's locks in a failover, a disconnection or a memory shortage; try restarting transaction");
  }
}
