package io.cellgate.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DemoTest {
  @Test
  void warnsOnlyIfReadsFailOrAreSlowBeforeTheFault() {
    assertThat(Demo.describeOverload(1000, 0, 80)).isEmpty();
    assertThat(Demo.describeOverload(20, 980, 80)).contains("too busy", "980 of 1000 reads failed");
    assertThat(Demo.describeOverload(1000, 0, 2500)).contains("too busy", "2500 ms");
  }
}
