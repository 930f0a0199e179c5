package io.cellgate.cli.binlog;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static io.cellgate.cli.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.local.LocalCluster;
import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Debezium's embedded engine, with the account and the settings of docs/binlog.md. */
class DebeziumIT {
  private static final List<String> TABLES = List.of("accounts", "orders", "items", "events");
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @TempDir Path directory;

  /** The rows that the events have left, by table. */
  private final Map<String, List<String>> rowsByTable = new HashMap<>();

  private final List<String> problems = new ArrayList<>();
  private final AtomicLong streamedCount = new AtomicLong();

  @BeforeAll
  static void limitLogging() {
    System.setProperty("org.slf4j.simpleLogger.log.io.debezium", "warn");
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "warn");
  }

  @Test
  void snapshotAndStreamHaveEachChangeOnce() throws Exception {
    try (TestCluster cluster =
            TestCluster.start(
                LocalCluster.Options.DEFAULT
                    .withShardCount(3)
                    .withLinkRoundTrip(Duration.ofMillis(4)));
        Connection source = cluster.connect("a")) {
      execute(source, "SET read_mode = 'strong'");
      RandomWrites.createTables(source);
      cluster.runCommand("binlog", "enable").requireSuccess();
      execute(source, Manual.readBlock("Debezium", "sql").strip().split(";\\s*"));
      // Debezium repeats changes by design if it stops within them, so it is idle at each stop.
      try (Engine first =
          streamBesideWrites(cluster, source, () -> new Engine(cluster.getPort("b")))) {
        cluster.kill("router-b-0");
        // The connector connects again by itself.
        streamBesideWrites(
            cluster,
            source,
            () -> {
              cluster.startStopped();
              return first;
            });
      }
      try (Engine _ = streamBesideWrites(cluster, source, () -> new Engine(cluster.getPort("c")))) {
        execute(
            source,
            "CREATE TABLE added (id INT PRIMARY KEY, code INT, KEY (code) GLOBAL) PARTITION BY KEY (code)",
            "ALTER TABLE added ADD price DECIMAL(5, 2) NOT NULL DEFAULT 1.5 FIRST, ADD details JSON",
            "INSERT INTO added (id, code, details) VALUES (1, 2, '{\"a\": [3]}')");
        waitUntil("the new table has its row", () -> !getRows("added").isEmpty());
        assertThat(getRows("added")).containsExactly("1.50 1 2 {\"a\":[3]}");
      }
    }
  }

  /**
   * Writes from before {@code startEngine} until the engine streams, and then compares the tables.
   */
  private Engine streamBesideWrites(
      TestCluster cluster, Connection source, Callable<Engine> startEngine) throws Exception {
    Engine engine;
    try (RandomWrites _ = new RandomWrites(cluster, List.of("a", "c"))) {
      long endCount = streamedCount.get() + 300;
      engine = startEngine.call();
      waitUntil("changes arrive", () -> engine.result.isDone() || streamedCount.get() >= endCount);
    }
    requireEqualTables(source, engine);
    return engine;
  }

  private void requireEqualTables(Connection source, Engine engine) throws SQLException {
    long marker = -streamedCount.get();
    execute(source, "INSERT INTO events VALUES (" + marker + ", 'last')");
    waitUntil(
        "the last change has arrived",
        () -> engine.result.isDone() || getRows("events").contains(marker + " last"));
    assertThat(engine.result).isNotDone();
    synchronized (this) {
      assertThat(problems).isEmpty();
    }
    for (String table : TABLES) {
      assertThat(getRows(table))
          .containsExactlyInAnyOrderElementsOf(queryRows(source, "SELECT * FROM " + table));
    }
  }

  private synchronized List<String> getRows(String table) {
    return List.copyOf(rowsByTable.getOrDefault(table, List.of()));
  }

  /** A lost or repeated change leaves a before image that is no row, or a surplus row. */
  private synchronized void applyEvent(ChangeEvent<String, String> event) {
    JsonNode change = parseJson(event.value() == null ? "{}" : event.value());
    if (!change.has("op")) {
      return;
    }
    List<String> rows =
        rowsByTable.computeIfAbsent(change.at("/source/table").asText(), _ -> new ArrayList<>());
    if (change.get("before").isObject() && !rows.remove(formatRow(change.get("before")))) {
      problems.add("no row has the before image of " + change);
    }
    if (change.get("after").isObject()) {
      rows.add(formatRow(change.get("after")));
    }
    if (!change.get("op").asText().equals("r")) {
      streamedCount.incrementAndGet();
    }
  }

  private static String formatRow(JsonNode row) {
    return row.valueStream().map(JsonNode::asText).collect(Collectors.joining(" "));
  }

  private static JsonNode parseJson(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** One run of the connector, which continues from the offsets of the previous one. */
  private final class Engine implements AutoCloseable {
    private final CompletableFuture<String> result = new CompletableFuture<>();
    private final DebeziumEngine<ChangeEvent<String, String>> engine;

    Engine(int port) throws IOException {
      Properties settings = new Properties();
      settings.load(new StringReader(Manual.readBlock("Debezium", "properties")));
      settings.putAll(
          Map.of(
              "name", "test",
              "database.hostname", "127.0.0.1",
              "database.port", String.valueOf(port),
              "offset.storage.file.filename", directory.resolve("offsets").toString(),
              "schema.history.internal", "io.debezium.storage.file.history.FileSchemaHistory",
              "schema.history.internal.file.filename", directory.resolve("history").toString(),
              "converter.schemas.enable", "false",
              "decimal.handling.mode", "string",
              "retriable.restart.connector.wait.ms", "500"));
      engine =
          DebeziumEngine.create(Json.class)
              .using(settings)
              .using((_, message, error) -> result.complete(message + ": " + error))
              .notifying(DebeziumIT.this::applyEvent)
              .build();
      Thread.ofPlatform().start(engine);
    }

    @Override
    public void close() throws IOException {
      if (!result.isDone()) {
        engine.close();
      }
      result.join();
    }
  }
}
