package io.cellgate.server.admin;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.cellgate.replication.EntryId;
import io.cellgate.server.config.Faults;
import java.util.Map;

/**
 * A JSON message on {@code Service.ADMIN}. Each is answered in order by an {@link AdminReply}. Any
 * cluster member may ask for status; all else is for the operator only.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(AdminRequest.GetStatus.class),
  @JsonSubTypes.Type(AdminRequest.SetFaults.class),
  @JsonSubTypes.Type(AdminRequest.SetDraining.class),
  @JsonSubTypes.Type(AdminRequest.SetAddress.class),
  @JsonSubTypes.Type(AdminRequest.TransferPrimary.class),
  @JsonSubTypes.Type(AdminRequest.AcceptDataLoss.class)
})
public sealed interface AdminRequest {
  record GetStatus() implements AdminRequest {}

  record SetFaults(Faults faults) implements AdminRequest {}

  record SetDraining(boolean draining) implements AdminRequest {}

  /** Announces a replaced node. It fails unless it is a repetition or a later generation. */
  record SetAddress(ProcessAddress address) implements AdminRequest {}

  record TransferPrimary(int shard, int replicaIndex) implements AdminRequest {}

  /** Applies to those shards that the node hosts. Each has the end of its newest listed log. */
  record AcceptDataLoss(Map<Integer, EntryId> newestLastByShard) implements AdminRequest {}
}
