package io.cellgate.sql.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardHashTest {
  private static final int SHARD_COUNT = 256;

  @Test
  void equalValuesOfDifferentTypesShareAShard() {
    assertThat(getShard(SqlType.ofInteger(TypeKind.TINYINT, false), 100L))
        .isEqualTo(getShard(SqlType.UNSIGNED_BIGINT, 100L))
        .isEqualTo(getShard(SqlType.ofDecimal(2), new BigDecimal("100.00")));
    assertThat(getShard(SqlType.ofDecimal(1), new BigDecimal("1.5")))
        .isEqualTo(getShard(SqlType.ofDecimal(3), new BigDecimal("1.500")));
    assertThat(getShard(SqlType.FLOAT, 1.5f)).isEqualTo(getShard(SqlType.DOUBLE, 1.5));
    assertThat(getShard(SqlType.DATE, LocalDate.of(2024, 2, 29)))
        .isEqualTo(getShard(SqlType.ofDateTime(3), LocalDateTime.of(2024, 2, 29, 0, 0)));
    assertThat(getShard(SqlType.STRING, "Élan")).isEqualTo(getShard(SqlType.STRING, "elan"));
  }

  @Test
  void sequentialAndStridedKeysSpreadEvenly() {
    for (long stride : new long[] {1, 256, 1L << 32}) {
      int[] integerCounts = new int[SHARD_COUNT];
      int[] stringCounts = new int[SHARD_COUNT];
      for (long index = 0; index < 1000 * SHARD_COUNT; index++) {
        integerCounts[getShard(SqlType.BIGINT, index * stride)]++;
        stringCounts[getShard(SqlType.STRING, "buyer" + index * stride)]++;
      }
      assertThat(IntStream.concat(IntStream.of(integerCounts), IntStream.of(stringCounts)))
          .allMatch(count -> count > 850 && count < 1150);
    }
  }

  /** Rows are on these shards on users' disks. */
  @Test
  void storedFormatIsUnchanged() {
    assertThat(
            List.of(
                getShard(SqlType.BIGINT, 1L),
                getShard(SqlType.BIGINT, -42L),
                getShard(SqlType.ofString(Collation.AI_CI_1400), "buyer"),
                getShard(SqlType.ofString(Collation.AI_CI_0900), "buyer"),
                getShard(SqlType.BYTES, new byte[] {1, 2}),
                getShard(SqlType.ofDecimal(1), new BigDecimal("1.5")),
                getShard(SqlType.DATE, LocalDate.of(2024, 2, 29))))
        .containsExactly(86, 116, 185, 39, 203, 217, 8);
  }

  private static int getShard(SqlType type, Object value) {
    return ShardHash.getShard(type, value, SHARD_COUNT);
  }
}
