package io.cellgate.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.clock.ClockAlarm;
import io.cellgate.replication.clock.ClockMonitor;
import io.cellgate.replication.clock.ClockProbe;
import io.cellgate.replication.consensus.Consensus;
import io.cellgate.replication.consensus.ConsensusHost;
import io.cellgate.replication.consensus.LocalReplica;
import io.cellgate.replication.consensus.RaftMessage;
import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.LogStore;
import io.cellgate.replication.log.RollbackRecord;
import io.cellgate.replication.peer.ClosedPositionExchange;
import io.cellgate.replication.peer.PeerLinks;
import io.cellgate.replication.peer.SnapshotReceiver;
import io.cellgate.replication.peer.SnapshotSender;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Service;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Runs {@link Consensus} on an event loop, and connects it to the disk and the other replicas. */
public final class RaftLog implements ReplicatedLog {
  /** Leaves room in a message for the smaller entries that share it. */
  public static final int MAX_PAYLOAD_BYTES = Connection.MAX_MESSAGE_BYTES - (2 << 20);

  /** Polls are at most this far apart, so that a longer gap shows a stall of this process. */
  private static final long MAX_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** A timer that would fire more than this before its deadline is moved, to save its wake-up. */
  private static final long MAX_TIMER_LEAD_NANOS = MILLISECONDS.toNanos(50);

  /** A prime that spreads the hash codes of similar node ids over the idle interval. */
  private static final long TIMER_PHASE_MULTIPLIER = 37_000_003;

  private final ReplicationEnvironment environment;
  private final ReplicationOptions options;
  private final EventLoop loop;
  private final SnapshotStore snapshots;
  private final EntryLog log;
  private final int shard;
  private final LogStore store;
  private final RollbackRecord rollbackRecord;
  private final ClockMonitor clockMonitor;
  private final RevertGuard revertGuard;
  private final PeerLinks links;
  private final LocalReplica replica;
  private final Consensus consensus;
  private final Consumer<HistoryConflictException> onConflict;
  private boolean stopped;
  private boolean pollRequested;
  private long latestPollTime = Long.MAX_VALUE;
  private Cancellable timer = Cancellable.NONE;
  private long timerDeadline = Long.MAX_VALUE;

  RaftLog(
      NodeReplication node,
      ReplicationEnvironment environment,
      Listener listener,
      SnapshotStore snapshots,
      EntryId stored) {
    this.environment = environment;
    this.options = node.options;
    this.loop = environment.loop();
    this.snapshots = snapshots;
    this.rollbackRecord = node.rollbackRecord;
    this.clockMonitor = node.clockMonitor;
    this.onConflict = conflict -> node.reportConflict(environment.node(), this, conflict);
    this.shard = environment.node().shard();
    store = node.log.getStore(shard);
    log = new EntryLog(store, options, stored);
    replica =
        new LocalReplica(
            environment.getReplicaIds(),
            environment.getReplicaSites(),
            environment.getReplicaIndex(),
            log,
            environment.clock(),
            new Host(),
            listener);
    replica.resumeAfter(stored);
    if (rollbackRecord.isVerified(shard)) {
      replica.markVerified();
    }
    consensus = new Consensus(replica, options, environment.counters());
    links = new PeerLinks(environment, node.prober, new Receiver());
    List<String> peerNodeIds =
        environment.topology().getReplicas(shard).stream()
            .filter(spec -> !spec.equals(environment.node()))
            .map(ReplicaSpec::nodeId)
            .toList();
    revertGuard = new RevertGuard(clockMonitor, peerNodeIds, replica, consensus);
  }

  void start() {
    store.attach(log, new StoreOwner());
    SnapshotReceiver receiver =
        new SnapshotReceiver(
            environment.getReplicaIds(), snapshots, consensus::acceptsSnapshot, this::onInstalled);
    environment.network().listen(Service.SNAPSHOT, receiver::accept);
    revertGuard.checkEvidence(loop.nanoTime());
    environment
        .closedPositions()
        .setReplica(
            environment.node().shard(),
            new ClosedPositionExchange.Member(consensus, revertGuard::isTrusted));
    links.start();
    requestPoll();
  }

  /** Steps down and leaves the shard for good. The listener hears nothing after this call. */
  void stop() {
    stopped = true;
    timer.cancel();
    consensus.startIncarnation();
    environment.closedPositions().setReplica(shard, null);
    links.stop();
  }

  void onAlarm(ClockAlarm alarm) {
    revertGuard.onAlarm(alarm, loop.nanoTime());
    requestPoll();
  }

  private void onInstalled(EntryId last) {
    if (stopped) {
      return;
    }
    environment.counters().getCounter("replication_snapshots_installed_total").increment();
    replica.resumeAfter(last);
    requestPoll();
  }

  /** Defers the poll to the end of this loop iteration, which batches its sends and its fsync. */
  private void requestPoll() {
    if (!pollRequested) {
      pollRequested = true;
      loop.execute(() -> {
        pollRequested = false;
        pollConsensus();
      });
    }
  }

  private void pollConsensus() {
    if (stopped) {
      return;
    }
    long now = loop.nanoTime();
    if (!revertGuard.checkEvidence(now)) {
      schedulePoll(now + MAX_TIMER_LEAD_NANOS);
      return;
    }
    // Votes, acknowledgements and commits happen only within a poll, so the rollback-detection
    // record precedes them.
    updateRollbackRecord(now);
    if (now > latestPollTime) {
      consensus.onStall(now - latestPollTime);
    }
    latestPollTime = now + MAX_POLL_INTERVAL_NANOS;
    long deadline = Math.min(consensus.poll(), latestPollTime);
    updateRollbackRecord(now);
    if (!consensus.isHoldingBatch()) {
      store.flush();
    }
    schedulePoll(deadline);
  }

  private void schedulePoll(long deadline) {
    if (deadline < timerDeadline || deadline - MAX_TIMER_LEAD_NANOS > timerDeadline) {
      timer.cancel();
      timerDeadline = deadline;
      timer = loop.schedule(Math.max(0, deadline - loop.nanoTime()), this::onTimer);
    }
  }

  private void onTimer() {
    timerDeadline = Long.MAX_VALUE;
    // After a pause, messages that have already arrived must be handled before any timeout.
    requestPoll();
  }

  private void updateRollbackRecord(long now) {
    rollbackRecord.setVerified(shard, replica.isVerified() && !revertGuard.isPaused());
    rollbackRecord.update(now, clockMonitor);
  }

  @Override
  public LogEntry append(byte[] payload) {
    if (payload.length > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payload has %d bytes; the limit is %d".formatted(payload.length, MAX_PAYLOAD_BYTES));
    }
    requestPoll();
    return consensus.append(payload);
  }

  @Override
  public void requestClosedPosition(long position) {
    if (position > log.getLast().position()) {
      consensus.requestProgress(position, false);
      requestPoll();
    }
  }

  @Override
  public void requestEntry() {
    consensus.requestProgress(0, true);
    requestPoll();
  }

  @Override
  public ClosedPosition getClosedPosition() {
    return replica.getClosedPosition();
  }

  @Override
  public boolean hasLease() {
    return consensus.hasLease() && !revertGuard.isPaused();
  }

  @Override
  public boolean isVerified() {
    return replica.isVerified();
  }

  @Override
  public long getTerm() {
    return log.getTerm();
  }

  @Override
  public int getPrimaryIndex() {
    return consensus.getPrimaryIndex();
  }

  @Override
  public EntryId getLastAppended() {
    return log.getLast();
  }

  @Override
  public EntryId getCommitted() {
    return replica.getCommitted();
  }

  @Override
  public LogEntry getCommittedEntry(long index) {
    return replica.pullEntry(index);
  }

  @Override
  public void compactThrough(EntryId entry) {
    if (!stopped) {
      log.compactThrough(entry);
    }
  }

  @Override
  public void transferPrimary(int replicaIndex) {
    consensus.transferPrimary(replicaIndex);
    requestPoll();
  }

  @Override
  public void setDraining(boolean draining) {
    replica.setDraining(draining);
    requestPoll();
  }

  @Override
  public void acceptDataLoss(EntryId newestLast) {
    // An alarm withdraws the acceptance, so an empty node's position clock must jump first.
    environment.clock().observe(newestLast.position());
    revertGuard.checkEvidence(loop.nanoTime());
    replica.acceptDataLoss(newestLast);
  }

  @Override
  public ReplicationStatus getStatus() {
    String diskProblem = store.describeStall();
    return new ReplicationStatus(
        getTerm(),
        getPrimaryIndex(),
        isVerified(),
        !log.isInitialized(),
        replica.isDraining(),
        getCommitted().index(),
        log.getLast().term(),
        log.getLast().index(),
        diskProblem.isEmpty() ? consensus.describeProblem() : diskProblem);
  }

  private final class Receiver implements PeerLinks.Receiver {
    @Override
    public void onMessage(int sender, RaftMessage message) {
      // A paused replica drops the message, as the network may.
      if (!stopped && revertGuard.checkEvidence(loop.nanoTime())) {
        try {
          consensus.onMessage(sender, message);
        } catch (HistoryConflictException conflict) {
          stopped = true;
          loop.execute(() -> onConflict.accept(conflict));
        }
      }
      requestPoll();
    }

    @Override
    public void onProbe(int sender, ClockProbe probe) {
      String peerId = environment.getNodeId(sender);
      long now = loop.nanoTime();
      revertGuard.checkEvidence(now);
      switch (probe) {
        case ClockProbe.Request request -> {
          updateRollbackRecord(now);
          links.send(sender, clockMonitor.answerRequest(peerId, request, now));
        }
        case ClockProbe.Response response -> clockMonitor.recordResponse(peerId, response);
      }
      revertGuard.checkEvidence(now);
      requestPoll();
    }
  }

  private final class StoreOwner implements LogStore.Owner {
    @Override
    public void onDurable() {
      pollConsensus();
    }

    @Override
    public long getNeededIndex() {
      return consensus.getNeededIndex();
    }
  }

  private final class Host implements ConsensusHost {
    @Override
    public long nanoTime() {
      return loop.nanoTime();
    }

    @Override
    public long getTimerPhase() {
      return environment.node().nodeId().hashCode() * TIMER_PHASE_MULTIPLIER;
    }

    @Override
    public boolean sharesLog() {
      return environment.topology().getHostedReplicas(environment.node().nodeId()).size() > 1;
    }

    @Override
    public RandomGenerator getRandom() {
      return loop.getRandom();
    }

    @Override
    public boolean isConnected(int peer) {
      return links.isConnected(peer);
    }

    @Override
    public boolean isWritable(int peer) {
      return links.isWritable(peer);
    }

    @Override
    public void send(int peer, RaftMessage message) {
      links.send(peer, message);
    }

    @Override
    public SnapshotTransfer sendSnapshot(int peer, long term) {
      return new SnapshotSender(
          environment,
          snapshots.openSource(),
          environment.getReplicaIds().get(peer),
          term,
          options.catchUpBytesPerSecond());
    }

    @Override
    public boolean isOnlyReplicaInSite() {
      return environment.isOnlyReplicaInSite();
    }

    @Override
    public boolean isDiskStalled() {
      return !store.describeStall().isEmpty();
    }
  }
}
