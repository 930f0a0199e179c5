package io.cellgate.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.TestConfigs;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RebuildGuardTest {
  @TempDir Path directory;

  /** Member 0 has stopped, and member 5 replaces member 4. */
  @ParameterizedTest
  @CsvSource({
    "1, 123, true",
    "1, 125, false",
    "1, 124, false",
    "1, 1245, true",
    "2, 123, true",
    "2, 125, false",
    "2, 124, false",
    "2, 145, false",
    "2, 012, false"
  })
  void replicaIsEmptiedOnlyIfTheOldAndTheNewVotersKeepAMajority(
      int stepCount, String indexesWithData, boolean expected) {
    ClusterConfig config =
        TestConfigs.moveLastVoter(TestConfigs.createConfig(directory, 1), stepCount);
    List<ReplicaSpec> members = config.getReplicas(0);

    assertThat(
            RebuildGuard.isReplaceable(
                members.getFirst(),
                config.getShard(0),
                member -> indexesWithData.contains(Integer.toString(members.indexOf(member)))))
        .isEqualTo(expected);
  }
}
