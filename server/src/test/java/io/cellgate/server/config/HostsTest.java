package io.cellgate.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

final class HostsTest {
  @Test
  void returnsTheFormThatCertificatesCarry() {
    assertThat(Hosts.parse("DB-1.Example.")).isEqualTo("db-1.example");
    assertThat(Hosts.parse("[::1]")).isEqualTo("::1");
    assertThat(Hosts.parse("10.0.0.1")).isEqualTo("10.0.0.1");
  }

  @Test
  void refusesWhatNoCertificateCanName() {
    for (String host :
        List.of(
            ".",
            "a..b",
            "a.b..",
            "a-.b",
            "a.-b",
            "x".repeat(64) + ".b",
            "abc.".repeat(63) + "b",
            "10.0.0.256",
            "fe80::1%eth0",
            "ca.")) {
      assertThatIllegalArgumentException().as(host).isThrownBy(() -> Hosts.parse(host));
    }
  }
}
