package io.cellgate.core.position;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.DatabaseException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class PositionTokenTest {
  @Property(seed = "1")
  void decodesWhatItEncodes(@ForAll long clusterId, @ForAll @LongRange long position) {
    String token = PositionToken.encode(clusterId, position);
    assertThat(token).matches("[A-Za-z0-9._-]{1,64}");
    assertThat(PositionToken.decode(clusterId, " " + token + "\n")).isEqualTo(position);
  }

  @Property(seed = "2")
  void rejectsOneChangedCharacter(
      @ForAll @LongRange long position, @ForAll @IntRange(max = 29) int index) {
    StringBuilder token = new StringBuilder(PositionToken.encode(7, position));
    token.setCharAt(index, token.charAt(index) == 'A' ? 'B' : 'A');
    assertInvalid(token.toString(), "position_token");
  }

  @Property(seed = "3")
  void rejectsArbitraryText(@ForAll String text) {
    assertInvalid(text, "position_token");
    assertInvalid("cg1." + text, "position_token");
  }

  @Test
  void rejectsTokenOfAnotherCluster() {
    assertInvalid(PositionToken.encode(8, 1), "another cluster");
  }

  private static void assertInvalid(String token, String expectedMessage) {
    assertThatThrownBy(() -> PositionToken.decode(7, token))
        .hasMessageContaining(expectedMessage)
        .isInstanceOfSatisfying(
            DatabaseException.class, error -> assertThat(error.getCode()).isEqualTo(9005));
  }
}
