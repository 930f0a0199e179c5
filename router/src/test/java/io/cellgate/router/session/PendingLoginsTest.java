package io.cellgate.router.session;

import static io.cellgate.core.KnownBugException.runCheck;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import io.cellgate.sql.testing.TestLoop;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which connection yields to a new one on a full router. Time advances only on request. */
class PendingLoginsTest {
  private static final int FLOOD_CONNECTION_COUNT = 200;
  private static final InetAddress CLIENT_ADDRESS = createAddress(250);

  private final TestLoop loop = new TestLoop();
  private final List<Integer> closedIds = new ArrayList<>();
  private final PendingLogins logins = new PendingLogins(loop, id -> _ -> closedIds.add(id));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8})
  void floodOfFewAddressesYieldsAtOnce(int addressCount) {
    addFlood(addressCount);

    assertThat(tryAdmit(CLIENT_ADDRESS)).isTrue();
    assertThat(closedIds).containsExactly(1);
  }

  @Test
  void floodYieldsAlthoughTheOldestLoginIsOfAnotherAddress() {
    logins.add(0, createAddress(100));
    addFlood(6);

    assertThat(tryAdmit(CLIENT_ADDRESS)).isTrue();
    assertThat(closedIds).containsExactly(1);
  }

  @Test
  void youngLoginDoesNotYieldToAFlood() {
    logins.add(0, CLIENT_ADDRESS);
    addFlood(2);

    assertThat(tryAdmit(createAddress(0))).isFalse();
    loop.advanceTime(SECONDS.toNanos(1));
    assertThat(tryAdmit(createAddress(0))).isTrue();
    assertThat(closedIds).containsExactly(0);
  }

  @Test
  @ExpectedToFail(
      value = "F136: before a login, only the address distinguishes a client from a flood",
      withExceptions = KnownBugException.class)
  void floodYieldsToAClientOfItsOwnAddress() {
    addFlood(1);

    requireAdmission(createAddress(0));
  }

  @Test
  @ExpectedToFail(
      value = "F136: an address with few pending logins is not recognized as part of a flood",
      withExceptions = KnownBugException.class)
  void floodOfManyAddressesYieldsAtOnce() {
    addFlood(FLOOD_CONNECTION_COUNT);

    requireAdmission(CLIENT_ADDRESS);
  }

  private void requireAdmission(InetAddress address) {
    runCheck("is admitted", () -> assertThat(tryAdmit(address)).as("is admitted").isTrue());
  }

  /** Adds connections with ids from 1, from {@code addressCount} addresses in turn. */
  private void addFlood(int addressCount) {
    for (int index = 0; index < FLOOD_CONNECTION_COUNT; index++) {
      logins.add(index + 1, createAddress(index % addressCount));
    }
  }

  private boolean tryAdmit(InetAddress address) {
    return logins.tryCloseOldest(address, () -> {});
  }

  private static InetAddress createAddress(int index) {
    return InetAddress.ofLiteral("192.0.2." + index);
  }
}
