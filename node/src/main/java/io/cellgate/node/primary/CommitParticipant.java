package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.LockMode;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.service.PrepareBudget;
import io.cellgate.node.state.Command;
import io.cellgate.node.state.Intent;
import io.cellgate.node.state.IntentIndex;
import io.cellgate.node.state.ShardState;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A primary's side of the commit protocol for one term: it decides what may be appended, tracks
 * what is appended but not applied, and answers only from applied entries.
 */
final class CommitParticipant {
  /**
   * From a PREPARE to the closed position that covers its transaction's other PREPAREs in this
   * site.
   */
  private static final long CLOSE_DELAY_NANOS = MILLISECONDS.toNanos(10);

  /** The same for PREPAREs in other sites, which follow by half of the usual round trip. */
  private static final long REMOTE_CLOSE_DELAY_NANOS = MILLISECONDS.toNanos(25);

  /** No forced recovery ends this soon after a PREPARE that it discards. */
  private static final long MIN_RECOVERY_NANOS = SECONDS.toNanos(5);

  static final String CHANGED_TABLE_REASON = "a table definition changed during the transaction";

  /** Work that waits for the entry {@code index} to be applied. */
  private record Continuation(long index, long sequence, Runnable onApplied, Runnable onDeposed)
      implements Comparable<Continuation> {
    @Override
    public int compareTo(Continuation other) {
      int order = Long.compare(index, other.index);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  /**
   * An entry that is appended and not applied.
   *
   * @param recordId the transaction whose commit, PREPARE or fence it is, if any
   * @param intent its writes, if any, which take {@code byteCount}
   */
  private record UnappliedEntry(
      long index, @Nullable TransactionId recordId, @Nullable Intent intent, long byteCount) {}

  /**
   * An appended PREPARE with no appended RESOLVE. It holds its locks. {@code writeSet} is null if
   * its values are not in memory.
   */
  private record Unresolved(
      LockOwner owner,
      Command.@Nullable WriteSet writeSet,
      long position,
      Cancellable reservation) {}

  private final NodeContext context;
  private final ShardState state;
  private final LockTable locks;
  private final PrepareBudget prepareBudget;
  private final CommitEncoder encoder;
  private final IntentIndex unapplied = new IntentIndex();
  private final Map<TransactionId, Long> unappliedIndexes = new HashMap<>();
  private final Map<TransactionId, Unresolved> unresolved = new HashMap<>();

  /** Those of {@link #unresolved} that have an appended seal. */
  private final Set<TransactionId> sealedIds = new HashSet<>();

  private final PriorityQueue<Continuation> continuations = new PriorityQueue<>();
  private final Deque<UnappliedEntry> unappliedEntries = new ArrayDeque<>();
  private final PendingReplies pendingReplies;
  private final LongAdder singleShardCommits;
  private final LongAdder prepares;
  private long lastSequence;
  private long unappliedBytes;
  private long appendedWatermark;

  /** At or above the commit of every transaction that has released a lock here. */
  private long releasePosition;

  private boolean deposed;

  /** Starts a term whose first entry is applied, and takes back the locks of all PREPAREs. */
  CommitParticipant(NodeContext context, LockTable locks) {
    this.context = context;
    this.state = context.state();
    this.locks = locks;
    this.prepareBudget = context.loop().getBudgets().ownPrepares();
    this.pendingReplies = new PendingReplies(context.loop());
    this.encoder = new CommitEncoder(context);
    this.appendedWatermark = state.getOutcomes().getWatermark();
    this.singleShardCommits = context.counters().getCounter("node_single_shard_commits_total");
    this.prepares = context.counters().getCounter("node_prepares_total");
    for (ShardState.Prepared prepared : state.getPrepared()) {
      Command.Prepare command = prepared.command();
      LockOwner owner = new LockOwner(command.id(), null);
      List<Write> writes = command.writeSet().writes();
      writes.forEach(write -> locks.grant(write.key(), LockMode.EXCLUSIVE, owner));
      command.lockedKeys().forEach(key -> locks.grant(key, LockMode.EXCLUSIVE, owner));
      command.rangeLocks().forEach(lock -> locks.grant(lock, owner));
      addUnresolved(command, prepared.hasValues(), owner, prepared.intent().getPosition());
      if (state.isSealed(command.id())) {
        sealedIds.add(command.id());
      }
    }
    this.releasePosition = state.getClosedPosition();
  }

  private void addUnresolved(
      Command.Prepare prepare, boolean hasValues, LockOwner owner, long position) {
    Command.WriteSet writeSet = hasValues ? prepare.writeSet() : null;
    owner.connection = null;
    owner.prepare =
        writeSet == null
            ? Intent.createUnreadable(position)
            : new Intent(writeSet.writes(), position, Intent.UNDECIDED, 0);
    Cancellable reservation =
        context
            .loop()
            .holdReservation(
                prepareBudget.reserve(prepare.id(), prepare.getMemoryBytes(), position));
    unresolved.put(prepare.id(), new Unresolved(owner, writeSet, position, reservation));
  }

  long getReleasePosition() {
    return releasePosition;
  }

  /** Makes the next holders of locks follow a commit at {@code position} on other shards. */
  void recordRelease(long position) {
    context.clock().observe(position);
    releasePosition = Math.max(releasePosition, position);
  }

  IntentIndex getUnapplied() {
    return unapplied;
  }

  long getUnappliedBytes() {
    return unappliedBytes + encoder.getTransactionBytes();
  }

  /**
   * Returns whether the commit {@code id} is being encoded. If so, {@code task} runs afterwards.
   */
  boolean tryDeferUntilEncoded(TransactionId id, Runnable task) {
    return encoder.tryDefer(id, task);
  }

  boolean isEncoding() {
    return encoder.getTransactionBytes() > 0;
  }

  /** The next primary starts above this bound, and this one appends above its clock. */
  boolean canServeSnapshot(long snapshot) {
    return snapshot <= getMaxSnapshot();
  }

  /**
   * Returns a position at or above the record of every acknowledged write. The commit position
   * would be too low: a router can learn of a commit from a follower before this primary does.
   */
  long getAcknowledgedLimit() {
    return context.log().getLastAppended().position();
  }

  long getMaxSnapshot() {
    return context.log().getCommitted().position() + ReplicatedLog.LEASE_NANOS;
  }

  boolean hasRecord(TransactionId id) {
    return unappliedIndexes.containsKey(id) || state.findOutcome(id) != null;
  }

  /** Returns whether the watermark alone forbids a commit of {@code id}. */
  boolean isExpired(TransactionId id) {
    return id.position() < appendedWatermark && !hasRecord(id);
  }

  boolean isUnresolved(TransactionId id) {
    return unresolved.containsKey(id);
  }

  /**
   * Appends the commit or PREPARE of {@code transaction}, which is no longer open, and answers
   * {@code call} once it is applied. A commit passes its locks on at once.
   */
  void commit(
      Call call,
      OpenTransaction transaction,
      TransactionId id,
      List<Integer> participants,
      byte[] output) {
    encoder.encodeCommit(
        transaction,
        id,
        participants,
        output,
        encoded -> appendCommit(call, transaction, id, encoded));
  }

  private void appendCommit(
      Call call, OpenTransaction transaction, TransactionId id, CommitEncoder.Encoded encoded) {
    if (deposed) {
      call.reply(new Reply.Unavailable(false));
      return;
    }
    Reply refusal =
        encoded.error() == null
            ? findRefusal(transaction, id, encoded.command())
            : new Reply.Failed(encoded.error());
    LogEntry entry =
        refusal == null
            ? tryAppendRecord(id, encoded.payloads(), transaction.maxRecordPosition)
            : null;
    if (entry == null) {
      locks.releaseAll(transaction.owner);
      call.reply(
          refusal != null
              ? refusal
              : createRollback("the commit was delayed until other shards had freed its locks"));
      return;
    }
    Command.WriteSet writeSet = encoded.writeSet();
    state.getDecoder().recordAppend(entry.getId(), encoded.command());
    if (!(encoded.command() instanceof Command.Prepare)) {
      addUnapplied(
          entry,
          new Intent(writeSet.writes(), entry.position(), entry.position(), entry.index()),
          writeSet);
      releasePosition = entry.position();
      locks.releaseAll(transaction.owner);
      singleShardCommits.increment();
    } else {
      addUnapplied(
          entry,
          new Intent(writeSet.writes(), entry.position(), Intent.UNDECIDED, entry.index()),
          writeSet);
      addUnresolved(
          (Command.Prepare) encoded.command(),
          /* hasValues= */ true,
          transaction.owner,
          entry.position());
      prepares.increment();
      context.loop().schedule(CLOSE_DELAY_NANOS, this::requestRecentClosedPosition);
      context.loop().schedule(REMOTE_CLOSE_DELAY_NANOS, this::requestRecentClosedPosition);
      whenApplied(entry.index(), this::requestRecentClosedPosition, () -> {});
    }
    replyWithOutcome(call, id, collectKeyHashes(transaction));
  }

  /** Returns what the router remembers of a write, so that its later reads see it. */
  private int @Nullable [] collectKeyHashes(OpenTransaction transaction) {
    int maxCount = context.limits().keyLists().maxTransactionKeys();
    if (transaction.writes.size() > maxCount) {
      return null;
    }
    transaction.writes.keySet().forEach(key -> transaction.unreportedKeys.add(key, maxCount));
    return transaction.unreportedKeys.removeAll();
  }

  /**
   * A commit position is that of the last PREPARE on any shard, and a token read at it would wait a
   * round trip for this shard to close it. A shard that has a recent entry sends nothing.
   */
  private void requestRecentClosedPosition() {
    context.log().requestClosedPosition(context.clock().getPosition() - CLOSE_DELAY_NANOS / 2);
  }

  /**
   * Runs in the task that appends {@code command}, since any of this can change during encoding.
   */
  private @Nullable Reply findRefusal(
      OpenTransaction transaction, TransactionId id, Command command) {
    if (hasRecord(id) || id.position() < appendedWatermark) {
      return createRollback("the commit arrived after recovery had fenced it");
    }
    if (hasChangedGuard(transaction)) {
      return createRollback(CHANGED_TABLE_REASON);
    }
    DatabaseException error =
        command instanceof Command.Prepare prepare
            ? prepareBudget.findRefusal(id, prepare.getMemoryBytes(), context.clock().getPosition())
            : null;
    return error == null ? null : new Reply.Failed(error);
  }

  static Reply createRollback(String reason) {
    return new Reply.Failed(
        ClusterError.CONFLICT, "Rolled back: " + reason + "; try restarting transaction");
  }

  /**
   * Returns whether the last logged write to a guarded key has another value, decided or not. An
   * undecided write of the expected value is the DDL that the transaction has seen on another
   * shard.
   */
  boolean hasChangedGuard(OpenTransaction transaction) {
    for (Map.Entry<ByteKey, byte[]> guard : transaction.guards.entrySet()) {
      byte[] key = guard.getKey().bytes();
      IntentIndex.Entry last = unapplied.findLastWrite(key);
      if (last == null) {
        last = state.getInDoubt().findLastWrite(key);
      }
      boolean hasExpectedValue =
          last == null
              ? state
                  .getVersions()
                  .hasKeptValue(key, guard.getValue(), transaction.guardSnapshot, Long.MAX_VALUE)
              : Arrays.equals(last.write().value(), guard.getValue());
      if (!hasExpectedValue) {
        return true;
      }
    }
    return false;
  }

  /**
   * Applies a router's decision, unless its votes may be older than a forced recovery: that of
   * another participant, which led to a seal, or that of this shard, which raised the watermark.
   * {@link InDoubtRecovery} then decides.
   */
  void resolveForRouter(PrimaryRequest.Resolve request) {
    TransactionId id = request.commitId();
    if (deposed || encoder.tryDefer(id, () -> resolveForRouter(request))) {
      return;
    }
    if (!isSealed(id) && id.position() >= appendedWatermark) {
      resolve(id, request.commitPosition());
    }
  }

  /** Logs a fence after the PREPARE of {@code id}, unless it has a RESOLVE. Idempotent. */
  void sealVote(TransactionId id) {
    if (isUnresolved(id) && sealedIds.add(id)) {
      appendFence(id);
    }
  }

  /** Returns whether the PREPARE of {@code id} has an appended seal, and no appended RESOLVE. */
  boolean isSealed(TransactionId id) {
    return sealedIds.contains(id);
  }

  /** Appends the RESOLVE of a decided transaction and passes its locks on. Idempotent. */
  void resolve(TransactionId id, long commitPosition) {
    Unresolved transaction = unresolved.remove(id);
    if (transaction == null) {
      return;
    }
    sealedIds.remove(id);
    // The next writer of these rows must land above their commit position.
    context.clock().observe(commitPosition);
    LogEntry entry = context.log().append(new Command.Resolve(id, commitPosition).encode());
    whenApplied(
        entry.index(), transaction.reservation()::cancel, transaction.reservation()::cancel);
    Command.WriteSet writeSet = transaction.writeSet();
    if (writeSet == null) {
      // The next holder of these locks must find the values, which only the apply loads.
      whenApplied(entry.index(), () -> releaseLocks(transaction, commitPosition), () -> {});
      return;
    }
    if (commitPosition != PrimaryRequest.Resolve.ABORTED) {
      // The outcome is already final, so no reader depends on this entry.
      addUnapplied(
          entry,
          new Intent(writeSet.writes(), transaction.position(), commitPosition, 0),
          writeSet);
    }
    releaseLocks(transaction, commitPosition);
  }

  private void releaseLocks(Unresolved transaction, long commitPosition) {
    releasePosition = Math.max(releasePosition, commitPosition);
    locks.releaseAll(transaction.owner());
    Objects.requireNonNull(transaction.owner().prepare).notifyWaiters();
  }

  void queryStatus(Call call, PrimaryRequest.GetTransactionStatus request) {
    TransactionId id = request.commitId();
    if (deposed) {
      call.reply(new Reply.Unavailable(false));
      return;
    }
    if (encoder.tryDefer(id, () -> queryStatus(call, request))) {
      return;
    }
    if (!hasRecord(id) && !state.getOutcomes().mayBeExpired(id, request.crossShard())) {
      if (request.crossShard() && mayPrecedeRecovery(id)) {
        awaitRecord(id, expireOutcomes(new Command.ExpireOutcomes(id.position() + 1, List.of())));
      } else {
        appendFence(id);
        context.counters().getCounter("node_fences_total").increment();
      }
    }
    replyWithOutcome(call, id);
  }

  /**
   * Returns whether a forced recovery may have discarded a PREPARE of {@code id}. Its watermark can
   * be too low to tell: replicas that recover in isolation have the clock of their old disks.
   */
  private boolean mayPrecedeRecovery(TransactionId id) {
    return RecoveryEpoch.fromTerm(state.getApplied().term()) > 0
        && context.clock().getPosition() - id.position() > MIN_RECOVERY_NANOS;
  }

  /**
   * Answers with the record of {@code id}, which exists, is appended, or is below the watermark.
   */
  void replyWithOutcome(Call call, TransactionId id) {
    replyWithOutcome(call, id, null);
  }

  private void replyWithOutcome(Call call, TransactionId id, int @Nullable [] keyHashes) {
    Reply unknown = new Reply.Unavailable(true);
    replyWhenApplied(
        unappliedIndexes.getOrDefault(id, 0L),
        call,
        () ->
            Objects.requireNonNullElse(state.findOutcome(id), Outcome.EXPIRED)
                .withKeyHashes(keyHashes),
        unknown,
        () -> unknown);
  }

  /**
   * Answers {@code call} once the entry {@code index} is applied, the term ends, or that is
   * overdue.
   */
  void replyWhenApplied(
      long index,
      Call call,
      Supplier<Reply> createReply,
      Reply deposedReply,
      Supplier<Reply> createTimeoutReply) {
    if (index <= state.getApplied().index()) {
      call.reply(createReply.get());
      return;
    }
    Consumer<Reply> sendReply = pendingReplies.addCall(call, createTimeoutReply.get());
    whenApplied(
        index, () -> sendReply.accept(createReply.get()), () -> sendReply.accept(deposedReply));
  }

  void failOverdueCalls() {
    pendingReplies.failOverdueCalls();
  }

  /**
   * Appends {@code command}, refuses the ids below its watermark at once, and returns its index.
   */
  long expireOutcomes(Command.ExpireOutcomes command) {
    appendedWatermark = Math.max(appendedWatermark, command.watermark());
    context.counters().getCounter("node_outcome_horizons_total").increment();
    return context.log().append(command.encode()).index();
  }

  /** Runs {@code onApplied} once the entry {@code index} is applied, at once if it already is. */
  void whenApplied(long index, Runnable onApplied, Runnable onDeposed) {
    if (index <= state.getApplied().index()) {
      onApplied.run();
    } else {
      continuations.add(new Continuation(index, ++lastSequence, onApplied, onDeposed));
    }
  }

  /** Must be called after each applied entry. */
  void onApplied() {
    while (!unappliedEntries.isEmpty()
        && unappliedEntries.getFirst().index() <= state.getApplied().index()) {
      UnappliedEntry entry = unappliedEntries.removeFirst();
      if (entry.recordId() != null) {
        unappliedIndexes.remove(entry.recordId(), entry.index());
      }
      if (entry.intent() != null) {
        unapplied.remove(entry.intent());
        unappliedBytes -= entry.byteCount();
      }
    }
    while (!continuations.isEmpty()
        && continuations.element().index() <= state.getApplied().index()) {
      continuations.remove().onApplied().run();
    }
  }

  boolean isDeposed() {
    return deposed;
  }

  void onDeposed() {
    deposed = true;
    state.getDecoder().discardAppendedCommands();
    unresolved.values().forEach(transaction -> transaction.reservation().cancel());
    while (!continuations.isEmpty()) {
      continuations.remove().onDeposed().run();
    }
  }

  private void appendFence(TransactionId id) {
    awaitRecord(id, context.log().append(new Command.Fence(id).encode()).index());
  }

  /** Only a record of one entry can have a {@code maxPosition}: no fragment may be the last. */
  private @Nullable LogEntry tryAppendRecord(
      TransactionId id, List<byte[]> payloads, long maxPosition) {
    if (payloads.size() > 1 && maxPosition != Long.MAX_VALUE) {
      return null;
    }
    for (int index = 0; index < payloads.size() - 1; index++) {
      context.log().append(payloads.get(index));
    }
    LogEntry entry = context.log().tryAppend(payloads.getLast(), maxPosition);
    if (entry != null) {
      awaitRecord(id, entry.index());
    }
    return entry;
  }

  /** Delays the answers about {@code id} until the entry {@code index} is applied. */
  private void awaitRecord(TransactionId id, long index) {
    unappliedIndexes.put(id, index);
    unappliedEntries.addLast(new UnappliedEntry(index, id, null, 0));
  }

  private void addUnapplied(LogEntry entry, Intent intent, Command.WriteSet writeSet) {
    long byteCount = writeSet.memoryBytes();
    unapplied.add(intent);
    unappliedBytes += byteCount;
    unappliedEntries.addLast(new UnappliedEntry(entry.index(), null, intent, byteCount));
  }
}
