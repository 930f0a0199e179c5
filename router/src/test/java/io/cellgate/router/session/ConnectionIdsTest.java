package io.cellgate.router.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionIdsTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 300, 1280})
  void everyRouterFindsTheRouterOfAnId(int routerCount) {
    List<String> routerIds =
        IntStream.range(0, routerCount).mapToObj(index -> "r" + index).toList();
    ConnectionIds first = new ConnectionIds(() -> routerIds, "r0");
    for (String routerId : routerIds) {
      int id = new ConnectionIds(() -> routerIds, routerId).allocateId();
      assertThat(first.findRouterId(id)).isEqualTo(routerId);
    }
  }

  @Test
  void addedRouterKeepsTheIdsOfTheOthers() {
    int id = new ConnectionIds(() -> List.of("b", "c"), "c").allocateId();
    assertThat(new ConnectionIds(() -> List.of("a", "b", "c"), "a").findRouterId(id))
        .isEqualTo("c");
  }

  @Test
  void idInUseIsSkippedAfterWraparound() {
    ConnectionIds ids = new ConnectionIds(() -> List.of("a"), "a");
    int usedId = ids.allocateId();
    IntStream laterIds =
        IntStream.range(0, 3_000_000)
            .map(_ -> {
              int id = ids.allocateId();
              ids.releaseId(id);
              return id;
            });
    assertThat(laterIds.filter(id -> id <= 0 || id == usedId).count()).isZero();
  }

  @Test
  void routerThatIsAddedLaterIsFound() {
    AtomicReference<List<String>> routerIds = new AtomicReference<>(List.of("a"));
    ConnectionIds running = new ConnectionIds(routerIds::get, "a");
    routerIds.set(List.of("a", "b"));

    assertThat(running.findRouterId(new ConnectionIds(routerIds::get, "b").allocateId()))
        .isEqualTo("b");
  }
}
