package io.cellgate.workload.bench;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.cellgate.workload.bench.TrafficOptions.PoolMode;
import io.cellgate.workload.bench.TrafficOptions.ReadKeys;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficOptionsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 17})
  void refusesARouterChoiceCountOutOfRange(int count) {
    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            new TrafficOptions(
                PoolMode.SHARED, Duration.ofSeconds(1), ReadKeys.ALL, 0, 16, 0, count))
        .withMessageContaining("the router choice count must be from 1 to 16");
  }
}
