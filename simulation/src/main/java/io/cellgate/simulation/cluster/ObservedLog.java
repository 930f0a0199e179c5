package io.cellgate.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.state.Fragments;
import io.cellgate.replication.ClosedPosition;
import io.cellgate.replication.CommittedHistory;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.HistoryComparison;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.LogTail;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.replication.ReplicationStatus;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.ShardSlot;
import io.cellgate.replication.copy.CopyService;
import io.cellgate.replication.health.BackgroundThrottle;
import io.cellgate.simulation.check.SinglePrimary;
import io.cellgate.simulation.check.SlotMatchesLog;
import io.cellgate.simulation.runtime.Machine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A log that reports its elections, leases and committed entries to {@link SinglePrimary}. */
final class ObservedLog implements ReplicatedLog {
  private final ReplicatedLog log;
  private final ShardSlot slot;
  private final String nodeId;
  private final Machine machine;
  private final SinglePrimary check;
  private final FragmentListener fragmentListener;
  private final Fragments fragments = new Fragments();

  /** Receives each command that was appended as several entries, and the position of the last. */
  @FunctionalInterface
  interface FragmentListener {
    void onCommand(long position, byte[] command);
  }

  private ObservedLog(
      ReplicatedLog log,
      ShardSlot slot,
      String nodeId,
      Machine machine,
      SinglePrimary check,
      FragmentListener fragmentListener) {
    this.fragmentListener = fragmentListener;
    this.log = log;
    this.slot = slot;
    this.nodeId = nodeId;
    this.machine = machine;
    this.check = check;
  }

  static Factory wrap(
      Factory factory,
      String nodeId,
      Machine machine,
      SinglePrimary check,
      FragmentListener fragmentListener) {
    return (listener, snapshots, stored) ->
        new ObservedLog(
            factory.start(
                new ObservedListener(listener, nodeId, machine, check), snapshots, stored),
            listener.getSlot(),
            nodeId,
            machine,
            check,
            fragmentListener);
  }

  @Override
  public boolean hasLease() {
    // Read first, because the process can stall inside the call.
    long highestTerm = check.getHighestTerm(machine.getDetectableTime());
    boolean hasLease = log.hasLease();
    if (hasLease) {
      check.checkLease(nodeId, log.getTerm(), highestTerm);
    }
    return hasLease;
  }

  @Override
  public boolean tryHoldUntilCycle(Runnable task) {
    return log.tryHoldUntilCycle(task);
  }

  private void checkSlot() {
    SlotMatchesLog.checkSlot(nodeId, slot, log);
    check.recordClosedPosition(nodeId, slot.getAppliedPromise());
  }

  @Override
  public boolean prefetchEntry(long index) {
    return log.prefetchEntry(index);
  }

  @Override
  public LogEntry getCommittedEntry(long index) {
    LogEntry entry = log.getCommittedEntry(index);
    ReplicaSpec primary = log.findPrimary();
    if (primary != null) {
      check.recordWinner(primary.id(), log.getTerm());
    }
    check.recordCommitted(nodeId, entry);
    return entry;
  }

  @Override
  public LogEntry append(byte[] payload) {
    return requireNonNull(tryAppend(payload, Long.MAX_VALUE));
  }

  @Override
  public @Nullable LogEntry tryAppend(byte[] payload, long maxPosition) {
    LogEntry entry = log.tryAppend(payload, maxPosition);
    if (entry == null) {
      return null;
    }
    checkSlot();
    List<byte[]> payloads = fragments.add(payload);
    if (payloads != null && payloads.size() > 1) {
      fragmentListener.onCommand(entry.position(), Fragments.join(payloads));
    }
    return entry;
  }

  @Override
  public void requestClosedPosition(long position) {
    log.requestClosedPosition(position);
  }

  @Override
  public void requestEntry() {
    log.requestEntry();
  }

  @Override
  public @Nullable List<LogEntry> findPendingEntries(
      long appliedIndex, long position, int maxCount) {
    return log.findPendingEntries(appliedIndex, position, maxCount);
  }

  @Override
  public ClosedPosition getClosedPosition() {
    ClosedPosition closed = log.getClosedPosition();
    check.recordClosedPosition(nodeId, closed);
    return closed;
  }

  @Override
  public boolean canServeReads() {
    checkSlot();
    return log.canServeReads();
  }

  @Override
  public boolean isVotingSpare() {
    return log.isVotingSpare();
  }

  @Override
  public long getTerm() {
    return log.getTerm();
  }

  @Override
  public int getPrimaryIndex() {
    return log.getPrimaryIndex();
  }

  @Override
  public @Nullable ReplicaSpec findPrimary() {
    return log.findPrimary();
  }

  @Override
  public ShardConfiguration getConfiguration() {
    return log.getConfiguration();
  }

  @Override
  public ShardConfiguration getCommittedConfiguration() {
    return log.getCommittedConfiguration();
  }

  @Override
  public @Nullable String changeConfiguration(ShardConfiguration next) {
    return log.changeConfiguration(next);
  }

  @Override
  public EntryId getLastAppended() {
    return log.getLastAppended();
  }

  @Override
  public EntryId getCommitted() {
    return log.getCommitted();
  }

  @Override
  public CommittedHistory getCommittedHistory() {
    return log.getCommittedHistory();
  }

  @Override
  public HistoryComparison compareHistory(CommittedHistory history) {
    return log.compareHistory(history);
  }

  @Override
  public void compactThrough(EntryId entry) {
    log.compactThrough(entry);
  }

  @Override
  public void transferPrimary(int replicaIndex) {
    log.transferPrimary(replicaIndex);
  }

  @Override
  public void setDraining(boolean draining) {
    log.setDraining(draining);
  }

  @Override
  public void acceptDataLoss(EntryId newestLast, long minEpoch) {
    log.acceptDataLoss(newestLast, minEpoch);
  }

  @Override
  public void abandonGapAbove(EntryId completeLast, long listedPosition) {
    log.abandonGapAbove(completeLast, listedPosition);
  }

  @Override
  public LogTail getTail() {
    return log.getTail();
  }

  @Override
  public CopyService getCopyService() {
    return log.getCopyService();
  }

  @Override
  public BackgroundThrottle getBackgroundThrottle() {
    return log.getBackgroundThrottle();
  }

  @Override
  public ReplicationStatus getStatus() {
    return log.getStatus();
  }

  private record ObservedListener(
      Listener listener, String nodeId, Machine machine, SinglePrimary check) implements Listener {
    @Override
    public ShardSlot getSlot() {
      return listener.getSlot();
    }

    @Override
    public void onElected(long term, long firstIndex) {
      check.recordElection(nodeId, term, machine.getTime());
      listener.onElected(term, firstIndex);
    }

    @Override
    public void onCommit() {
      listener.onCommit();
    }

    @Override
    public void onDeposed() {
      listener.onDeposed();
    }

    @Override
    public boolean prepareTransfer() {
      return listener.prepareTransfer();
    }

    @Override
    public boolean permitsPromotion(long configurationVersion) {
      return listener.permitsPromotion(configurationVersion);
    }

    @Override
    public void onFreshnessProof(long nanoTime, long index) {
      listener.onFreshnessProof(nanoTime, index);
    }
  }
}
