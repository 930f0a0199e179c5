package io.cellgate.cli.command;

import static io.cellgate.replication.HistoryComparison.CONTAINS;
import static io.cellgate.replication.HistoryComparison.DIVERGES;
import static io.cellgate.replication.HistoryComparison.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.replication.CommittedHistory;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.HistoryComparison;
import io.cellgate.replication.ReplicationStatus;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.copy.CopyStatus;
import io.cellgate.replication.log.TermStarts;
import io.cellgate.server.admin.AdminReply;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.ClusterStatus.Replica;
import io.cellgate.server.admin.ClusterStatus.Role;
import io.cellgate.server.admin.PlacementReport;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.admin.ServerStatus;
import io.cellgate.server.admin.StatusAssembler;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TestConfigs;
import io.cellgate.transport.netty.GenerationState;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryPlanTest {
  private static final long RECOVERED_TERM = 1L << 30;
  private static final long LOWER_RECOVERED_TERM = 1L << 20;

  private final Replica older = createReplica("a-1", 3, 900, true, Map.of());
  private final Replica empty = createReplica("b-0", 0, 0, false, Map.of());

  /** A candidate offers copies too. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0})
  void copyFromAPrimaryShowsItsElectionBeforeItsFirstCommit(int primaryIndex) {
    var log = new ReplicationStatus(4, primaryIndex, false, true, false, 0, 0, 0, "", "", Map.of());
    var copy = new CopyStatus(CopyStatus.Phase.COPYING, "", 0, 1, 0, -1);
    var status =
        new ClusterStatus(
            "",
            List.of(),
            List.of(),
            List.of(older, TestReplicas.createReplica("b-0", Role.RECOVERING, log, copy)),
            "");

    assertThat(RecoveryMonitor.hasElectedPrimary(status, 0)).isEqualTo(primaryIndex == 0);
  }

  @Test
  void logIsUnconfirmedUntilTheSourceReportsItsCommits() {
    for (Map<String, HistoryComparison> comparisons :
        List.of(Map.of("a-1", UNKNOWN), Map.of("a-10", CONTAINS))) {
      RecoveryPlan plan = createPlan(older, 4, false, comparisons);
      assertThat(plan.findUnconfirmedReplicas()).containsExactly(older);
      assertThat(plan.findConflictingReplicas()).isEmpty();
    }
    assertThat(createPlan(older, 4, false, Map.of("a-1", CONTAINS)).findUnconfirmedReplicas())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void historyWithoutAForcedRecoveryConflictsWithAnySource(boolean isSourceVerified) {
    for (long sourceTerm : List.of(4L, RECOVERED_TERM)) {
      assertThat(
              createPlan(older, sourceTerm, isSourceVerified, Map.of("a-1", DIVERGES))
                  .findConflictingReplicas())
          .containsExactly(older);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void historyInALowerRecoveryEpochConflictsWithAVerifiedSource(boolean isVerified) {
    Replica recovered = createReplica("a-1", LOWER_RECOVERED_TERM, 900, isVerified, Map.of());
    assertThat(
            createPlan(recovered, RECOVERED_TERM, true, Map.of("a-1", DIVERGES))
                .findConflictingReplicas())
        .containsExactly(recovered);
  }

  @Test
  void logInALowerRecoveryEpochIsConfirmedIfTheSourceHasItsCommits() {
    Replica lagging = createReplica("a-1", LOWER_RECOVERED_TERM, 40, true, Map.of());
    assertThat(
            createPlan(lagging, RECOVERED_TERM, true, Map.of("a-1", CONTAINS))
                .findUnconfirmedReplicas())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void incomingReplicaCompletesNoQuorumOfTheOldVoters(boolean isJoint) {
    RecoveryPlan plan = createPlanDuringMove(isJoint, "r3", "r4", "r5");
    assertThat(plan.runningVoterCount()).isEqualTo(2);
    assertThat(plan.running()).hasSize(isJoint ? 3 : 2);
  }

  @Test
  void learnerOrRetiredReplicaWithLaterCommitsIsFound() {
    RecoveryPlan plan = new RecoveryPlan(0, List.of(older, empty));
    ClusterStatus status =
        new ClusterStatus(
            "",
            List.of(),
            List.of(),
            List.of(
                older,
                empty,
                createReplica("current", 3, 900, true, Map.of()),
                createReplica("newer", 3, 901, true, Map.of())),
            "");
    List<PlacementReport.History> retired =
        LongStream.of(2, 4)
            .mapToObj(term ->
                new PlacementReport.History(
                    new ReplicaSpec("retired-" + term, "a", 0, "node"),
                    new CommittedHistory(new EntryId(term, 950, 0), TermStarts.NONE)))
            .toList();
    assertThat(plan.findNewerNonVoterIds(status, retired)).containsExactly("newer", "retired-4");
  }

  @Test
  void outgoingReplicaCompletesNoQuorumOfTheNewVoters() {
    assertThat(createPlanDuringMove(false, "r0", "r1", "r2").runningVoterCount()).isEqualTo(3);
    assertThat(createPlanDuringMove(true, "r0", "r1", "r2").runningVoterCount()).isEqualTo(2);
    assertThat(createPlanDuringMove(true, "r0", "r1", "r2", "r5").runningVoterCount()).isEqualTo(3);
  }

  /** The move replaces r0 with r5. */
  private static RecoveryPlan createPlanDuringMove(boolean isJoint, String... runningIds) {
    List<ReplicaSpec> specs =
        IntStream.range(0, 6)
            .mapToObj(index -> new ReplicaSpec("r" + index, "a", 0, "n" + index))
            .toList();
    PlacementMap.Shard configuration =
        new PlacementMap.Shard(
            0,
            1,
            specs.subList(0, 5),
            new ShardConfiguration.Move(
                specs.get(5), "r0", isJoint, ShardConfiguration.MoveKind.COPY));
    List<Replica> running =
        Arrays.stream(runningIds).map(id -> createReplica(id, 1, 1, true, Map.of())).toList();
    return RecoveryPlan.fromStatus(
        configuration, new ClusterStatus("", List.of(), List.of(), running, ""));
  }

  @Test
  void minorityCannotRuleOutVotersOnUnlistedNodes(@TempDir Path directory) {
    List<ProcessConfig> added =
        IntStream.range(0, 3)
            .mapToObj(index ->
                ProcessConfig.createNode("added-" + index, "a", "added" + index + ".example", 1, 0))
            .toList();
    ClusterConfig initial = TestConfigs.createConfig(directory, 1);
    ClusterConfig grown =
        initial.withPlacementMap(PlacementMap.create(added, PlacementMap.State.ACTIVE));
    assertThat(findPossibleVoterNodeIds(grown, "c")).contains("added-0", "added-1", "added-2");
    assertThat(findPossibleVoterNodeIds(initial, "c")).isEmpty();
  }

  @Test
  void logWithAGapIsTheNewestIfARunningVoterCanFillIt() {
    Replica skipping = createReplicaWithGap(/* skippedIndex= */ 900, Map.of("a-1", CONTAINS));
    RecoveryPlan plan = new RecoveryPlan(0, List.of(older, skipping, empty));

    assertThat(plan.findSource()).isEqualTo(skipping);
    assertThat(plan.findNewestLast(7)).isEqualTo(new EntryId(3, 2000, 7));
    assertThat(plan.findUnconfirmedReplicas()).isEmpty();
  }

  @Test
  void logEndsBeforeAGapThatNoRunningVoterCanFill() {
    Replica skipping = createReplicaWithGap(/* skippedIndex= */ 901, Map.of("a-1", CONTAINS));
    RecoveryPlan plan = new RecoveryPlan(0, List.of(older, skipping, empty));

    assertThat(plan.findSource()).isEqualTo(older);
    assertThat(plan.findUnconfirmedReplicas()).isEmpty();
    assertThat(new RecoveryPlan(0, List.of(skipping, empty)).findNewestLast(7))
        .isEqualTo(new EntryId(3, 100, 7));
  }

  @Test
  void shorterLogOfALaterTermFillsNoGap() {
    Replica deposed = createReplica("a-0", 4, 500, true, Map.of());
    Replica skipping = createReplicaWithGap(/* skippedIndex= */ 900, Map.of());
    RecoveryPlan plan = new RecoveryPlan(0, List.of(deposed, skipping, empty));

    assertThat(plan.hasUnfillableGap(skipping)).isTrue();
    assertThat(plan.findCompleteLast()).isEqualTo(new EntryId(3, 100, 1));

    RecoveryPlan planWithSource = new RecoveryPlan(0, List.of(deposed, skipping, older));
    assertThat(planWithSource.hasUnfillableGap(skipping)).isFalse();
    assertThat(planWithSource.findCompleteLast()).isEqualTo(new EntryId(4, 500, 0));
  }

  @Test
  void shorterLogOfALaterTermStillFillsAnEarlierGap() {
    Replica deposed = createReplica("a-0", 4, 500, true, Map.of());
    Replica fillable = createReplicaWithGap(/* skippedIndex= */ 400, Map.of());
    Replica unfillable = createReplicaWithGap(/* skippedIndex= */ 900, Map.of());

    assertThat(new RecoveryPlan(0, List.of(deposed, fillable, unfillable)).findCompleteLast())
        .isEqualTo(new EntryId(3, 400, 2));
  }

  /** Its log has the entries through 100, and those above {@code skippedIndex} through 2000. */
  private static Replica createReplicaWithGap(
      long skippedIndex, Map<String, HistoryComparison> comparisons) {
    var gap = new ReplicationStatus.Gap(new EntryId(3, 100, 1), new EntryId(3, skippedIndex, 2));
    return createReplica(
        "c-0",
        new ReplicationStatus(3, -1, false, false, false, 100, 3, 2000, "", "", comparisons, gap));
  }

  private static List<String> findPossibleVoterNodeIds(ClusterConfig config, String answeringSite) {
    ProcessStatus process =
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
            new ServerStatus("", Map.of(), Map.of(), null, null));
    Map<String, AdminReply> replies =
        config.getProcessIds(answeringSite).stream()
            .collect(Collectors.toMap(id -> id, _ -> new AdminReply(process, "")));
    ClusterStatus status = new StatusAssembler(config, replies, false).assembleStatus();
    return RecoveryPlan.findPossibleVoterNodeIds(
        List.of(RecoveryPlan.fromStatus(config.getShard(0), status)), config, status);
  }

  private RecoveryPlan createPlan(
      Replica other,
      long sourceTerm,
      boolean isSourceVerified,
      Map<String, HistoryComparison> comparisons) {
    return new RecoveryPlan(
        0,
        List.of(other, createReplica("a-0", sourceTerm, 50, isSourceVerified, comparisons), empty));
  }

  private static Replica createReplica(
      String id,
      long term,
      long index,
      boolean isVerified,
      Map<String, HistoryComparison> comparisons) {
    return createReplica(
        id,
        new ReplicationStatus(
            term, -1, isVerified, index == 0, false, index, term, index, "", "", comparisons));
  }

  private static Replica createReplica(String id, ReplicationStatus log) {
    return TestReplicas.createReplica(id, Role.RECOVERING, log, null);
  }
}
