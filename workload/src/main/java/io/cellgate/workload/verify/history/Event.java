package io.cellgate.workload.verify.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history after its header. Times are the client's monotonic time since the start.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "event")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Operation.class, name = "operation"),
  @JsonSubTypes.Type(value = SchemaRound.class, name = "schema_round"),
  @JsonSubTypes.Type(value = GuardedWrite.class, name = "guarded_write"),
  @JsonSubTypes.Type(value = GuardedWrite.FinalEntries.class, name = "final_entries"),
  @JsonSubTypes.Type(value = Event.Fault.class, name = "fault"),
  @JsonSubTypes.Type(value = Event.ClusterFailure.class, name = "cluster_failure")
})
public sealed interface Event
    permits Operation, SchemaRound, GuardEvent, Event.Fault, Event.ClusterFailure {
  /**
   * An injected fault, from before its injection until its processes run again.
   *
   * @param excusedSites the sites whose routers have no promise of availability during it
   * @param isolation the interval for which a site was certainly cut off, if any
   */
  record Fault(
      String description,
      long startNanos,
      long endNanos,
      List<String> excusedSites,
      @Nullable Isolation isolation)
      implements Event {}

  record Isolation(String site, long startNanos, long endNanos) {}

  /** A process exited by itself, or the cluster did not recover after a fault had ended. */
  record ClusterFailure(String description, long timeNanos) implements Event {}
}
