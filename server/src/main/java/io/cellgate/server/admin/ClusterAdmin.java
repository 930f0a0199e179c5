package io.cellgate.server.admin;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.NodeStatus;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.ShardConfiguration.MoveKind;
import io.cellgate.router.session.RouterActivity;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Faults;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.sql.metadata.ActivityTable;
import io.cellgate.transport.netty.Credentials;
import io.cellgate.transport.netty.InjectedLinks.SiteLink;
import io.cellgate.transport.netty.Peer;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Status, faults and operator commands for a running cluster. Calls block and are thread-safe. */
public final class ClusterAdmin implements AutoCloseable {
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);

  /** A few are enough, since the processes' maps differ only for moments. */
  private static final int MAX_PULL_COUNT = 8;

  private final PlacementView view;
  private final AdminTransport client;
  private final PlacementExchange exchange;
  private final boolean isOperator;

  public ClusterAdmin(ClusterConfig config) {
    this(new PlacementView(config));
  }

  private ClusterAdmin(PlacementView view) {
    this(view, createOperatorCredentials(view));
  }

  /**
   * Connects as {@code credentials}. A cluster process can only send {@link
   * AdminRequest.FromAnyMember}.
   */
  public ClusterAdmin(PlacementView view, Credentials credentials) {
    this(view, new AdminClient(credentials), credentials.localId().equals(Credentials.OPERATOR_ID));
  }

  public ClusterAdmin(PlacementView view, AdminTransport client, boolean isOperator) {
    this.view = view;
    this.client = client;
    this.exchange = new PlacementExchange(view, client);
    this.isOperator = isOperator;
  }

  /** Returns the operator's credentials, with addresses that follow {@code view}. */
  public static Credentials createOperatorCredentials(PlacementView view) {
    Map<String, Peer> peers = new ConcurrentHashMap<>();
    view.addListener(config -> peers.putAll(config.getPeers()));
    return view.getConfig().createCredentials(Credentials.OPERATOR_ID, peers);
  }

  /** Returns the newest configuration that this client has learned. */
  public ClusterConfig getConfig() {
    return view.getConfig();
  }

  public PlacementView getView() {
    return view;
  }

  public PlacementExchange getExchange() {
    return exchange;
  }

  /** Asks the running processes for the changes since the topology file, and returns the result. */
  public ClusterConfig refreshConfig() {
    exchange.pull(PlacementExchange.selectWitnessIds(getConfig()));
    return getConfig();
  }

  public ClusterStatus getStatus() {
    Map<String, AdminReply> replies =
        client.sendRequest(getConfig().getProcessIds(), new AdminRequest.GetStatus());
    long digest = view.getDigest();
    exchange.pull(
        replies.entrySet().stream()
            .filter(reply ->
                isOperator
                    && reply.getValue().status() != null
                    && reply.getValue().placementDigest() != digest)
            .map(Map.Entry::getKey)
            .limit(MAX_PULL_COUNT)
            .toList());
    ClusterConfig config = getConfig();
    replies.putAll(
        client.sendRequest(
            config.getProcessIds().stream().filter(id -> !replies.containsKey(id)).toList(),
            new AdminRequest.GetStatus()));
    return new StatusAssembler(config, replies, isOperator).assembleStatus();
  }

  /**
   * Returns whether each of {@code ids} executes {@code request}, and knows the same processes and
   * replicas.
   */
  public boolean isConfirmedByAll(
      Collection<String> ids, AdminRequest request, long placementDigest) {
    return client.sendRequest(ids, request).values().stream()
        .allMatch(reply -> reply.status() != null && reply.placementDigest() == placementDigest);
  }

  /** Returns each router's activity, which is empty if it does not answer. */
  public Map<String, Optional<RouterActivity>> collectActivity(Set<ActivityTable> tables) {
    Map<String, Optional<RouterActivity>> activities = new LinkedHashMap<>();
    client
        .sendRequest(
            getConfig().getRouters().stream().map(ProcessConfig::id).toList(),
            new AdminRequest.ReadActivity(tables))
        .forEach((id, reply) -> activities.put(id, Optional.ofNullable(reply.activity())));
    return activities;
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
          if (!reply.error().isEmpty()) {
            errors.put(id, reply.error());
          }
        });
    return errors;
  }

  /** Returns the {@link AdminReply#conflictsById} of all of {@code nodeIds} that answer. */
  public Map<String, Boolean> compareHistories(
      Collection<String> nodeIds, List<PlacementReport.History> histories) {
    Map<String, Boolean> conflictsById = new LinkedHashMap<>();
    client.sendRequest(nodeIds, new AdminRequest.CompareHistories(histories)).values().stream()
        .flatMap(reply -> Stream.ofNullable(reply.conflictsById()))
        .forEach(conflictsById::putAll);
    return conflictsById;
  }

  /** Returns {@code errorsById} as one "id: error" line each. */
  public static List<String> formatErrors(Map<String, String> errorsById) {
    return errorsById.entrySet().stream()
        .map(error -> error.getKey() + ": " + error.getValue())
        .toList();
  }

  /** Asks what would be lost if the processes {@code ids} stopped now. */
  public StopCheck checkStop(Collection<String> ids) {
    ClusterStatus status = getStatus();
    return StopCheck.create(ids, getConfig(), status);
  }

  /** Waits until every shard has a primary and every running process serves. */
  public void waitUntilServing(Duration timeout) {
    Polling.waitUntilResolved(
        "the cluster did not start serving", timeout, () -> getStatus().findProblems());
  }

  /** Cuts {@code site} off from the others. Clients and admin commands still reach it. */
  public Map<String, String> partitionSite(String site) {
    getConfig().getProcessIds(site);
    return updateFaults(faults -> faults.withPartition(site));
  }

  /**
   * Stalls the traffic from {@code fromSite} to {@code toSite}, and unless {@code oneWay}, back.
   */
  public Map<String, String> partitionBetween(String fromSite, String toSite, boolean oneWay) {
    getConfig().getProcessIds(fromSite);
    getConfig().getProcessIds(toSite);
    SiteLink link = new SiteLink(fromSite, toSite);
    return updateFaults(faults ->
        faults.withBlockedLinks(
            oneWay ? List.of(link) : List.of(link, new SiteLink(toSite, fromSite))));
  }

  /** Delays the apply of a replica or of all of a node's, or a router's RESOLVE after PREPARE. */
  public Map<String, String> setLag(String id, Duration delay) {
    return setLag(List.of(id), delay);
  }

  public Map<String, String> setLag(List<String> ids, Duration delay) {
    ids.forEach(id -> getConfig().getProcess(getConfig().getTopology().getProcessId(id)));
    return updateFaults(faults -> faults.withLag(ids, delay));
  }

  /** Adds {@code delay} to each disk read and sync of a node, one at a time. */
  public Map<String, String> setDiskDelay(String nodeId, Duration delay) {
    ProcessConfig node = getConfig().getNode(nodeId);
    return updateFaults(faults -> faults.withSyncDelay(node.id(), delay));
  }

  public Map<String, String> healFaults() {
    return updateFaults(_ -> Faults.NONE);
  }

  /** Makes {@code replica} its shard's primary. */
  public void movePrimary(ReplicaSpec replica) {
    List<ReplicaSpec> replicas = getConfig().getReplicas(replica.shard());
    ShardConfiguration configuration = getConfig().getShard(replica.shard()).toConfiguration();
    if (replica.equals(configuration.findSpare()) || replica.equals(configuration.findReplaced())) {
      throw new CommandException(
          replica.id() + " cannot become primary: it is a spare, or a spare votes in its place");
    }
    if (configuration.move() != null && !configuration.hasMove(MoveKind.RETURN)) {
      throw new CommandException(
          "a replica of shard " + replica.shard() + " is being moved; try again afterwards");
    }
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
          int primaryIndex = state.replication().primaryIndex();
          if (primaryIndex >= 0 && primaryIndex < replicas.size()) {
            sendRequest(
                List.of(replicas.get(primaryIndex).nodeId()),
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
    if (!getConfig().getSettings().allowFaults()) {
      throw new CommandException(
          "fault injection is disabled: allow_faults is false in " + getConfig().getFile());
    }
    return Faults.callWithLock(
        getConfig(), () -> distributeFaults(update.apply(Faults.read(getConfig()))));
  }

  private Map<String, String> distributeFaults(Faults faults) {
    faults.write(getConfig());
    List<String> ids = getConfig().getProcessIds();
    Map<String, String> errors = sendRequest(ids, new AdminRequest.SetFaults(faults));
    if (errors.size() == ids.size() && !faults.equals(Faults.NONE)) {
      Faults.NONE.write(getConfig());
      throw new CommandException(
          "no process answered:" + Polling.formatProblems(formatErrors(errors)));
    }
    boolean isLocalCluster = getConfig().getDataRoot().equals(getConfig().getFile().getParent());
    return isLocalCluster ? Map.of() : errors;
  }
}
