package io.cellgate.cli.bench.scenario;

import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.marketplace.KeyRange;
import io.cellgate.workload.report.Verdict;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** One client repeats a large write, with a pause after each. */
final class LargeWriteScenario implements FaultScenario {
  private static final int ROWS_PER_SHARD = 100_000;
  private static final int ROWS_PER_INSERT = 1000;
  private static final int ROW_TEXT_LENGTH = 100;
  private static final int VALUE_BYTES = 20_000_000;
  private static final Duration PAUSE = Duration.ofSeconds(5);

  /**
   * An UPDATE of 100,000 rows on every shard or on one, or a REPLACE of one 20 MB value, near the
   * row size limit.
   */
  enum Kind {
    MANY_ROWS,
    ONE_SHARD,
    ONE_VALUE
  }

  private final ScenarioContext context;
  private final Kind kind;
  private String table = "";
  private int commitCount;

  LargeWriteScenario(ScenarioContext context, Kind kind) {
    this.context = context;
    this.kind = kind;
  }

  @Override
  public void prepare() throws SQLException, InterruptedException {
    table =
        context.recreateTable(
            "large_writes",
            "shard_key BIGINT, id BIGINT, version BIGINT, content LONGBLOB, PRIMARY KEY (shard_key, id)");
    if (kind != Kind.ONE_VALUE) {
      boolean isOneShard = kind == Kind.ONE_SHARD;
      int rowCount = ROWS_PER_SHARD * (isOneShard ? 1 : context.getShardCount());
      long faultedKey = context.findKey(ScenarioContext.FAULTED_SHARD);
      context
          .target()
          .runInParallel(
              new KeyRange(1, rowCount).split(ROWS_PER_INSERT),
              (connection, keys) ->
                  connection.execute(
                      LongStream.rangeClosed(keys.first(), keys.last())
                          .mapToObj(key ->
                              "(%s,%s,0,'%s')"
                                  .formatted(
                                      isOneShard ? faultedKey : key,
                                      key,
                                      "x".repeat(ROW_TEXT_LENGTH)))
                          .collect(
                              Collectors.joining(",", "REPLACE INTO " + table + " VALUES ", ""))));
    }
  }

  @Override
  public void injectFault(RunControl control) throws SQLException, InterruptedException {
    try (Connection connection =
        context
            .target()
            .connectionFactory()
            .open(context.target().routers().getFirst(), Duration.ofMinutes(2))) {
      while (control.getElapsedSeconds() < context.options().faultEndSecond()) {
        long startNanoTime = System.nanoTime();
        String outcome = "committed";
        try (PreparedStatement statement = prepareWrite(connection)) {
          statement.executeUpdate();
          commitCount++;
        } catch (SQLException e) {
          outcome = "failed (" + e.getMessage() + ")";
        }
        control.recordEvent(
            "a large write %s after %s ms"
                .formatted(
                    outcome, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanoTime)));
        Thread.sleep(PAUSE);
      }
    }
  }

  private PreparedStatement prepareWrite(Connection connection) throws SQLException {
    if (kind != Kind.ONE_VALUE) {
      String filter =
          kind == Kind.ONE_SHARD
              ? " WHERE shard_key = " + context.findKey(ScenarioContext.FAULTED_SHARD)
              : "";
      return connection.prepareStatement("UPDATE " + table + " SET version = version + 1" + filter);
    }
    byte[] value = new byte[VALUE_BYTES];
    ThreadLocalRandom.current().nextBytes(value);
    PreparedStatement statement =
        connection.prepareStatement("REPLACE INTO " + table + " VALUES (1, 1, 0, ?)");
    statement.setBytes(1, value);
    return statement;
  }

  @Override
  public List<Verdict> computeVerdicts(Window run) {
    List<Verdict> verdicts = new ArrayList<>(run.requireFreshReads());
    verdicts.add(Verdict.requireAtLeast("large writes committed", commitCount, 1, ""));
    return verdicts;
  }
}
