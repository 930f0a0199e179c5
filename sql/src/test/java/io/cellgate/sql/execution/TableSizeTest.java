package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.catalog.TableSize;
import io.cellgate.sql.program.PageLimits;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableSizeTest {
  private static final int ROW_COUNT = 20_000;

  private final TestDatabase database = new TestDatabase(4, PageLimits.ON_PRIMARIES);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "BIGINT; 0; #",
        "BIGINT; 0; # + 60000",
        "BIGINT; 0; # * # * #",
        "BIGINT; # DIV 5; # MOD 5",
        "BIGINT; # MOD 7; #",
        "CHAR(32); 0; MD5(#)",
        "BINARY(16); 0; UNHEX(MD5(#))",
        "VARCHAR(40); 0; CONCAT('user', #, '@example.com')",
        "DATETIME; 0; '2030-01-01' + INTERVAL # MINUTE"
      })
  void estimateIsWithinAFactorOfTwo(String type, String group, String key) {
    database.run(
        "CREATE TABLE t (a INT, id %s, n INT, note TEXT, PRIMARY KEY (a, id), KEY (n)) PARTITION BY KEY (id)"
            .formatted(type));
    String row = "(%s, %s, #, REPEAT('x', 200))".formatted(group, key);
    for (int start = 0; start < ROW_COUNT; start += 1000) {
      database.run(
          IntStream.range(start, start + 1000)
              .mapToObj(number -> row.replace("#", Integer.toString(number)))
              .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
    }

    TableSize size = database.estimateSize("t");

    assertThat(size.rowCount()).isBetween(ROW_COUNT / 2L, ROW_COUNT * 2L);
    assertThat(size.rowBytes() / size.rowCount()).isBetween(200L, 400L);
    assertThat(size.indexBytes()).isBetween(ROW_COUNT * 4L, size.rowBytes() / 2);
  }

  @Test
  void smallTableIsCountedExactly() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY)");
    assertThat(database.estimateSize("t")).isEqualTo(new TableSize(0, 0, 0));
    database.run("INSERT INTO t VALUES (1), (2), (3), (4), (5), (6)");
    database.run("DELETE FROM t WHERE id = 2");

    assertThat(database.estimateSize("t").rowCount()).isEqualTo(5);
  }

  @Test
  @Tag("oldestClusterVersion")
  void nothingIsSampledBeforeVersion9() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY)");
    database.run("INSERT INTO t VALUES (1)");

    assertThat(database.estimateSize("t").rowCount()).isZero();
  }
}
