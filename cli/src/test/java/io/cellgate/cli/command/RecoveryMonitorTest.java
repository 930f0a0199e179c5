package io.cellgate.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.ReplicationStatus;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.ClusterStatus.Replica;
import io.cellgate.server.admin.ClusterStatus.Role;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.TestConfigs;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryMonitorTest {
  private static final long RECOVERED_TERM = 1L << 30;
  private static final ReplicationStatus RECOVERED = createLog(RECOVERED_TERM, true);
  private static final ReplicationStatus EMPTY = createLog(0, false);

  @TempDir Path directory;

  @Test
  void waitsUntilAnEmptiedThirdVoterIsVerified() {
    assertWaitsForThirdVoter(createLog(RECOVERED_TERM, /* isVerified= */ false));
  }

  @Test
  void waitsUntilAVerifiedThirdVoterHasAnEntryOfTheRecovery() {
    assertWaitsForThirdVoter(createLog(3, /* isVerified= */ true));
  }

  /** The monitor must poll past {@code thirdLog}, and must not wait for the last two voters. */
  private void assertWaitsForThirdVoter(ReplicationStatus thirdLog) {
    ClusterConfig config = TestConfigs.createConfig(directory, 1);
    Queue<ClusterStatus> statuses =
        new ArrayDeque<>(List.of(createStatus(config, thirdLog), createStatus(config, RECOVERED)));

    new RecoveryMonitor(statuses::remove, () -> config, List.of(0))
        .waitUntilDurable(new PrintWriter(Writer.nullWriter()));

    assertThat(statuses).isEmpty();
  }

  private static ClusterStatus createStatus(ClusterConfig config, ReplicationStatus thirdLog) {
    List<ReplicaSpec> voters = config.getShard(0).voters();
    List<ReplicationStatus> logs = List.of(RECOVERED, RECOVERED, thirdLog, EMPTY, EMPTY);
    List<Replica> replicas =
        IntStream.range(0, logs.size())
            .mapToObj(index ->
                TestReplicas.createReplica(
                    voters.get(index).id(),
                    index == 0 ? Role.PRIMARY : Role.RECOVERING,
                    logs.get(index),
                    null))
            .toList();
    return new ClusterStatus("", List.of(), List.of(), replicas, "");
  }

  private static ReplicationStatus createLog(long lastTerm, boolean isVerified) {
    long index = lastTerm == 0 ? 0 : 10;
    return new ReplicationStatus(
        RECOVERED_TERM, 0, isVerified, index == 0, false, index, lastTerm, index, "", "", Map.of());
  }
}
