package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.testing.MemoryCluster;
import java.util.Collections;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work that returns no row still ends its page. */
final class PageCostTest {
  private final TestDatabase database = new TestDatabase(1, PageLimits.ON_REPLICAS);
  private final MemoryCluster cluster = (MemoryCluster) database.getCluster();

  @Test
  void emptySpansOfAJoinShortenPages() {
    database.run("CREATE TABLE parent (id INT PRIMARY KEY, x INT)");
    database.run("CREATE TABLE child (id INT, a INT, b INT, PRIMARY KEY (id, a, b))");
    database.run("INSERT INTO parent (id) VALUES " + joinTerms(200, id -> "(" + id + ")"));
    cluster.startRecording();
    assertThat(
            database.run(
                "SELECT COUNT(*) FROM parent p LEFT JOIN child c ON c.id = p.id AND c.b = p.x AND c.a IN (%s)"
                    .formatted(joinTerms(500, Integer::toString))))
        .containsExactly("200");
    assertThat(cluster.getBatches()).hasSizeGreaterThan(5);
  }

  @Test
  void backfillTransactionReadsABoundedSizeOfRows() {
    createLargeRows();
    cluster.startRecording();
    database.run("CREATE INDEX by_x ON t (x)");

    // Each page of keys is one scan, and is then read by transactions of its own.
    assertThat(Collections.frequency(cluster.getOperations(), "scan")).isGreaterThan(5);
    database.assertStorageIsConsistent();
  }

  private void createLargeRows() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, x INT, body LONGBLOB)");
    for (int id = 0; id < 12; id++) {
      database.run("INSERT INTO t VALUES (%d, 1, REPEAT('a', 4500000))".formatted(id));
    }
  }

  private static String joinTerms(int count, IntFunction<String> formatTerm) {
    return IntStream.range(0, count).mapToObj(formatTerm).collect(Collectors.joining(", "));
  }
}
