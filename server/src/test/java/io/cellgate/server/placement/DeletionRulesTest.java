package io.cellgate.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.admin.PlacementExchange;
import io.cellgate.server.admin.PlacementReport;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TestConfigs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletionRulesTest {
  private final Map<String, PlacementReport> reports = new HashMap<>();
  private ClusterConfig config;
  private ReplicaSpec retired;

  @BeforeEach
  void moveReplica(@TempDir Path directory) {
    ClusterConfig initial = TestConfigs.createConfig(directory, 1);
    retired = initial.getReplicas(0).getLast();
    config = TestConfigs.moveLastVoter(initial, 3);
    config.getNodes().forEach(node -> reports.put(node.id(), createReport(true)));
    getReport(retired).retiredReplicas().add(retired);
  }

  @Test
  void retiredReplicaStaysUntilAPrimaryConfirmsTheMap() {
    assertThat(selectReplicas()).isEmpty();

    getReport(config.getReplicas(0).getFirst()).primaryShards().add(0);

    assertThat(selectReplicas()).containsExactly(retired);
  }

  @Test
  void retiredReplicaStaysUntilTwoVotersHoldItsCut() {
    List<ReplicaSpec> voters = config.getReplicas(0);
    getReport(voters.getFirst()).primaryShards().add(0);
    addCut(retired, true);
    addCut(voters.get(1), true);
    addCut(voters.get(2), false);
    assertThat(selectReplicas()).isEmpty();

    addCut(voters.get(4), true);

    assertThat(selectReplicas()).containsExactly(retired);
  }

  @Test
  void removalWaitsForANodeThatIsSilentOrStartingOrHasReplicas() {
    ProcessConfig node = config.getNode(retired.nodeId());

    assertThat(DeletionRules.isRemovable(node, null, Duration.ofMinutes(1), false)).isFalse();
    assertThat(DeletionRules.isRemovable(node, createReport(false), Duration.ZERO, false))
        .isFalse();
    assertThat(DeletionRules.isRemovable(node, getReport(retired), Duration.ZERO, false)).isFalse();
    assertThat(DeletionRules.isRemovable(node, createReport(true), Duration.ZERO, false)).isTrue();
    assertThat(DeletionRules.isRemovable(node, null, Duration.ofMinutes(1), true)).isTrue();
  }

  @Test
  void removalOutwaitsTheAccountsOfAPausedRouter() {
    ProcessConfig router = config.getRouters().getFirst();

    assertThat(DeletionRules.isRemovable(router, null, Duration.ofSeconds(7), false)).isFalse();
    assertThat(DeletionRules.isRemovable(router, null, Duration.ofSeconds(8), false)).isTrue();
  }

  @Test
  void cutIsUnheldWhileNoRunningNodeHasOneOfItsShards(@TempDir Path directory) {
    ClusterConfig twoShards = TestConfigs.createConfig(directory, 2);
    assertThat(DeletionRules.findUnheldCutIds(twoShards, reports)).isEmpty();
    addCut(twoShards.getReplicas(0).getFirst(), true);
    addCut(twoShards.getReplicas(1).getFirst(), false);
    assertThat(DeletionRules.findUnheldCutIds(twoShards, reports)).containsExactly(1L);
    addCut(twoShards.getReplicas(1).getLast(), true);
    assertThat(DeletionRules.findUnheldCutIds(twoShards, reports)).isEmpty();
  }

  @Test
  void recordedCutIsUnheldOnlyWhileOneOfItsHoldersIsSilent() {
    ReplicaSpec holder = config.getReplicas(0).getLast();
    getReport(config.getReplicas(0).getFirst())
        .listRecordedCuts()
        .add(new PlacementReport.RecordedCut(1, List.of(holder.nodeId(), "removed-node")));
    assertThat(DeletionRules.findUnheldCutIds(config, reports)).isEmpty();

    reports.remove(holder.nodeId());
    assertThat(DeletionRules.findUnheldCutIds(config, reports)).containsExactly(1L);

    addCut(config.getReplicas(0).get(1), true);
    assertThat(DeletionRules.findUnheldCutIds(config, reports)).isEmpty();
  }

  private static PlacementReport createReport(boolean isStored) {
    return new PlacementReport(
        null,
        isStored,
        isStored,
        false,
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        List.of(),
        new ArrayList<>());
  }

  private PlacementReport getReport(ReplicaSpec replica) {
    return reports.get(replica.nodeId());
  }

  private void addCut(ReplicaSpec replica, boolean isDurable) {
    getReport(replica).snapshots().add(new PlacementReport.Snapshot(replica, 1, isDurable, false));
  }

  private List<ReplicaSpec> selectReplicas() {
    return DeletionRules.selectReplicas(new PlacementExchange.Round(config, reports));
  }
}
