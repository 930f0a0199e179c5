package io.cellgate.server.admin;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.NodeStatus;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Faults;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.transport.netty.Credentials;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Status, faults and operator commands for a running cluster. Calls block and are thread-safe. */
public final class ClusterAdmin implements AutoCloseable {
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterConfig config;
  private final AdminClient client;
  private final boolean isOperator;

  public ClusterAdmin(ClusterConfig config) {
    this(config, config.createCredentials(Credentials.OPERATOR_ID));
  }

  /** Connects as {@code credentials}. A cluster process can only read status. */
  public ClusterAdmin(ClusterConfig config, Credentials credentials) {
    this.config = config;
    this.client = new AdminClient(credentials);
    this.isOperator = credentials.localId().equals(Credentials.OPERATOR_ID);
  }

  public ClusterStatus getStatus() {
    Map<String, AdminReply> replies =
        client.sendRequest(config.getProcessIds(), new AdminRequest.GetStatus());
    return new StatusAssembler(config, replies, isOperator).assembleStatus();
  }

  /** Returns the status of those of {@code ids} that answer. */
  public Map<String, ProcessStatus> getProcessStatuses(Collection<String> ids) {
    Map<String, ProcessStatus> statuses = new LinkedHashMap<>();
    client
        .sendRequest(ids, new AdminRequest.GetStatus())
        .forEach((id, reply) -> {
          if (reply.status() != null) {
            statuses.put(id, reply.status());
          }
        });
    return statuses;
  }

  /** Sends {@code request} to {@code ids}, and returns the error of each process that failed. */
  public Map<String, String> sendRequest(Collection<String> ids, AdminRequest request) {
    Map<String, String> errors = new LinkedHashMap<>();
    client
        .sendRequest(ids, request)
        .forEach((id, reply) -> {
          if (reply.status() == null) {
            errors.put(id, reply.error());
          }
        });
    return errors;
  }

  /** Returns {@code errorsById} as one "id: error" line each. */
  public static List<String> formatErrors(Map<String, String> errorsById) {
    return errorsById.entrySet().stream()
        .map(error -> error.getKey() + ": " + error.getValue())
        .toList();
  }

  /** Waits until every shard has a primary and every running process serves. */
  public void waitUntilServing(Duration timeout) {
    Polling.waitUntilResolved(
        "the cluster did not start serving", timeout, () -> getStatus().findProblems());
  }

  /** Cuts {@code site} off from the others. Clients and admin commands still reach it. */
  public Map<String, String> partitionSite(String site) {
    config.getProcessIds(site);
    return updateFaults(faults -> faults.withPartition(site));
  }

  /** Delays the apply of a replica or of all of a node's, or a router's RESOLVE after PREPARE. */
  public Map<String, String> setLag(String id, Duration delay) {
    return setLag(List.of(id), delay);
  }

  public Map<String, String> setLag(List<String> ids, Duration delay) {
    ids.forEach(id -> config.getProcess(config.getTopology().getProcessId(id)));
    return updateFaults(faults -> faults.withLag(ids, delay));
  }

  /** Adds {@code delay} to each fsync of a node's log. */
  public void setSyncDelay(String nodeId, Duration delay) {
    ProcessConfig node = config.getNode(nodeId);
    updateFaults(faults -> faults.withSyncDelay(node.id(), delay));
  }

  public Map<String, String> healFaults() {
    return updateFaults(_ -> Faults.NONE);
  }

  /** Makes {@code replica} its shard's primary. */
  public void movePrimary(ReplicaSpec replica) {
    List<ReplicaSpec> replicas = config.getReplicas(replica.shard());
    Polling.waitUntilResolved(
        replica.id() + " did not become primary",
        TRANSFER_TIMEOUT,
        () -> {
          AdminReply reply =
              requireNonNull(
                  client
                      .sendRequest(List.of(replica.nodeId()), new AdminRequest.GetStatus())
                      .get(replica.nodeId()));
          ProcessStatus target = reply.status();
          if (target == null || target.draining()) {
            throw new CommandException(
                replica.id()
                    + " cannot become primary: "
                    + (target == null ? reply.error() : "it is drained"));
          }
          NodeStatus state = target.server().replicas().get(replica.id());
          String problem = target.server().describeReplicaProblem(replica.id());
          if (state == null) {
            return List.of(problem);
          }
          if (state.role() == NodeStatus.Role.PRIMARY) {
            return List.of();
          }
          if (state.replication().primaryIndex() >= 0) {
            sendRequest(
                List.of(replicas.get(state.replication().primaryIndex()).nodeId()),
                new AdminRequest.TransferPrimary(replica.shard(), replicas.indexOf(replica)));
          }
          return List.of(("its role is " + state.role() + ". " + problem).strip());
        });
  }

  /** Waits until none of the processes {@code ids} hosts a primary. */
  public void waitUntilDrained(Collection<String> ids) {
    Set<String> drainedIds = Set.copyOf(ids);
    Polling.waitUntilResolved(
        "primaries did not move away",
        TRANSFER_TIMEOUT,
        () -> {
          ClusterStatus status = getStatus();
          return status.replicas().stream()
              .filter(replica -> drainedIds.contains(replica.node()) && replica.state() != null)
              .filter(replica ->
                  replica.role() == ClusterStatus.Role.PRIMARY
                      || status.findPrimary(replica.shard()) == null)
              .map(replica ->
                  "shard " + replica.shard() + " has no primary other than " + replica.id())
              .toList();
        });
  }

  @Override
  public void close() {
    client.close();
  }

  /** Returns the error of each process that has not received the faults and cannot read them. */
  private Map<String, String> updateFaults(UnaryOperator<Faults> update) {
    if (!config.getSettings().allowFaults()) {
      throw new CommandException(
          "fault injection is disabled: allow_faults is false in " + config.getFile());
    }
    return Faults.callWithLock(config, () -> distributeFaults(update.apply(Faults.read(config))));
  }

  private Map<String, String> distributeFaults(Faults faults) {
    faults.write(config);
    List<String> ids = config.getProcessIds();
    Map<String, String> errors = sendRequest(ids, new AdminRequest.SetFaults(faults));
    if (errors.size() == ids.size() && !faults.equals(Faults.NONE)) {
      Faults.NONE.write(config);
      throw new CommandException(
          "no process answered:" + Polling.formatProblems(formatErrors(errors)));
    }
    boolean isLocalCluster = config.getDataRoot().equals(config.getFile().getParent());
    return isLocalCluster ? Map.of() : errors;
  }
}
