package io.cellgate.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.topology.ReplicaSpec;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

final class ShardConfigurationTest {
  private static final List<ReplicaSpec> VOTERS =
      Stream.of("a-0", "a-1", "b-0", "b-1", "c-0")
          .map(id -> new ReplicaSpec(id, id.substring(0, 1), 0, id))
          .toList();
  private static final ReplicaSpec SPARE = ReplicaSpec.createAdded(0, 1, "c", "c-1");
  private static final ShardConfiguration INITIAL = new ShardConfiguration(0, VOTERS, null);
  private static final List<ShardConfiguration> SPARE_STEPS =
      Stream.iterate(INITIAL.withSpare(SPARE, "a-1"), ShardConfiguration::advanceMove)
          .limit(5)
          .toList();

  @Test
  void spareAndReturnAreJointAndKeepTheReplacedVoterAMember() {
    assertThat(SPARE_STEPS)
        .map(ShardConfiguration::isJoint)
        .containsExactly(false, true, false, true, false);
    assertThat(SPARE_STEPS.subList(0, 4))
        .allMatch(step -> SPARE.equals(step.findSpare()))
        .allMatch(step -> VOTERS.get(1).equals(step.findReplaced()) && step.hasMember("a-1"));
    assertThat(SPARE_STEPS.get(2).voters()).contains(SPARE).doesNotContain(VOTERS.get(1));
    assertThat(SPARE_STEPS.getLast()).isEqualTo(new ShardConfiguration(5, VOTERS, null));
  }

  @Test
  void stepsAreDecodedAsTheyWereEncoded() {
    assertThat(SPARE_STEPS).allMatch(step -> ShardConfiguration.decode(step.encode()).equals(step));
  }

  @Test
  void controllerCannotStartAReturn() {
    ShardConfiguration next =
        new ShardConfiguration(
            1,
            VOTERS,
            new ShardConfiguration.Move(SPARE, "a-1", false, ShardConfiguration.MoveKind.RETURN));

    assertThat(INITIAL.findRefusal(next)).startsWith("only the primary");
  }

  @Test
  @Tag("oldestClusterVersion")
  void spareNeedsClusterVersion9() {
    assertThat(INITIAL.findRefusal(SPARE_STEPS.getFirst())).contains("cluster version 9");
    assertThat(INITIAL.findRefusal(INITIAL.withLearner(SPARE, "a-1"))).isNull();
  }
}
