package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.router.routing.ShardRoute.Rank;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HostDirectoryTest {
  private static final List<ShardRoute> ONE_REPORTING_HOST =
      List.of(
          new ShardRoute(
              0,
              List.of(new ShardRoute.Replica(1, Rank.LOCAL_PRIMARY, Rank.LOCAL_PRIMARY)),
              List.of(new ReplicaSpec("shard-0-a-0", "a", 0, "node-a-0")),
              0));

  @Test
  void reportsOfOneHostExtendAConfirmationButDoNotRenewAnExpiredOne() {
    HostDirectory hosts = new HostDirectory("router-a-0", id -> id, 0);
    hosts.confirmClock(0);
    hosts.extendConfirmation(ONE_REPORTING_HOST, MILLISECONDS.toNanos(300));
    assertThat(hosts.isClockConfirmed(MILLISECONDS.toNanos(600))).isTrue();

    hosts.extendConfirmation(ONE_REPORTING_HOST, MILLISECONDS.toNanos(800));
    assertThat(hosts.isClockConfirmed(MILLISECONDS.toNanos(800))).isFalse();
  }
}
