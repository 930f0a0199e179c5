package io.cellgate.sql.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.Values;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class KeysTest {
  private static final byte[] PREFIX = Keys.getIndexPrefix(255, 255);

  @Property(tries = 20_000, seed = "1")
  void compositeKeysSortAsTheirValues(@ForAll long seed) {
    RandomValues random = new RandomValues(seed);
    ByteWriter leftKey = new ByteWriter();
    ByteWriter rightKey = new ByteWriter();
    int expectedOrder = 0;
    for (int column = 0; column < 3; column++) {
      SqlType type = random.nextType();
      Object left = random.nextValue(type);
      Object right = random.nextInt(3) == 0 ? left : random.nextValue(type);
      Keys.appendValue(leftKey, type, left);
      Keys.appendValue(rightKey, type, right);
      expectedOrder = expectedOrder != 0 ? expectedOrder : Values.compare(type, left, right);
    }
    assertThat(
            Integer.signum(Arrays.compareUnsigned(leftKey.toByteArray(), rightKey.toByteArray())))
        .isEqualTo(Integer.signum(expectedOrder));
  }

  @Property(tries = 20_000, seed = "2")
  void rangeHoldsExactlyTheValuesBetweenItsBounds(
      @ForAll long seed, @ForAll boolean lowerInclusive, @ForAll boolean upperInclusive) {
    RandomValues random = new RandomValues(seed);
    SqlType type =
        Stream.generate(random::nextType)
            .filter(next -> next.kind() != TypeKind.ENUM)
            .findFirst()
            .orElseThrow();
    Object value = random.nextValue(type);
    Object lower = random.nextInt(3) == 0 ? value : random.nextOperand(type);
    Object upper = random.nextInt(3) == 0 ? value : random.nextOperand(type);
    lower = random.nextInt(4) == 0 ? null : lower;
    upper = random.nextInt(4) == 0 ? null : upper;
    ByteWriter key = new ByteWriter().writeRaw(PREFIX);
    Keys.appendValue(key, type, value);
    Keys.appendValue(key, SqlType.BIGINT, seed);

    KeyRange range = KeyBounds.getRange(PREFIX, type, lower, lowerInclusive, upper, upperInclusive);

    assertThat(range.contains(key.toByteArray()))
        .isEqualTo(
            value != null
                && (lower == null
                    || Values.compareOperands(type, value, lower) >= (lowerInclusive ? 0 : 1))
                && (upper == null
                    || Values.compareOperands(type, upper, value) >= (upperInclusive ? 0 : 1)));
  }

  @Property(tries = 20_000, seed = "3")
  void equalityFindsTheKeyAndShardOfExactlyTheEqualValue(@ForAll long seed) {
    RandomValues random = new RandomValues(seed);
    SqlType type = random.nextType();
    Object value = random.nextValue(type);
    Object operand = random.nextOperand(type);
    Object found = KeyBounds.findEqualValue(type, operand);
    if (value != null) {
      boolean isEqual = Values.compareOperands(type, value, operand) == 0;
      assertThat(found != null && encodeValue(type, found).equals(encodeValue(type, value)))
          .isEqualTo(isEqual);
      if (isEqual) {
        assertThat(ShardHash.getShard(type, found, 256))
            .isEqualTo(ShardHash.getShard(type, value, 256));
      }
    }
  }

  @Property(tries = 10_000, seed = "4")
  void decodableValuesAreReadBack(@ForAll long seed) {
    RandomValues random = new RandomValues(seed);
    SqlType type =
        Stream.generate(random::nextType).filter(Keys::isDecodable).findFirst().orElseThrow();
    Object value = random.nextValue(type);
    ByteReader reader = new ByteReader(HexFormat.of().parseHex(encodeValue(type, value)));
    assertThat(Keys.readValue(reader, type)).isEqualTo(value);
    assertThat(reader.getRemaining()).isZero();
  }

  @Property(tries = 10_000, seed = "5")
  void likeRangeHoldsEveryStringWithThePrefix(@ForAll long seed, @ForAll Collation collation) {
    RandomValues random = new RandomValues(seed);
    SqlType type = SqlType.ofString(collation.getSuperset());
    String start = (String) random.nextOperand(SqlType.STRING);
    ByteWriter key = new ByteWriter().writeRaw(PREFIX);
    Keys.appendValue(
        key, type, Assignment.convert(type, start + random.nextOperand(SqlType.STRING), "column"));
    Object pattern = Assignment.convert(type, start + "%", "column");
    assertThat(KeyBounds.getLikeRange(PREFIX, type, pattern, "!").contains(key.toByteArray()))
        .isTrue();
  }

  @Test
  void uniqueIndexKeyHasThePrimaryKeyOnlyIfAValueIsNull() {
    TableDefinition table =
        RandomValues.createTable(
            List.of(
                ColumnDefinition.of("id", SqlType.BIGINT, false),
                ColumnDefinition.of("code", SqlType.BIGINT, true)));
    IndexDefinition index = new IndexDefinition(1, "by_code", List.of(1), true, true);

    assertThat(Keys.encodeKey(table, index, Row.of(new Object[] {5L, 6L})))
        .asHexString()
        .isEqualTo("01810781018106");
    assertThat(Keys.encodeKey(table, index, Row.of(new Object[] {5L, null})))
        .asHexString()
        .isEqualTo("0181078101008105");
  }

  /** These bytes are on users' disks. A failure here needs a new format, not new expectations. */
  @Test
  void storedFormatIsUnchanged() {
    assertThat(encodeValue(SqlType.BIGINT, -257L)).isEqualTo("7dfeff");
    assertThat(encodeValue(SqlType.ofDecimal(2), new BigDecimal("2.56"))).isEqualTo("820100");
    assertThat(encodeValue(SqlType.DOUBLE, 1.0)).isEqualTo("883ff0000000000000");
    assertThat(encodeValue(SqlType.DATE, LocalDate.of(1970, 1, 2))).isEqualTo("85141dd76000");
    assertThat(encodeValue(SqlType.BYTES, new byte[] {0, 7})).isEqualTo("0100ff070001");
    String allCharacters =
        IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
            .filter(codePoint ->
                codePoint < Character.MIN_SURROGATE || codePoint > Character.MAX_SURROGATE)
            .mapToObj(Character::toString)
            .collect(Collectors.joining());
    assertThat(
            Stream.of(Collation.values())
                .skip(1)
                .filter(collation -> collation.getSuperset() == collation)
                .map(collation ->
                    encodeValue(SqlType.ofString(collation), allCharacters).hashCode()))
        .containsExactly(1679852738, 942667762, 470335068, -769200052, 210943944, 1004669617);
  }

  private static String encodeValue(SqlType type, Object value) {
    ByteWriter writer = new ByteWriter();
    Keys.appendValue(writer, type, value);
    return HexFormat.of().formatHex(writer.toByteArray());
  }
}
