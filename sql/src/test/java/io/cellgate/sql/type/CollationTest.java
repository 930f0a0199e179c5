package io.cellgate.sql.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class CollationTest {
  @Property(tries = 20_000, seed = "1")
  void padSpaceOrderIsThatOfPaddedStrings(
      @ForAll @Chars({'\0', '\t', ' ', 'a', '~', '\u007F', 'é', '中'}) @StringLength(max = 4)
          String left,
      @ForAll @Chars({'\0', '\t', ' ', 'a', '~', '\u007F', 'é', '中'}) @StringLength(max = 4)
          String right) {
    assertThat(Integer.signum(Collation.BIN.compare(left, right)))
        .isEqualTo(Integer.signum("%-4s".formatted(left).compareTo("%-4s".formatted(right))));
    assertThat(Integer.signum(Collation.BIN_0900.compare(left, right)))
        .isEqualTo(Integer.signum(left.compareTo(right)));
  }

  @Test
  void comparisonHasTheOrderOfKeys() {
    // Includes ignorable and expanding characters, other spaces, and surrogates.
    List<String> characters =
        IntStream.of(0, '\t', ' ', 0xA0, 's', 'S', 'ß', 0x301, 0x635, 0xFDFA, '中', 0xD83D, 0xDE00)
            .mapToObj(Character::toString)
            .toList();
    List<String> texts = new ArrayList<>(List.of(""));
    for (int index = 0; texts.get(index).length() < 3; index++) {
      for (String character : characters) {
        texts.add(texts.get(index) + character);
      }
    }
    for (Collation collation : Collation.values()) {
      List<byte[]> keys = texts.stream().map(text -> encodeKey(collation, text)).toList();
      for (int left = 0; left < texts.size(); left++) {
        String leftText = texts.get(left);
        byte[] leftKey = keys.get(left);
        int[] orders = new int[texts.size()];
        int[] expectedOrders = new int[texts.size()];
        for (int right = 0; right < texts.size(); right++) {
          orders[right] = Integer.signum(collation.compare(leftText, texts.get(right)));
          expectedOrders[right] = Integer.signum(Arrays.compareUnsigned(leftKey, keys.get(right)));
        }
        assertThat(orders).as("%s, text %d", collation, left).isEqualTo(expectedOrders);
      }
    }
  }

  private static byte[] encodeKey(Collation collation, String text) {
    ByteWriter writer = new ByteWriter();
    collation.appendKey(writer, text);
    return writer.toByteArray();
  }

  @Test
  void utf8mb3ColumnRefusesSupplementaryCharacters() {
    SqlType type = SqlType.ofString(Collation.forCharacterSet("utf8"));
    assertThat(Assignment.convert(type, "中", "c")).isEqualTo("中");
    assertThatThrownBy(() -> Assignment.convert(type, "😀", "c"))
        .hasMessageContaining("Incorrect string value");
  }

  @Test
  void collationsDifferAsInMySql() {
    assertThat(Collation.DEFAULT.compare("Straße", "STRASSE")).isZero();
    assertThat(Collation.DEFAULT.compare("a", "a ")).isNegative();
    assertThat(Collation.DEFAULT.compare("😀", "😁")).isNotZero();
    assertThat(Collation.GENERAL_CI.compare("Straße", "STRASE ")).isZero();
    assertThat(Collation.UNICODE_CI.compare("Straße", "STRASSE ")).isZero();
    assertThat(Collation.UNICODE_CI.compare("😀", "😁")).isZero();
  }

  @Test
  void unknownCharacterSetIsError1115() {
    assertThatThrownBy(() -> Collation.forCharacterSet("latin9"))
        .hasMessageContaining("Unknown character set: 'latin9'")
        .isInstanceOfSatisfying(
            DatabaseException.class, error -> assertThat(error.getCode()).isEqualTo(1115));
  }

  @Test
  void unknownCollationIsRefused() {
    assertThat(Collation.forName("UTF8_general_ci")).isEqualTo(Collation.UTF8MB3_GENERAL_CI);
    assertThatThrownBy(() -> Collation.forName("latin9_swedish_ci"))
        .hasMessageContaining("Unknown collation: 'latin9_swedish_ci'");
  }
}
