package io.cellgate.node;

import static io.cellgate.transport.MalformedMessageException.decodeMessage;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.CoalescedTimer;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.node.primary.PrimaryTerm;
import io.cellgate.node.primary.RecoveryBudget;
import io.cellgate.node.read.ChangeService;
import io.cellgate.node.read.ReadService;
import io.cellgate.node.read.RetainedSnapshots;
import io.cellgate.node.read.SnapshotReads;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.LoggedOutcomeMemory;
import io.cellgate.node.service.MemoryBudget;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.service.ReplicaScope;
import io.cellgate.node.service.RequestMemory;
import io.cellgate.node.service.SliceQueue;
import io.cellgate.node.state.EntryDecoder;
import io.cellgate.node.state.Fragments;
import io.cellgate.node.state.ShardState;
import io.cellgate.node.state.StateTransfer;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.storage.Engine;
import io.cellgate.transport.Connection;
import io.cellgate.transport.MalformedMessageException;
import io.cellgate.transport.Network;
import io.cellgate.transport.Service;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.ReplicaReport;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one shard: applies the log, and serves reads and transactions, on one event loop.
 */
public final class Replica {
  private static final long APPLY_SLICE_NANOS = MICROSECONDS.toNanos(250);
  private static final int MAX_ENTRIES_PER_SLICE = 1024;

  /**
   * Maintenance runs in a row that must find the apply behind. A large transaction puts every
   * replica behind for a moment, and a transfer would only roll back the open transactions.
   */
  private static final int MAX_LAGGING_RUNS = 10;

  private static final long NOT_ELECTED = Long.MAX_VALUE;

  private final Supplier<Topology> topology;
  private final MembershipView membership;
  private final Network network;
  private final ReplicaScope loop;
  private final ShardState state;
  private final StateTransfer transfer;
  private final ReplicatedLog log;
  private final NodeContext context;
  private final ReadService reads;
  private final ChangeService changeService;
  private final SnapshotReads snapshotReads;
  private final EngineWriter engineWriter;
  private final DecodingPermit decodingPermit;
  private final NodeReporter reporter;
  private final RequestMemory requestMemory;
  private final MemoryBudget.Account outcomeMemory;
  private final SliceQueue primaryQueue;
  private final SliceQueue applyQueue;
  private final Runnable applyTask;
  private final RecoveryBudget recoveryBudget;
  private final Runnable maintenanceTask;
  private final CoalescedTimer maintenanceTimer;
  private @Nullable PrimaryTerm primary;

  /** The first entry of the term that this replica was elected for and has not started serving. */
  private long firstIndexOfTerm = NOT_ELECTED;

  private boolean applyScheduled;
  private boolean maintenanceScheduled;
  private long applyDelayNanos;
  private boolean draining;
  private boolean primaryEligible = true;
  private int laggingRunCount;

  Replica(
      NodeResources node,
      ReplicaScope scope,
      ReplicaSpec spec,
      Network endpoint,
      Engine engine,
      ReplicatedLog.Factory logFactory) {
    PositionClock clock = node.clock();
    NodeLimits limits = node.limits();
    this.topology = node.topology();
    this.network = scope.guardNetwork(endpoint);
    this.loop = scope;
    this.applyQueue = node.applyQueue();
    this.applyTask = scope.guardTask(this::applySlice);
    this.recoveryBudget = node.recoveryBudget();
    this.maintenanceTask = scope.guardTask(this::runMaintenance);
    this.state =
        new ShardState(
            engine,
            node.rowCache(),
            scope.openAccount(node.budgets().preparedWrites()),
            new EntryDecoder(limits.getMaxInlineCodecBytes(), this::decodeInBackground));
    clock.observe(state.getClosedPosition());
    state.getProofs().trackMissedTime(clock);
    this.transfer = new StateTransfer(loop, engine, state, this::scheduleApply);
    this.log = logFactory.start(new LogListener(), transfer, state.getApplied());
    this.membership = new MembershipView(spec, log, topology.get());
    this.context =
        new NodeContext(
            spec,
            loop,
            clock,
            log,
            state,
            scope.openAccount(node.budgets().history()),
            new LoggedOutcomeMemory(
                scope.openAccount(node.budgets().recentLoggedOutcomes()),
                scope.openAccount(node.budgets().loggedOutcomes()),
                limits.outcomeRetentionNanos()),
            scope.openAccount(node.budgets().probeVisits()),
            node.transactionGrowth(),
            node.programs(),
            node.primaryQueue(),
            limits,
            node.counters(),
            log.isVerified());
    RetainedSnapshots retainedSnapshots = new RetainedSnapshots(context, engine);
    this.reads = new ReadService(context, node.readQueue(), retainedSnapshots);
    this.changeService = node.changeService();
    changeService.addReplica(spec.shard(), reads);
    this.snapshotReads =
        new SnapshotReads(context, retainedSnapshots, reads, engine, network, topology);
    this.engineWriter = new EngineWriter(context, engine, transfer, applyQueue, retainedSnapshots);
    this.decodingPermit = new DecodingPermit(scope, this::scheduleApply);
    this.reporter = node.reporter();
    this.primaryQueue = node.primaryQueue();
    this.requestMemory = new RequestMemory(scope.openAccount(node.budgets().requests()));
    this.outcomeMemory = scope.openAccount(node.budgets().commitOutcomes());
    this.maintenanceTimer = node.maintenanceTimer();
    setReportSource(this::createReport);
    network.listen(Service.SHARD, RequestHandler::new);
  }

  public NodeStatus getStatus() {
    NodeStatus.Role role =
        !log.isVerified() || (primary == null && !reads.isReadable())
            ? NodeStatus.Role.RECOVERING
            : primary != null ? NodeStatus.Role.PRIMARY : NodeStatus.Role.REPLICA;
    long position = context.clock().getPosition();
    List<NodeStatus.InDoubt> inDoubt =
        state.getPrepared().stream()
            .map(prepared ->
                new NodeStatus.InDoubt(
                    prepared.command().id().toString(),
                    prepared.command().participants(),
                    position - prepared.intent().getPosition()))
            .toList();
    return new NodeStatus(
        role,
        state.getApplied().index(),
        state.getClosedPosition(),
        position - state.getClosedPosition(),
        state.getProofs().getAgeNanos(loop.nanoTime()),
        reads.isReadable(),
        reads.getServedCount(),
        state.getVersions().getMemoryBytes(),
        reads.getWaitingCount(),
        primary == null ? 0 : primary.getOpenTransactionCount(),
        primary == null ? 0 : primary.getLockCount(),
        state.getOutcomes().getLogged().size(),
        snapshotReads.getStatuses(),
        inDoubt,
        log.getStatus());
  }

  /** Returns the wait-for edges to lock holders that probes have listed in this primary term. */
  public long getListedEdgeCount() {
    return primary == null ? 0 : primary.getListedEdgeCount();
  }

  /** Injects lag: entries are applied only once they are {@code delayNanos} old. 0 removes it. */
  public void setApplyDelay(long delayNanos) {
    applyDelayNanos = delayNanos;
    scheduleApply();
  }

  /** While draining, this replica still replicates, but takes no reads and no primary role. */
  public void setDraining(boolean draining) {
    this.draining = draining;
  }

  /** While not {@code eligible}, this replica is primary only if no other replica can be. */
  public void setPrimaryEligible(boolean eligible) {
    primaryEligible = eligible;
    scheduleMaintenance();
  }

  public void transferPrimary(int replicaIndex) {
    log.transferPrimary(replicaIndex);
  }

  /** Returns the shard's committed configuration if this replica serves as its primary, or null. */
  public @Nullable ShardConfiguration findCommittedConfiguration() {
    return primary != null && log.hasLease() ? log.getCommittedConfiguration() : null;
  }

  /** Returns the number of forced recoveries that this replica has applied. */
  public long getRecoveryEpoch() {
    return RecoveryEpoch.fromTerm(state.getApplied().term());
  }

  public List<RetainedSnapshotStatus> getRetainedSnapshots() {
    return snapshotReads.getStatuses();
  }

  /** See {@link ReplicatedLog#changeConfiguration}. */
  public @Nullable String changeConfiguration(ShardConfiguration next) {
    return log.changeConfiguration(next);
  }

  /** See {@link Node#discardCommitVotes}. */
  public void discardCommitVotes() {
    runAsPrimary(PrimaryTerm::discardCommitVotes);
  }

  /** See {@link ReplicatedLog#acceptDataLoss}. */
  public void acceptDataLoss(EntryId newestLast, long minEpoch) {
    log.acceptDataLoss(newestLast, minEpoch);
  }

  /** Ends all work, and runs {@code onStopped} once the engine can be closed. */
  void stop(Runnable onStopped) {
    setReportSource(() -> ReplicaReport.DOWN);
    changeService.removeReplica(context.spec().shard());
    loop.stop(onStopped);
  }

  long getTransactionBytes() {
    return primary == null ? 0 : primary.getTransactionBytes();
  }

  /** Runs {@code action} if this replica is a primary. */
  void runAsPrimary(Consumer<PrimaryTerm> action) {
    loop.runTask(() -> {
      if (primary != null) {
        action.accept(primary);
      }
    });
  }

  private void setReportSource(Supplier<ReplicaReport> source) {
    ReplicaSpec spec = context.spec();
    reporter.addReplica(spec.shard(), topology.get().getReplicaNumber(spec), source);
  }

  private ReplicaReport createReport() {
    return new ReplicaReport(
        !draining && !membership.isRemoved() && reads.isReadable(),
        log.getTerm(),
        membership.getPrimaryNumber(),
        Math.max(log.getLastAppended().position(), log.getClosedPosition().position()),
        state.getClosedPosition(),
        state.getResolvedPosition(),
        getRecoveryEpoch());
  }

  private void scheduleApply() {
    if (!applyScheduled) {
      applyScheduled = true;
      applyQueue.enqueue(applyTask);
    }
  }

  private <T> void decodeInBackground(Supplier<T> work, Consumer<T> callback) {
    loop.executeBlocking(
        work::get,
        callback.andThen(_ -> {
          decodingPermit.releaseIfGranted();
          scheduleApply();
        }));
  }

  private void continueApplyLater() {
    applyScheduled = true;
    loop.executeAfterIo(() -> applyQueue.enqueue(applyTask));
  }

  private void applySlice() {
    applyScheduled = false;
    long start = loop.nanoTime();
    int entryCount = 0;
    while (applyNextEntry()) {
      if (++entryCount == MAX_ENTRIES_PER_SLICE || loop.nanoTime() - start > APPLY_SLICE_NANOS) {
        // Replaying a long log would otherwise fill memory between two maintenance runs.
        engineWriter.evictHistory(primary);
        continueApplyLater();
        break;
      }
    }
    if (!state.isDecoding()) {
      decodingPermit.releaseIfGranted();
    }
    // While the history is over its limit, almost every entry makes a new backlog.
    if (!transfer.isInstalling() && engineWriter.evictBacklog() && !applyScheduled) {
      continueApplyLater();
    }
    if (state.applyClosedPosition(log.getClosedPosition()) || entryCount > 0) {
      reads.onProgress();
      reporter.reportProgress();
    }
    recordHistoryMemory();
    maintenanceTimer.runIfDue();
  }

  private void recordHistoryMemory() {
    context
        .historyMemory()
        .setUsedBytes(
            state.getVersions().getMemoryBytes()
                + (primary == null ? 0 : primary.getUnappliedBytes()));
    context.loggedOutcomeMemory().recordUsage(state.getOutcomes(), loop.nanoTime());
    engineWriter.recordBacklog();
  }

  private boolean applyNextEntry() {
    long index = state.getApplied().index() + 1;
    if (transfer.isInstalling()
        || index > log.getCommitted().index()
        || engineWriter.isApplyBlocked()) {
      return false;
    }
    LogEntry entry = findNextEntry();
    if (entry == null
        || (applyDelayNanos > 0
            && context.clock().getPosition() - entry.position() < applyDelayNanos)) {
      return false;
    }
    if (state.findUnfinishedEntry() == null
        && Fragments.isLastFragment(entry.payload())
        && !decodingPermit.tryAcquire()) {
      return false;
    }
    if (!state.apply(entry)) {
      if (!state.isDecoding()) {
        continueApplyLater();
      }
      return false;
    }
    state
        .getOutcomes()
        .expireSingleShardBelow(entry.position() - context.limits().outcomeRetentionNanos());
    state.getOutcomes().limitSingleShardMemory(outcomeMemory);
    engineWriter.recordApplied(entry);
    if (primary != null) {
      primary.onApplied();
    } else if (index >= firstIndexOfTerm) {
      primary = new PrimaryTerm(context, topology, network, requestMemory);
    }
    return true;
  }

  /** Returns null while the next committed entry is read from the disk. */
  private @Nullable LogEntry findNextEntry() {
    // The log would read a large entry from disk again.
    LogEntry unfinished = state.findUnfinishedEntry();
    long index = state.getApplied().index() + 1;
    return unfinished != null || !log.prefetchEntry(index)
        ? unfinished
        : log.getCommittedEntry(index);
  }

  void scheduleMaintenance() {
    if (!maintenanceScheduled) {
      maintenanceScheduled = true;
      applyQueue.enqueue(maintenanceTask);
    }
  }

  private void runMaintenance() {
    maintenanceScheduled = false;
    recordHistoryMemory();
    if (!transfer.isInstalling()) {
      engineWriter.evictHistory(primary);
      engineWriter.flushIfDue();
    }
    if (state.getApplied().index() < log.getCommitted().index()) {
      scheduleApply();
    }
    // A primary acknowledges a write only after applying it, so a slow applier gives up the role.
    laggingRunCount = isApplyBehind() ? Math.min(laggingRunCount + 1, MAX_LAGGING_RUNS) : 0;
    log.setDraining(draining || !primaryEligible || membership.isOutgoing() || isApplyLagging());
    if (primary != null) {
      primary.runMaintenance(recoveryBudget);
    }
    reads.expire();
    snapshotReads.runMaintenance(primary != null);
  }

  private boolean isApplyLagging() {
    return laggingRunCount == MAX_LAGGING_RUNS;
  }

  private boolean isApplyBehind() {
    if (transfer.isInstalling() || state.getApplied().index() >= log.getCommitted().index()) {
      return false;
    }
    LogEntry next = findNextEntry();
    long position = next == null ? state.getApplied().position() : next.position();
    return log.getCommitted().position() - position > ReplicatedLog.LEASE_NANOS;
  }

  private final class LogListener implements ReplicatedLog.Listener {
    @Override
    public void onCommit() {
      scheduleApply();
    }

    @Override
    public void onClosedPosition() {
      // An entry that is not applied yet has an apply task, which then adopts the position.
      if (!transfer.isInstalling() && state.applyClosedPosition(log.getClosedPosition())) {
        reads.onProgress();
        reporter.reportProgress();
      }
    }

    @Override
    public void onElected(long term, long firstIndex) {
      firstIndexOfTerm = firstIndex;
    }

    @Override
    public void onDeposed() {
      firstIndexOfTerm = NOT_ELECTED;
      PrimaryTerm ended = primary;
      primary = null;
      if (ended != null) {
        loop.runTask(ended::onDeposed);
      }
    }

    @Override
    public boolean prepareTransfer() {
      return primary == null || isApplyLagging() || primary.prepareTransfer();
    }

    @Override
    public boolean permitsPromotion(long configurationVersion) {
      return snapshotReads.permitsPromotion(configurationVersion);
    }

    @Override
    public void onFreshnessProof(long nanoTime, long index) {
      state.getProofs().add(nanoTime, index);
      state.getProofs().advanceTo(state.getApplied().index());
    }
  }

  private final class RequestHandler implements Connection.Handler {
    private final Connection connection;

    RequestHandler(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onMessage(ByteReader message) {
      NodeLink.Envelope envelope = decodeMessage(message, NodeLink.Envelope::readFrom);
      long requestId = envelope.requestId();
      Runnable releaseMemory = requestMemory.tryReserve(message.getRemaining());
      if (releaseMemory == null) {
        new Call(connection, requestId, context.clock(), () -> {})
            .fail(
                ClusterError.OVERLOADED,
                "Refused: replica " + context.spec().id() + " holds too many large requests");
        return;
      }
      Request decoded;
      try {
        decoded =
            decodeMessage(
                message,
                reader -> Request.readFrom(reader).checkReceiver(topology.get(), context.spec()));
      } catch (MalformedMessageException e) {
        releaseMemory.run();
        throw e;
      }
      context.clock().observe(envelope.position());
      Call call = new Call(connection, requestId, context.clock(), releaseMemory);
      switch (decoded) {
        case Request.AtCut request -> reads.submit(call, request);
        case Request.ForRetainedSnapshot request ->
            snapshotReads.handle(call, request, primary != null);
        case Request.GetChanges request -> call.reply(changeService.listChanges(request));
        case Request.GetLastPosition _ -> reads.sendLastPosition(call);
        case Request.GetClock _ ->
            call.reply(
                reads.isReadable() ? new Reply.CurrentClock() : new Reply.Unavailable(false));
        case Request.RetainHistory retain -> engineWriter.retainHistory(retain.snapshot());
        case Request.Committed committed ->
            state.recordCommit(committed.commitId(), committed.commitPosition());
        case Request.InDoubt _ ->
            call.fail(ClusterError.INTERNAL, "The request is for a router, not for a node");
        case Request.ForPrimary request ->
            primaryQueue.submit(loop.guardTask(() -> handleAsPrimary(call, request)));
      }
    }

    private void handleAsPrimary(Call call, Request.ForPrimary request) {
      if (primary == null) {
        call.reply(new Reply.Unavailable(false));
      } else {
        primary.handle(call, request);
      }
    }

    @Override
    public void onClose() {
      // Behind the connection's queued requests, whose transactions it must end too.
      primaryQueue.submit(
          loop.guardTask(() -> {
            if (primary != null) {
              primary.onConnectionClosed(connection);
            }
          }));
    }

    @Override
    public boolean isIdle() {
      return primary == null || !primary.hasOpenTransaction(connection);
    }
  }
}
