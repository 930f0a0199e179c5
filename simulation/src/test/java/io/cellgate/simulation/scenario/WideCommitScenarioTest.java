package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.fault.CommitStep;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.simulation.workload.Row;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Request;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction over many shards whose router dies. */
final class WideCommitScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 48;
  private static final int COPY_COUNT = 5;

  WideCommitScenarioTest() {
    super(ClusterConfig.createDefault(SHARD_COUNT));
  }

  @ParameterizedTest
  @CsvSource({"PREPARE, 1, 0", "PREPARE, 47, 0", "PREPARE, 48, 1", "RESOLVE, 1, 1"})
  void recoveryCostIsLinearInTheParticipantCount(
      CommitStep step, int count, int expectedWriteCount) {
    Row[] rows =
        IntStream.range(0, SHARD_COUNT).mapToObj(shard -> new Row(shard, 0)).toArray(Row[]::new);
    AtomicInteger inquiryCount = new AtomicInteger();
    addFault(
        cluster
            .getNetwork()
            .addSendListener((_, _, message) -> {
              if (message instanceof NodeLink.Frame frame
                  && frame.body() instanceof Request.Inquire) {
                inquiryCount.incrementAndGet();
              }
            }));
    injectFaultAt(step, count, SimulatedProcess::kill);
    start("a", planWrite(rows));
    runForMillis(3000);
    assertThat(getRouter("a").findGateway()).isNull();
    // If every participant asked every other, one round would be 48 * 47 * 5 inquiries.
    assertThat(inquiryCount.get()).isBetween(1, 12 * SHARD_COUNT * COPY_COUNT);
    assertThat(countCommittedWrites(rows)).containsOnly(expectedWriteCount);
  }
}
