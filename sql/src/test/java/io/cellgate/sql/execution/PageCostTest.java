package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogPrograms;
import io.cellgate.sql.catalog.StatisticsScan;
import io.cellgate.sql.catalog.TableStatistics;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.testing.MemoryCluster;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  @Test
  void scanForTheHighestIdEndsItsPageInARunOfTombstones() {
    database.run("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)");
    cluster.raiseRecoveryEpoch(0);
    cluster.startRecording();
    assertThatThrownBy(() -> database.run("INSERT INTO t VALUES (NULL)"))
        .hasMessageContaining("reset after a forced recovery");
    database.run("INSERT INTO t VALUES (NULL)");
    assertScanEndsInTombstones(7); // SCAN_MAX_ID
  }

  @Test
  void analyzeEndsItsPageInARunOfTombstones() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY)");
    Catalog catalog = database.catalogCache.getCatalog();
    cluster.startRecording();
    CompletableFuture<TableStatistics> statistics = new CompletableFuture<>();
    StatisticsScan.start(
        cluster,
        catalog,
        catalog.findTable("app", "t"),
        0,
        Callback.of(statistics::complete, statistics::completeExceptionally));
    database.loop.runUntil(statistics::isDone);

    assertScanEndsInTombstones(15); // SCAN_STATISTICS
  }

  /** Repeats the recorded request of the catalog's program with {@code programOrdinal}. */
  private void assertScanEndsInTombstones(int programOrdinal) {
    byte[] program = {0, (byte) programOrdinal};
    ShardRequest scan =
        cluster.getBatches().stream()
            .flatMap(List::stream)
            .filter(request -> Arrays.equals(request.program(), program))
            .findFirst()
            .orElseThrow();
    InvocationHandler tombstones =
        (_, method, _) -> method.getName().equals("scan") ? new TombstoneCursor() : null;
    var view =
        (ShardView)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ShardView.class}, tombstones);

    assertThat(
            CatalogPrograms.decode(program).execute(view, scan.arguments(), null, new ByteWriter()))
        .as("the continuation")
        .isNotNull();
  }

  /** A million deleted keys, which one call skips unless the caller stops at them. */
  private static final class TombstoneCursor implements Cursor {
    private int remainingCount;

    @Override
    public void stopAtTombstones() {
      remainingCount = 1_000_000;
    }

    @Override
    public boolean advance() {
      return remainingCount-- > 0;
    }

    @Override
    public boolean isTombstone() {
      return true;
    }

    @Override
    public byte[] getKey() {
      return new ByteWriter().writeInt(remainingCount).toByteArray();
    }

    @Override
    public byte[] getValue() {
      throw new IllegalStateException("a tombstone has no value");
    }

    @Override
    public void close() {}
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
