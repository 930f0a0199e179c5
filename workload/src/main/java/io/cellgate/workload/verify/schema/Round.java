package io.cellgate.workload.verify.schema;

import io.cellgate.workload.client.RouterAddress;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.client.Tasks;
import io.cellgate.workload.verify.Recording;
import io.cellgate.workload.verify.history.SchemaRound.Observation;
import io.cellgate.workload.verify.history.SchemaRound.Subject;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@link SchemaScenario}, and the steps that scenarios share. DDL runs on one router,
 * and probes on a second. Writers avoid that one, since they would refresh its catalog. In the text
 * of a statement, {@code $t} stands for the round's table.
 */
final class Round implements AutoCloseable {
  /** The table starts with these rows, in tenant 0: more than one page of a backfill. */
  static final int SEED_ROW_COUNT = 1100;

  private static final Duration BUILD_POLL_INTERVAL = Duration.ofMillis(20);

  /** Statements that run while an index build cannot finish. */
  interface Steps {
    void run(SchemaClient client) throws SQLException;
  }

  private final Target target;
  private final Recording recording;
  private final String table;
  private final SplittableRandom random;
  private final List<RouterAddress> routers;
  private final List<SchemaClient> clients = new CopyOnWriteArrayList<>();
  private final List<Observation> observations = new CopyOnWriteArrayList<>();
  private @Nullable SchemaClient ddlClient;
  private @Nullable SchemaClient probeClient;
  private RowWriter.Interval removal = RowWriter.Interval.NONE;
  private volatile boolean isScenarioRunning = true;

  Round(Target target, Recording recording, String table, SplittableRandom random) {
    this.target = target;
    this.recording = recording;
    this.table = table;
    this.random = random;
    routers = new CopyOnWriteArrayList<>(target.routers());
    Collections.shuffle(routers, random);
  }

  /** Returns the name for a database or account that this round creates. */
  String getScratchName() {
    return recording.table().database() + table.substring(table.lastIndexOf('_'));
  }

  SplittableRandom splitRandom() {
    return random.split();
  }

  List<Observation> getObservations() {
    return List.copyOf(observations);
  }

  void run(SchemaScenario scenario) throws SQLException, InterruptedException {
    createTable();
    execute(
        IntStream.range(0, SEED_ROW_COUNT)
            .mapToObj(id -> "(0, %d, 'new', %d)".formatted(id, id))
            .collect(
                Collectors.joining(",", "INSERT INTO $t (tenant, id, state, code) VALUES ", "")));
    probe("[" + SEED_ROW_COUNT + "]", "SELECT COUNT(*) FROM $t");
    List<RowWriter> writers = new ArrayList<>();
    List<Tasks.Task> tasks = new ArrayList<>();
    for (int routerIndex : List.of(0, 2)) {
      RowWriter writer =
          new RowWriter(
              recording, table, (writers.size() + 1) * RowWriter.IDS_PER_WRITER, random.split());
      writers.add(writer);
      tasks.add(() -> runWriter(writer, routerIndex, scenario.removesTable()));
    }
    tasks.add(() -> {
      try {
        scenario.run(this);
        compareIndexes();
      } finally {
        isScenarioRunning = false;
      }
    });
    Tasks.runAll(tasks, List.of());
    execute("SET read_mode = 'primary'");
    for (RowWriter writer : writers) {
      observations.add(writer.compareRows(getDdlClient(), removal));
    }
    observations.addAll(TableComparison.compareIndexes(getDdlClient(), table));
    execute("DROP TABLE $t");
    probe("error 1146", "SELECT * FROM $t LIMIT 0");
  }

  void createTable() throws SQLException {
    execute(
        "CREATE TABLE $t (tenant INT, id INT, state ENUM('new', 'paid'), code INT, note INT,"
            + " PRIMARY KEY (tenant, id), KEY by_state (state))");
  }

  /** Replaces {@code $t} in {@code sql}. */
  String expand(String sql) {
    return sql.replace("$t", table);
  }

  /** Runs {@code sql} on the router for DDL. */
  void execute(String sql) throws SQLException {
    getDdlClient().execute(expand(sql));
  }

  /** Runs {@code sql} on the router for DDL, and returns "ok" or its error. */
  String getOutcome(String sql) throws SQLException {
    return getDdlClient().getOutcome(client -> client.execute(expand(sql)));
  }

  /** Runs {@code steps}, which remove all rows, on the router for DDL. */
  void removeRows(Steps steps) throws SQLException {
    long startNanos = recording.getElapsedNanos();
    steps.run(getDdlClient());
    removal = new RowWriter.Interval(startNanos, recording.getElapsedNanos());
  }

  /** Records the rows of {@code sql} on the second router, with a token that covers the DDL. */
  void probe(String expected, String sql) throws SQLException {
    probe(expected, sql, client -> client.queryRows(expand(sql)));
  }

  void probeRows(String expected, String sql) throws SQLException {
    record(Subject.ROWS, sql, getProbeClient().queryRows(expand(sql)).toString(), expected);
  }

  void probe(String expected, String description, SchemaClient.Query query) throws SQLException {
    record(Subject.CATALOG, description, getProbeClient().getOutcome(query), expected);
  }

  void record(Subject subject, String description, String actual, String... acceptable) {
    observations.add(new Observation(subject, expand(description), List.of(acceptable), actual));
  }

  /** Compares on replicas, while the writers run. */
  void compareIndexes() throws SQLException {
    observations.addAll(TableComparison.compareIndexes(getProbeClient(), table));
  }

  /**
   * Runs {@code statement}, which builds the index {@code built}, and runs {@code steps} on another
   * router while a row lock delays the backfill. A failover can end that delay early. Returns the
   * outcome of {@code statement}.
   */
  String runDuringBuild(String statement, Steps steps) throws SQLException, InterruptedException {
    SchemaClient blocker = openClient(1);
    SchemaClient other = openClient(2);
    blocker.execute("BEGIN");
    blocker.execute(expand("SELECT id FROM $t WHERE tenant = 0 AND id = 0 FOR UPDATE"));
    AtomicReference<String> outcome = new AtomicReference<>("");
    Tasks.Task interfere =
        () -> {
          try (blocker) {
            while (outcome.get().isEmpty()
                && other
                    .queryRows(expand("SHOW INDEX FROM $t WHERE Key_name = 'built'"))
                    .isEmpty()) {
              Thread.sleep(BUILD_POLL_INTERVAL);
            }
            steps.run(other);
          }
        };
    Tasks.runAll(List.of(() -> outcome.set(getOutcome(statement)), interfere), List.of());
    getDdlClient().copyTokenFrom(other);
    return Objects.requireNonNull(outcome.get());
  }

  /**
   * Opens a connection, which the round closes, to one of its routers in their random order. It
   * gives up a router that is down, so that DDL also runs while a site is lost.
   */
  SchemaClient openClient(int routerIndex) throws SQLException {
    while (true) {
      List<RouterAddress> candidates = List.copyOf(routers);
      RouterAddress router = candidates.get(routerIndex % candidates.size());
      try {
        SchemaClient client = SchemaClient.open(target, router, recording.table().database());
        clients.add(client);
        return client;
      } catch (SQLException e) {
        if (!SchemaClient.isTransient(e) || !removeRouter(router)) {
          throw e;
        }
      }
    }
  }

  @Override
  public void close() {
    clients.forEach(SchemaClient::close);
  }

  /** Returns false if {@code router} is the only one left. */
  private synchronized boolean removeRouter(RouterAddress router) {
    if (routers.equals(List.of(router))) {
      return false;
    }
    routers.remove(router);
    return true;
  }

  private void runWriter(RowWriter writer, int routerIndex, boolean mayLackTable)
      throws SQLException, InterruptedException {
    SchemaClient client = openClient(routerIndex);
    boolean isUsable = true;
    while (isScenarioRunning && isUsable) {
      isUsable = writer.writeRow(client, mayLackTable);
    }
  }

  private SchemaClient getDdlClient() throws SQLException {
    if (ddlClient == null) {
      ddlClient = openClient(0);
    }
    return ddlClient;
  }

  private SchemaClient getProbeClient() throws SQLException {
    SchemaClient client = probeClient == null ? openClient(1) : probeClient;
    probeClient = client;
    client.copyTokenFrom(getDdlClient());
    return client;
  }
}
