package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.router.cluster.StrongCut;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The round to the primaries that gives a strong cut. */
final class StrongRoundScenarioTest extends Scenario {
  private final List<StrongCut> cuts = new ArrayList<>();

  @Test
  void completeRoundCoversAWriteOfAnotherRouter() {
    long position = run("a", planWrite(X, Y)).getPosition();
    startRound("c");
    runForMillis(200);

    assertThat(cuts).singleElement().matches(StrongCut::isComplete);
    assertThat(cuts.getFirst().position()).isGreaterThanOrEqualTo(position);
  }

  @Test
  void roundEndsWithoutAShardWhosePrimaryIsLost() {
    cluster.getMembers("a").forEach(Member::losePower);
    startRound("c");
    runForMillis(700);

    assertThat(cuts).singleElement().matches(cut -> !cut.isComplete());
    assertThat(cuts.getFirst().getLimit(0)).isEqualTo(StrongCut.NO_ANSWER);
    assertThat(cuts.getFirst().getLimit(1)).isPositive();
  }

  @Test
  void primaryWithoutALeaseDoesNotAnswer() {
    isolateFromPeers(getReplica(0, 0));
    runForMillis(800);

    assertThat(callDirectly(getReplica(0, 0), new Request.GetLastPosition()))
        .isInstanceOf(Reply.Unavailable.class);
  }

  private void startRound(String site) {
    Gateway gateway = getRouter(site).findGateway();
    gateway.process().execute(() -> gateway.cluster().getStrongCuts().startRound(cuts::add));
  }
}
