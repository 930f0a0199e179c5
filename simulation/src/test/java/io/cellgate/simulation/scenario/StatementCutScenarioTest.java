package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.core.shard.IsolationLevel.SERIALIZABLE;
import static io.cellgate.simulation.workload.ScriptedSql.OK;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.workload.ScriptedSql;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A cross-shard transaction starts between two batches of a statement. The statement's rows and the
 * tables must then be those of a serial order, for each plan shape and isolation level.
 */
@SharedNodes
final class StatementCutScenarioTest extends Scenario {
  private static final long SEED = Long.getLong("cellgate.seed", 1);
  private static final String CONFLICT = "error 1213";

  /** {@code #n} is the key with index n. The seed chooses the keys, and thereby their shards. */
  private static final Pattern KEY_PATTERN = Pattern.compile("#(\\d+)");

  private static final int KEY_COUNT = 20;

  /** Children precede their parents. */
  private static final List<String> TABLES = List.of("links", "owners", "items", "orders", "sums");

  private static final List<String> INITIAL_ROWS =
      List.of(
          "INSERT INTO orders VALUES (#0, 7, 100, 1), (#1, 8, 100, 0), (#2, 8, 100, 0), (#3, 8, 100, 0)",
          "INSERT INTO items VALUES (#4, #0, 10), (#5, #1, 20), (#6, #2, 30)",
          "INSERT INTO sums VALUES (#7, 60)",
          "INSERT INTO owners VALUES (#0, 1), (#1, 0), (#2, 0), (#3, 0)",
          "INSERT INTO links VALUES (#8, #0), (#9, #0)");

  /** Each changes other rows, so that no lock of a statement blocks all of them. */
  private static final List<List<String>> TRANSFERS =
      List.of(
          List.of(
              "INSERT INTO orders VALUES " + formatRows(10, 16, key -> "(#" + key + ", 7, 5, 1)"),
              "INSERT INTO items VALUES (#16, #0, 1), (#17, #0, 2), (#18, #10, 3), (#19, #1, 4)",
              "UPDATE sums SET total = total + 10 WHERE id = #7"),
          List.of(
              "UPDATE orders SET is_open = 1, amount = amount - 3 WHERE id IN (#1, #2, #3)",
              "UPDATE items SET amount = amount + 3, order_id = #0 WHERE id IN (#5, #6)"),
          List.of(
              "UPDATE orders SET amount = amount - 5 WHERE id = #0",
              "UPDATE items SET amount = amount + 5 WHERE id = #4"),
          List.of(
              "INSERT INTO items VALUES (#16, #0, 1), (#17, #1, 2)",
              "UPDATE orders SET amount = amount - 3 WHERE id = #0"),
          List.of(
              "UPDATE links SET owner_id = #1 WHERE id = #8",
              "UPDATE owners SET is_closed = 1 WHERE id = #1",
              "INSERT INTO owners VALUES " + formatRows(10, 16, key -> "(#" + key + ", 0)")));

  /** {@code %s} is the position of a locking clause. */
  private static final List<String> QUERY_TEMPLATES =
      List.of(
          "SELECT id, amount FROM orders WHERE seller_id = 7 %s",
          "SELECT i.amount, o.amount FROM items i STRAIGHT_JOIN orders o ON o.id = i.order_id WHERE i.id IN (#4, #16) %s",
          "SELECT o.id, o.amount, i.amount FROM orders o STRAIGHT_JOIN items i ON o.id = i.order_id WHERE o.is_open = 1 %s",
          "SELECT total, (SELECT SUM(amount) FROM items) FROM sums WHERE id = #7 %s",
          "(SELECT id, amount FROM items WHERE amount < 25 %s) UNION ALL (SELECT id, amount FROM orders WHERE id = #0 %<s)");

  /** These never get 1213, unless SERIALIZABLE makes them lock. */
  private static final List<String> QUERIES =
      QUERY_TEMPLATES.stream().map(template -> template.formatted("")).toList();

  /** At READ COMMITTED these never get 1213, since no transfer changes a row that they lock. */
  private static final List<String> COPIES =
      List.of(
          "INSERT INTO links SELECT id + 1000000 * amount, #2 FROM items",
          "INSERT IGNORE INTO links SELECT id + 1000000 * amount, #2 FROM items");

  private static final List<String> LOCKING_STATEMENTS =
      List.of(
          "UPDATE orders SET amount = amount * 2 WHERE seller_id = 7",
          "UPDATE orders SET amount = amount * 2 WHERE seller_id = 7 ORDER BY id LIMIT 50",
          "DELETE FROM orders WHERE seller_id = 7",
          "UPDATE orders SET seller_id = 9 WHERE is_open = 1",
          "DELETE FROM owners WHERE is_closed = 1",
          "UPDATE items i STRAIGHT_JOIN orders o ON o.id = i.order_id SET i.amount = o.amount WHERE i.id IN (#4, #16)",
          "DELETE i FROM items i STRAIGHT_JOIN orders o ON o.id = i.order_id WHERE i.id IN (#4, #16) AND o.amount < 100",
          "UPDATE items SET amount = amount * 2 WHERE order_id IN (SELECT id FROM orders WHERE is_open = 1)",
          "UPDATE sums SET total = (SELECT SUM(amount) FROM items) WHERE id = #7",
          "SELECT o.id, o.amount, i.amount FROM orders o STRAIGHT_JOIN items i ON o.id = i.order_id WHERE o.is_open = 1 FOR UPDATE OF o",
          "SELECT o.id, o.amount, i.amount FROM orders o STRAIGHT_JOIN items i ON o.id = i.order_id WHERE o.id IN (#0, #1, #10) AND o.is_open = 1 FOR SHARE",
          "INSERT INTO sums SELECT id, amount FROM orders WHERE seller_id = 7 FOR UPDATE",
          "INSERT INTO sums VALUES (#7, 0) ON DUPLICATE KEY UPDATE total = (SELECT SUM(amount) FROM items WHERE amount < 15)",
          "INSERT INTO sums SELECT #7, SUM(amount) FROM items ON DUPLICATE KEY UPDATE total = total * VALUES(total)",
          "INSERT IGNORE INTO links VALUES "
              + formatRows(0, 120, row -> "(%d, #%d)".formatted(-1 - row, 10 + row / 20)));

  private final int[] keys =
      new SplittableRandom(SEED).ints(1, 1000).distinct().limit(KEY_COUNT).toArray();
  private ScriptedSql subject;
  private ScriptedSql writer;

  /** The rows that the statement returned, and those of all tables afterwards. */
  private record Outcome(List<String> resultRows, List<List<String>> tableRows) {}

  StatementCutScenarioTest() {
    super(ClusterConfig.createDefault(4));
  }

  static Stream<String> listStatements() {
    return Stream.of(
            QUERIES,
            QUERY_TEMPLATES.stream().map(template -> template.formatted("FOR UPDATE")).toList(),
            COPIES,
            LOCKING_STATEMENTS)
        .flatMap(List::stream);
  }

  @BeforeEach
  void createTables() {
    subject = new ScriptedSql(simulation, getRouter("a").findGateway());
    writer = new ScriptedSql(simulation, getRouter("b").findGateway());
    subject.refreshCatalog();
    for (String definition :
        List.of(
            "orders (id INT PRIMARY KEY, seller_id INT, amount INT, is_open INT, KEY (seller_id) GLOBAL)",
            "items (id INT PRIMARY KEY, order_id INT, amount INT)",
            "sums (id INT PRIMARY KEY, total INT)",
            "owners (id INT PRIMARY KEY, is_closed INT)",
            "links (id INT PRIMARY KEY, owner_id INT, FOREIGN KEY (owner_id) REFERENCES owners (id) ON DELETE CASCADE)")) {
      assertThat(subject.startDdl("CREATE TABLE " + definition).await()).isEqualTo(OK);
    }
    subject.refreshCatalog();
    writer.refreshCatalog();
  }

  /** The history's full scans would take the rows of these tables for lists. */
  @AfterEach
  @Override
  void checkInvariants() {
    simulation.waitUntilIdle();
  }

  @ParameterizedTest
  @MethodSource("listStatements")
  void transferBetweenTwoBatchesIsSeenWholeOrNotAtAll(String statement) throws Exception {
    int interleavingCount = 0;
    for (List<String> transfer : TRANSFERS) {
      List<Outcome> serialOutcomes = new ArrayList<>();
      for (int batchIndex : new int[] {0, Integer.MAX_VALUE}) {
        serialOutcomes.add(new Run(statement, READ_COMMITTED, transfer, batchIndex).execute());
      }
      for (IsolationLevel level : IsolationLevel.values()) {
        for (int batchIndex = 1; ; batchIndex++) {
          Run run = new Run(statement, level, transfer, batchIndex);
          Outcome outcome = run.execute();
          if (!run.isInterleaved) {
            break;
          }
          interleavingCount++;
          assertThat(outcome)
              .as("%s, with %s before batch %d", level, transfer, batchIndex)
              .isIn(serialOutcomes);
        }
      }
    }
    assertThat(interleavingCount).isPositive();
  }

  /** One statement and one transfer on the initial rows. A victim of a conflict runs again. */
  private final class Run {
    private final String statement;
    private final IsolationLevel level;
    private final List<String> transfer;
    private final int transferBatchIndex;
    private final Deque<String> remainingWrites = new ArrayDeque<>();
    private boolean isInterleaved;
    private boolean isCommitting;
    private String transferResult;

    Run(String statement, IsolationLevel level, List<String> transfer, int transferBatchIndex) {
      this.statement = statement;
      this.level = level;
      this.transfer = transfer;
      this.transferBatchIndex = transferBatchIndex;
    }

    Outcome execute() throws InterruptedException {
      commitStatements(
          Stream.concat(TABLES.stream().map(name -> "DELETE FROM " + name), INITIAL_ROWS.stream())
              .toList());
      subject.beginTransaction(level);
      String result = subject.runInSteps(scheduler, insertKeys(statement), this::onBatch);
      boolean mayConflict =
          QUERIES.contains(statement)
              ? level == SERIALIZABLE
              : !COPIES.contains(statement) || level != READ_COMMITTED;
      if (result.equals(CONFLICT) && mayConflict && isInterleaved) {
        awaitTransfer();
        subject.beginTransaction(level);
        result = subject.runInSteps(scheduler, insertKeys(statement), _ -> {});
      }
      assertThat(result).as("%s, beside %s", level, transfer).isEqualTo(OK);
      List<String> resultRows = listRows(subject);
      assertThat(subject.startCommit().await()).isEqualTo(OK);
      if (!isInterleaved || awaitTransfer().equals(CONFLICT)) {
        commitStatements(transfer);
      }
      return new Outcome(resultRows, readTables());
    }

    /** The statement goes on once the transfer has ended, or has waited for one of its locks. */
    private void onBatch(int batchIndex) {
      if (batchIndex == transferBatchIndex) {
        isInterleaved = true;
        remainingWrites.addAll(transfer);
        writer.beginTransaction(READ_COMMITTED);
        advanceTransfer();
        for (int step = 0; step < 15 && transferResult == null; step++) {
          runForMillis(100);
        }
      }
    }

    private void advanceTransfer() {
      String result = writer.findResult();
      if (result != null && (isCommitting || !result.equals(OK))) {
        transferResult = result;
        return;
      }
      if (result != null && remainingWrites.isEmpty()) {
        isCommitting = true;
        writer.startCommit();
      } else if (result != null) {
        writer.startStatement(insertKeys(remainingWrites.remove()));
      }
      scheduler.schedule(MILLISECONDS.toNanos(5), this::advanceTransfer);
    }

    private String awaitTransfer() {
      simulation.waitUntilSolved(() -> transferResult == null ? "the transfer is running" : null);
      assertThat(transferResult).isIn(OK, CONFLICT);
      return transferResult;
    }
  }

  private void commitStatements(List<String> statements) {
    writer.beginTransaction(READ_COMMITTED);
    statements.forEach(sql -> assertThat(writer.runStatement(insertKeys(sql))).isEqualTo(OK));
    assertThat(writer.startCommit().await()).isEqualTo(OK);
  }

  private List<List<String>> readTables() {
    writer.beginTransaction(READ_COMMITTED);
    List<List<String>> tableRows = new ArrayList<>();
    for (String table : TABLES) {
      assertThat(writer.runStatement("SELECT * FROM " + table)).isEqualTo(OK);
      tableRows.add(listRows(writer));
    }
    writer.closeTransaction();
    return tableRows;
  }

  private static List<String> listRows(ScriptedSql connection) {
    return connection.getRows().stream()
        .map(row -> new String(row.bytes(), ISO_8859_1).replaceAll("\\p{Cntrl}", " "))
        .sorted()
        .toList();
  }

  private String insertKeys(String sql) {
    return KEY_PATTERN
        .matcher(sql)
        .replaceAll(match -> String.valueOf(keys[Integer.parseInt(match.group(1))]));
  }

  private static String formatRows(int startIndex, int endIndex, IntFunction<String> formatRow) {
    return IntStream.range(startIndex, endIndex).mapToObj(formatRow).collect(joining(", "));
  }
}
