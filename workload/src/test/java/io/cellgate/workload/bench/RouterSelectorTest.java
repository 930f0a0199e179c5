package io.cellgate.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.workload.client.RouterAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouterSelectorTest {
  private final RouterAddress routerA = new RouterAddress("a", "127.0.0.1", 1);
  private final RouterAddress routerB = new RouterAddress("b", "127.0.0.1", 2);
  private final RouterAddress routerC = new RouterAddress("c", "127.0.0.1", 3);
  private final RouterSelector selector = new RouterSelector(List.of(routerA, routerB, routerC));

  @Test
  void reportsUnreachableRouterOnlyWhileAnotherIsLeft() {
    List<RouterAddress> reported = new ArrayList<>();
    selector.setUnreachableListener(reported::add);
    List.of(routerA, routerA, routerB, routerC)
        .forEach(router -> selector.setReachable(router, false));
    assertThat(reported).containsExactly(routerA, routerB);
  }

  @Test
  void movesAnUnreachableRoutersClientsEvenlyAndBack() {
    selector.setReachable(routerA, false);
    assertThat(selectRouters("a")).containsExactly(routerB, routerC, routerB, routerC);
    assertThat(selectRouters("b")).containsOnly(routerB);
    selector.setReachable(routerA, true);
    assertThat(selectRouters("a")).containsOnly(routerA);
  }

  @Test
  void keepsClientsInTheirSiteWhenNoRouterIsUsable() {
    selector.setEvacuatedShare("a", 1);
    selector.setReachable(routerB, false);
    assertThat(selectRouters("a")).containsOnly(routerC);
    selector.setReachable(routerC, false);
    assertThat(selectRouters("a")).containsOnly(routerA);
  }

  private List<RouterAddress> selectRouters(String site) {
    return IntStream.range(0, 4).mapToObj(number -> selector.selectRouter(site, number)).toList();
  }
}
