package io.cellgate.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatedNamedCutsTest {
  private static final List<String> LINES = List.of("0,1,\"a\"", "0,2,\"b,c\"");

  @Test
  void appliesEachKindOfChange() {
    List<String> changes =
        List.of("0,1,\"a\",\"delete\"", "0,2,\"b,c,d\",\"update\"", "0,3,\"e\",\"insert\"");
    assertThat(RepeatedNamedCuts.applyChanges(LINES, changes))
        .containsExactlyInAnyOrder("0,2,\"b,c,d\"", "0,3,\"e\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0,1,\"a\",\"insert\"",
        "0,1,\"a\",\"update\"",
        "0,3,\"a\",\"update\"",
        "0,1,\"x\",\"delete\""
      })
  void reportsAChangeThatContradictsTheEarlierExport(String change) {
    assertThat(RepeatedNamedCuts.applyChanges(LINES, List.of(change)))
        .contains("impossible change " + change);
  }
}
