package io.cellgate.server.admin;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.node.NodeStatus;
import io.cellgate.replication.ReplicationStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.TestConfigs;
import io.cellgate.transport.netty.GenerationState;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatusAssemblerTest {
  @TempDir Path directory;

  @Test
  void verifiedReplicaIsRecoveringUntilItHasCaughtUp() {
    ClusterStatus status = assembleStatus(replica -> replica.id().equals("shard-0-c-0") ? 1000 : 0);

    assertThat(status.replicas())
        .filteredOn(replica -> replica.role() == ClusterStatus.Role.RECOVERING)
        .extracting(ClusterStatus.Replica::id)
        .containsExactly("shard-0-c-0");
  }

  @Test
  void showsTheLagOfAWholeShard() {
    ClusterStatus status = assembleStatus(replica -> replica.shard() == 1 ? 20 : 0);

    assertThat(status.getReplicas(0)).extracting(ClusterStatus.Replica::lagMillis).containsOnly(0L);
    assertThat(status.getReplicas(1))
        .extracting(ClusterStatus.Replica::lagMillis)
        .containsOnly(20_000L);
  }

  @Test
  void shardWhosePrimaryCannotCommitDoesNotCountAsServing() {
    ClusterStatus status =
        assembleStates(replica ->
            switch (replica.id()) {
              case "shard-0-a-0" -> createState(NodeStatus.Role.PRIMARY, 0, "");
              case "shard-1-a-0" -> createState(NodeStatus.Role.PRIMARY, 0, "cannot commit");
              default -> createState(NodeStatus.Role.REPLICA, 0, "");
            });

    assertThat(status.findPrimary(1)).isNotNull();
    assertThat(status.countServingShards()).isEqualTo(1);
  }

  @Test
  void nodeCannotStopIfTwoOtherReplicasHaveAProblem() {
    ClusterStatus status =
        assembleStates(replica ->
            createState(
                NodeStatus.Role.REPLICA, 0, replica.site().equals("b") ? "its disk is full" : ""));

    assertThat(status.getNode("node-a-0").stopProblem()).contains("shard 0 would be left with 2");
  }

  @Test
  void nodeCannotStopIfOneHalfOfAJointConfigurationNeedsIt() {
    ClusterConfig config = TestConfigs.moveLastVoter(TestConfigs.createConfig(directory, 1), 2);
    List<ReplicaSpec> members = config.getReplicas(0);
    Set<ReplicaSpec> lagging = Set.of(members.get(1), members.getLast());

    ClusterStatus status =
        assembleStates(
            config,
            replica ->
                createState(NodeStatus.Role.REPLICA, lagging.contains(replica) ? 20 : 0, ""));

    assertThat(status.getNode(members.getFirst().nodeId()).stopProblem()).contains("left with 2");
    assertThat(status.getNode(members.get(4).nodeId()).stopProblem()).isEmpty();
  }

  @Test
  void nodeCannotStopIfItsLearnerWouldReplaceAVoterThatTheQuorumNeeds() {
    ClusterConfig config = TestConfigs.moveLastVoter(TestConfigs.createConfig(directory, 1), 1);
    List<ReplicaSpec> members = config.getReplicas(0);
    ClusterStatus status =
        assembleStates(
            config,
            replica ->
                createState(NodeStatus.Role.REPLICA, members.indexOf(replica) < 2 ? 20 : 0, ""));
    assertThat(status.getNode(members.getLast().nodeId()).stopProblem()).contains("left with 2");
  }

  private ClusterStatus assembleStatus(ToIntFunction<ReplicaSpec> getLagSeconds) {
    return assembleStates(
        replica -> createState(NodeStatus.Role.REPLICA, getLagSeconds.applyAsInt(replica), ""));
  }

  private ClusterStatus assembleStates(Function<ReplicaSpec, NodeStatus> getState) {
    return assembleStates(TestConfigs.createConfig(directory, 2), getState);
  }

  private static ClusterStatus assembleStates(
      ClusterConfig config, Function<ReplicaSpec, NodeStatus> getState) {
    Map<String, AdminReply> replies = new HashMap<>();
    for (String id : config.getProcessIds()) {
      Map<String, NodeStatus> states =
          config.getTopology().getReplicas().stream()
              .filter(replica -> replica.nodeId().equals(id))
              .collect(Collectors.toMap(ReplicaSpec::id, getState));
      ServerStatus server = new ServerStatus("", states, Map.of(), null, null);
      replies.put(
          id,
          new AdminReply(
              new ProcessStatus(
                  1,
                  0,
                  0,
                  0,
                  1,
                  false,
                  List.of(),
                  GenerationState.INITIAL,
                  ClusterVersion.PROCESS.getState(),
                  Map.of(),
                  server),
              ""));
    }
    return new StatusAssembler(config, replies, false).assembleStatus();
  }

  private static NodeStatus createState(NodeStatus.Role role, int lagSeconds, String problem) {
    long lagNanos = SECONDS.toNanos(lagSeconds);
    return new NodeStatus(
        role,
        1,
        SECONDS.toNanos(2000) - lagNanos,
        lagNanos,
        lagNanos,
        lagSeconds == 0,
        0,
        0,
        0,
        0,
        0,
        0,
        List.of(),
        List.of(),
        new ReplicationStatus(1, 0, true, false, false, 1, 1, 1, problem, "", Map.of()),
        null);
  }
}
