package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Row;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import org.junit.jupiter.api.Test;

/** Only the first page of a scan is checked for staleness, so that check must cover all pages. */
final class PagedReadScenarioTest extends Scenario {
  @Test
  void scanDoesNotStartWhileALaterPageHasBeenInDoubtForLongerThanTheBound() {
    runUntilSuccessful("a", planWrite(X));
    getRouter("a").setResolveDelay(SECONDS.toNanos(2));
    runUntilSuccessful("a", planWrite(new Row(0, 2), Y));
    runForMillis(350);

    assertThat(readFirstPage(5000)).isInstanceOf(Reply.Rows.class);
    assertThat(readFirstPage(250)).isNotInstanceOf(Reply.Rows.class);

    runForMillis(3000);
    assertThat(readFirstPage(250)).isInstanceOf(Reply.Rows.class);
  }

  private Reply readFirstPage(long maxStalenessMillis) {
    HostedReplica primary = getReplica(0, 0);
    ReadOptions options =
        new ReadOptions(
            primary.findStatus().closedPosition(),
            MILLISECONDS.toNanos(maxStalenessMillis),
            MILLISECONDS.toNanos(50));
    return callDirectly(primary, new CutRequest.Read(options, ListProgram.createFullScan(0, 1)));
  }
}
