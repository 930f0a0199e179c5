package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Callback;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache;
import io.cellgate.sql.program.PageLimits;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A router refreshes a catalog of several pages for many connections at once. */
class CatalogRefreshTest {
  private static final int TABLE_COUNT = 40;

  private final TestDatabase database = new TestDatabase(1, PageLimits.ON_REPLICAS);
  private final CatalogCache otherRouter = new CatalogCache();

  @BeforeEach
  void createTables() {
    String columns =
        IntStream.range(0, 200)
            .mapToObj(index -> "c%d_%s INT".formatted(index, "x".repeat(55)))
            .collect(Collectors.joining(", "));
    database.run("CREATE DATABASE IF NOT EXISTS app");
    for (int index = 0; index < TABLE_COUNT; index++) {
      database.run("CREATE TABLE t%d (id INT PRIMARY KEY, %s)".formatted(index, columns));
    }
    database.cluster.startRecording();
  }

  @Test
  void concurrentRefreshesReadOneCopy() {
    List<CompletableFuture<Catalog>> results =
        Stream.generate(this::startRefresh).limit(50).toList();
    database.loop.runUntil(() -> results.stream().allMatch(CompletableFuture::isDone));
    assertThat(results).allMatch(result -> result.join().getTables("app").size() == TABLE_COUNT);
    assertThat(countContinuations()).isBetween(1L, 3L);
  }

  @Test
  void refreshDoesNotReturnResultOfOlderRead() {
    NavigableMap<byte[], byte[]> oldEntries = database.cluster.getEntries(0);
    database.run("CREATE TABLE added (id INT PRIMARY KEY)");
    NavigableMap<byte[], byte[]> newEntries = database.cluster.getEntries(0);
    database.cluster.replaceEntries(0, oldEntries);
    database.cluster.startRecording();
    CompletableFuture<Catalog> older = startRefresh();
    database.loop.runUntil(() -> database.cluster.getBatches().size() == 1);
    database.cluster.replaceEntries(0, newEntries);
    CompletableFuture<Catalog> newer = startRefresh();
    database.loop.runUntil(() -> older.isDone() && newer.isDone());
    assertThat(older.join().getTables("app")).hasSize(TABLE_COUNT);
    assertThat(newer.join().getTables("app")).hasSize(TABLE_COUNT + 1);
  }

  @Test
  void generationsShareUnchangedTables() {
    CompletableFuture<Catalog> older = startRefresh();
    database.loop.runUntil(older::isDone);
    database.run("ALTER TABLE t0 ADD COLUMN added INT");
    CompletableFuture<Catalog> newer = startRefresh();
    database.loop.runUntil(newer::isDone);

    assertThat(newer.join().findTable("app", "t1")).isSameAs(older.join().findTable("app", "t1"));
    assertThat(newer.join().findTable("app", "t0").columns()).hasSize(202);
  }

  @Test
  void generationsShareUnchangedViews() {
    database.run("CREATE VIEW unchanged AS SELECT id FROM t0");
    database.run("CREATE VIEW original AS SELECT id FROM t1");
    CompletableFuture<Catalog> older = startRefresh();
    database.loop.runUntil(older::isDone);
    database.run("RENAME TABLE original TO renamed");
    CompletableFuture<Catalog> newer = startRefresh();
    database.loop.runUntil(newer::isDone);

    assertThat(newer.join().findView("app", "unchanged"))
        .isNotNull()
        .isSameAs(older.join().findView("app", "unchanged"));
    assertThat(newer.join().findView("app", "renamed")).isNotNull();
  }

  private CompletableFuture<Catalog> startRefresh() {
    CompletableFuture<Catalog> result = new CompletableFuture<>();
    otherRouter.refresh(
        database.cluster,
        database.loop,
        _ -> false,
        Callback.of(result::complete, result::completeExceptionally));
    return result;
  }

  private long countContinuations() {
    return database.cluster.getBatches().stream()
        .flatMap(List::stream)
        .filter(request -> request.continuation() != null)
        .count();
  }
}
