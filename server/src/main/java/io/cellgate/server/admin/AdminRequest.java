package io.cellgate.server.admin;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.cellgate.replication.EntryId;
import io.cellgate.server.config.Faults;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.sql.metadata.ActivityTable;
import io.cellgate.transport.netty.ClusterGeneration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A JSON message on {@code Service.ADMIN}. Each is answered in order by an {@link AdminReply}. Any
 * cluster member may send those that are {@link FromAnyMember}; all else is for the operator only.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(AdminRequest.GetStatus.class),
  @JsonSubTypes.Type(AdminRequest.ConfirmCatalog.class),
  @JsonSubTypes.Type(AdminRequest.ReadActivity.class),
  @JsonSubTypes.Type(AdminRequest.SyncPlacement.class),
  @JsonSubTypes.Type(AdminRequest.StartMoves.class),
  @JsonSubTypes.Type(AdminRequest.DeleteReplicas.class),
  @JsonSubTypes.Type(AdminRequest.CompareHistories.class),
  @JsonSubTypes.Type(AdminRequest.Repair.class),
  @JsonSubTypes.Type(AdminRequest.SetResizeLock.class),
  @JsonSubTypes.Type(AdminRequest.SetFaults.class),
  @JsonSubTypes.Type(AdminRequest.SetDraining.class),
  @JsonSubTypes.Type(AdminRequest.SetAddress.class),
  @JsonSubTypes.Type(AdminRequest.TransferPrimary.class),
  @JsonSubTypes.Type(AdminRequest.PrepareGeneration.class),
  @JsonSubTypes.Type(AdminRequest.ActivateGeneration.class),
  @JsonSubTypes.Type(AdminRequest.RaiseVersions.class),
  @JsonSubTypes.Type(AdminRequest.DiscardCommitVotes.class),
  @JsonSubTypes.Type(AdminRequest.AcceptDataLoss.class)
})
public sealed interface AdminRequest {
  sealed interface FromAnyMember extends AdminRequest {}

  /**
   * A request that relies on checks made under the {@link ResizeLock}. It fails if another command
   * has taken the lock since.
   */
  sealed interface UnderLock extends AdminRequest {
    /** Returns null if the sender has no lock. */
    @Nullable Long lockOwnerId();
  }

  record GetStatus() implements FromAnyMember {}

  /** Fails, and starts a read at {@code position}, unless the router has {@code generation}. */
  record ConfirmCatalog(long generation, long position) implements FromAnyMember {}

  /** A router's reply has its activity instead of a status. Needs cluster version 9. */
  record ReadActivity(Set<ActivityTable> tables) implements FromAnyMember {}

  /**
   * Merges {@code updates}. The reply has a {@link PlacementReport} instead of a status. {@code
   * digest} is that of the sender's whole map.
   */
  record SyncPlacement(PlacementMap updates, long digest, @Nullable Long lockOwnerId)
      implements FromAnyMember, UnderLock {}

  /**
   * The primaries on the node check and append those of {@code proposals} that are for their
   * shards.
   */
  record StartMoves(List<PlacementMap.Shard> proposals) implements FromAnyMember {}

  /**
   * Permits the deletion of those of {@code ids} that the node knows to be retired.
   *
   * @param conflictingIds retired replicas that must stop with a conflict marker instead
   */
  record DeleteReplicas(Set<String> ids, Set<String> conflictingIds) implements FromAnyMember {}

  /**
   * Asks the node's primaries whether each retired replica of their shards has a commit that they
   * lack.
   */
  record CompareHistories(List<PlacementReport.History> histories) implements FromAnyMember {}

  /** Makes the controller replace the nodes that are down now, without {@code replace_after}. */
  record Repair() implements AdminRequest {}

  /**
   * Takes, renews or releases a command's lock on additions and removals. See {@link ResizeLock}.
   */
  record SetResizeLock(long ownerId, boolean locked) implements AdminRequest {}

  record SetFaults(Faults faults) implements AdminRequest {}

  record SetDraining(boolean draining) implements AdminRequest {}

  /** Announces a replaced node. It fails unless it is a repetition or a later generation. */
  record SetAddress(ProcessAddress address, @Nullable Long lockOwnerId) implements UnderLock {}

  record TransferPrimary(int shard, int replicaIndex) implements AdminRequest {}

  /** Fails unless the process has activated or prepared {@code parent}. */
  record PrepareGeneration(
      ClusterGeneration parent, ClusterGeneration child, @Nullable Long lockOwnerId)
      implements UnderLock {}

  /**
   * Is answered once the process has no connection to one that has not prepared {@code generation}.
   */
  record ActivateGeneration(ClusterGeneration generation, @Nullable Long lockOwnerId)
      implements UnderLock {}

  /**
   * Is answered once the process has stored both versions, and has no connection to a build that
   * lacks {@code required}. Every process must require a version before any activates it.
   */
  record RaiseVersions(int required, int active) implements AdminRequest {}

  /** Makes a node's replicas ask again about their transactions in doubt. A router ignores it. */
  record DiscardCommitVotes() implements AdminRequest {}

  /**
   * Applies to those shards that the node hosts. Each has the end of its newest listed log.
   *
   * @param completeLastByShard the newest entry whose whole history a listed log holds
   */
  record AcceptDataLoss(
      Map<Integer, EntryId> newestLastByShard,
      long minRecoveryEpoch,
      Map<Integer, EntryId> completeLastByShard,
      @Nullable Long lockOwnerId)
      implements UnderLock {}
}
