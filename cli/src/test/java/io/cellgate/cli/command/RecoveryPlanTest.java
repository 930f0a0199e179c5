package io.cellgate.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.NodeStatus;
import io.cellgate.replication.HistoryNotes;
import io.cellgate.replication.ReplicationStatus;
import io.cellgate.server.admin.ClusterStatus.Replica;
import io.cellgate.server.admin.ClusterStatus.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryPlanTest {
  private static final long RECOVERED_TERM = 1L << 30;
  private static final long LOWER_RECOVERED_TERM = 1L << 20;
  private static final String CONFLICT_NOTE = "no primary: a-1 " + HistoryNotes.OTHER_HISTORY;

  private final Replica older = createReplica("a-1", 3, 900, true, "");
  private final Replica empty = createReplica("b-0", 0, 0, false, "");

  @Test
  void logIsUnconfirmedUntilTheSourceReportsItsCommits() {
    for (String note : List.of("", HistoryNotes.formatContainedReplicas(List.of("aa-1", "a-10")))) {
      RecoveryPlan plan = createPlan(4, false, note);
      assertThat(plan.findUnconfirmedReplicas()).containsExactly(older);
      assertThat(plan.findConflictingReplicas()).isEmpty();
    }
    String note = HistoryNotes.formatContainedReplicas(List.of("c-0", "a-1")) + "; other text";
    assertThat(createPlan(4, false, note).findUnconfirmedReplicas()).isEmpty();
  }

  @Test
  void onlyAVerifiedSourceInALaterEpochSupersedesAnotherHistory() {
    assertThat(createPlan(RECOVERED_TERM, false, CONFLICT_NOTE).findConflictingReplicas())
        .containsExactly(older);
    assertThat(createPlan(4, true, CONFLICT_NOTE).findConflictingReplicas()).containsExactly(older);

    RecoveryPlan plan = createPlan(RECOVERED_TERM, true, CONFLICT_NOTE);
    assertThat(plan.findUnconfirmedReplicas()).isEmpty();
    assertThat(plan.findSupersededReplicas()).containsExactly(older);
  }

  @Test
  void historyInALowerRecoveryEpochConflictsWithAVerifiedSource() {
    Replica source = createReplica("a-0", RECOVERED_TERM, 50, true, CONFLICT_NOTE);
    for (boolean isVerified : List.of(true, false)) {
      Replica recovered = createReplica("a-1", LOWER_RECOVERED_TERM, 900, isVerified, "");
      RecoveryPlan plan = new RecoveryPlan(0, List.of(recovered, source, empty));
      assertThat(plan.findSupersededReplicas()).isEmpty();
      assertThat(plan.findConflictingReplicas()).containsExactly(recovered);
    }
  }

  @Test
  void logInALowerRecoveryEpochIsConfirmedIfTheSourceHasItsCommits() {
    String note = HistoryNotes.formatContainedReplicas(List.of("a-1"));
    Replica source = createReplica("a-0", RECOVERED_TERM, 50, true, note);
    Replica lagging = createReplica("a-1", LOWER_RECOVERED_TERM, 40, true, "");
    RecoveryPlan plan = new RecoveryPlan(0, List.of(lagging, source, empty));
    assertThat(plan.findUnconfirmedReplicas()).isEmpty();
  }

  private RecoveryPlan createPlan(long sourceTerm, boolean isVerified, String note) {
    return new RecoveryPlan(
        0, List.of(older, createReplica("a-0", sourceTerm, 50, isVerified, note), empty));
  }

  private static Replica createReplica(
      String id, long term, long index, boolean isVerified, String note) {
    ReplicationStatus log =
        new ReplicationStatus(term, -1, isVerified, index == 0, false, index, term, index, note);
    NodeStatus state =
        new NodeStatus(
            NodeStatus.Role.RECOVERING,
            index,
            0,
            0,
            0,
            false,
            0,
            0,
            0,
            0,
            0,
            0,
            List.of(),
            List.of(),
            log);
    return new Replica(id, id, "a", 0, Role.RECOVERING, false, 0, null, 0, note, state);
  }
}
