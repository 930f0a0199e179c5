package io.cellgate.replication;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.consensus.Consensus;
import io.cellgate.replication.consensus.LocalReplica;
import io.cellgate.replication.consensus.PeerTable;
import io.cellgate.replication.copy.CopyService;
import io.cellgate.replication.copy.SnapshotOffer;
import io.cellgate.replication.copy.SnapshotOffer.Lookup;
import io.cellgate.replication.health.BulkPacer;
import io.cellgate.replication.health.HealthMonitor;
import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.EntryReader;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts of a {@link RaftLog} that copies use. */
record CopyHost(
    LocalReplica replica,
    Consensus consensus,
    EntryLog log,
    PeerTable peers,
    HealthMonitor health,
    Consumer<EntryId> installationHandler)
    implements CopyService.Host, SnapshotOffer.Shard {
  @Override
  public @Nullable BulkPacer findPacer(String replicaId) {
    ReplicaSpec peer = peers.findSpec(replicaId);
    return peer == null ? null : health.getPeer(peer.nodeId()).getPacer();
  }

  @Override
  public long getReportAgeNanos(ReplicaSpec peer, long now) {
    return health.getPeer(peer.nodeId()).getReportAgeNanos(now);
  }

  @Override
  public EntryId getCommitted() {
    return replica.getApplicable();
  }

  @Override
  public boolean acceptsSnapshot(long term, long index) {
    return consensus.acceptsSnapshot(term, index);
  }

  @Override
  public void onInstalled(EntryId last) {
    installationHandler.accept(last);
  }

  @Override
  public List<ReplicaSpec> getVoters() {
    return replica.getMembership().getConfiguration().voters();
  }

  @Override
  public List<ReplicaSpec> listCurrentFollowers() {
    return consensus.listCurrentFollowers();
  }

  @Override
  public long getRetainedIndex() {
    return log.getContiguousIndex();
  }

  @Override
  public Supplier<Lookup> startLookup(EntryId entry) {
    EntryReader reader = log.createReader();
    return () -> continueLookup(reader, entry);
  }

  private Lookup continueLookup(EntryReader reader, EntryId entry) {
    long index = entry.index();
    if (index <= log.getContiguousIndex() || index > log.getLast().index()) {
      return entry.equals(log.getContiguousBase()) ? Lookup.FOUND : Lookup.MISSING;
    }
    if (!reader.hasEntry(index)) {
      reader.startRead(index);
      return Lookup.READING;
    }
    return reader.takeEntries(index, 1).getFirst().getId().equals(entry)
        ? Lookup.FOUND
        : Lookup.MISSING;
  }
}
