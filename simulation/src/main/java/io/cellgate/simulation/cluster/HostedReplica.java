package io.cellgate.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.NodeStatus;
import io.cellgate.node.Replica;
import io.cellgate.replication.ReplicationStatus;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.SimulatedEngineFiles;
import io.cellgate.simulation.runtime.SimulatedProcess;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replica of a shard, across all restarts of the {@link SimulatedNode} that hosts it. */
public final class HostedReplica {
  private record Instance(SimulatedProcess process, Replica replica) {}

  private final SimulatedNode node;
  private final ReplicaSpec spec;
  private final int indexInNode;
  private @Nullable Instance instance;
  private boolean everStarted;
  private boolean lostData;

  /** The last index that a revert with memory has made the replica forget, or -1. */
  private long forgottenIndex = -1;

  /** The replica's term just before that revert. No forgotten entry has a later one. */
  private long forgottenTerm;

  private boolean hadCorruptedEngine;

  HostedReplica(SimulatedNode node, ReplicaSpec spec, int indexInNode) {
    this.node = node;
    this.spec = spec;
    this.indexInNode = indexInNode;
  }

  public SimulatedNode getNode() {
    return node;
  }

  public Machine getMachine() {
    return node.getMachine();
  }

  ReplicaSpec getSpec() {
    return spec;
  }

  public int getShard() {
    return spec.shard();
  }

  public SimulatedEngineFiles getEngineFiles() {
    return node.getData().getEngine(indexInNode);
  }

  /** Returns the replica's status, or null unless it is running. */
  public @Nullable NodeStatus findStatus() {
    return instance != null && instance.process().isRunning()
        ? instance.replica().getStatus()
        : null;
  }

  /** Runs {@code action} on the node's event loop, if it is up. */
  public void execute(Consumer<Replica> action) {
    Instance current = instance;
    if (current != null) {
      current.process().execute(() -> action.accept(current.replica()));
    }
  }

  /**
   * Makes the engine report corruption after {@code operationCount} operations, until cancelled.
   */
  public Cancellable corruptEngine(int operationCount) {
    hadCorruptedEngine = true;
    return getEngineFiles().corruptAfter(operationCount);
  }

  boolean hasEverStarted() {
    return everStarted;
  }

  boolean hasHadCorruptedEngine() {
    return hadCorruptedEngine;
  }

  /** Returns whether the replica is about to lose data, or has and was not seen verified since. */
  public boolean isMissingData() {
    if (lostData) {
      NodeStatus status = findStatus();
      lostData =
          status == null || !status.replication().verified() || !hasPassedForgottenEntries(status);
    }
    return lostData || getEngineFiles().isCorrupted();
  }

  /**
   * An uncommitted tail can be discarded, so that an idle log never reaches {@link
   * #forgottenIndex}. An applied entry of a later term follows each forgotten one that commits.
   */
  private boolean hasPassedForgottenEntries(NodeStatus status) {
    ReplicationStatus log = status.replication();
    return status.appliedIndex() > forgottenIndex
        || (log.lastTerm() > forgottenTerm && status.appliedIndex() == log.lastIndex());
  }

  /** Records that the replica has stopped, and lacks data at its next start. */
  void recordDataLoss() {
    instance = null;
    lostData = true;
  }

  /** Precedes a revert of the running replica, which then counts as an old disk. */
  void recordRevert() {
    ReplicationStatus status = requireNonNull(findStatus()).replication();
    forgottenIndex = status.lastIndex();
    forgottenTerm = status.term();
    lostData = true;
    node.cluster.getPrimaryCheck(getShard()).recordRevert(spec.id(), forgottenTerm, forgottenIndex);
  }

  void recordStart(SimulatedProcess process, Replica replica) {
    instance = new Instance(process, replica);
    everStarted = true;
  }

  @Override
  public String toString() {
    return spec.id();
  }
}
