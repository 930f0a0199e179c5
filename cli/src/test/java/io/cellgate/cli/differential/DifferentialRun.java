package io.cellgate.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.differential.GeneratedStatement.Kind;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** Runs the schema, data and statements of one seed on cellgate and on MariaDB. */
final class DifferentialRun {
  private static final String DRIVER_OPTIONS =
      "&sslMode=disable&allowPublicKeyRetrieval=true&useServerPrepStmts=true&cachePrepStmts=false&useAffectedRows=true&tinyInt1isBit=false";

  private final long seed;
  private final Random random;
  private final Connection cellgate;
  private final Connection mariaDb;
  private final List<String> definitions = new ArrayList<>();
  private final List<String> mismatches = new ArrayList<>();
  private int statementCount;
  private int errorCount;
  private int refusedCount;

  /** Statements are counted once; {@code errorCount} is that of equal errors on both servers. */
  record Report(int statementCount, int errorCount, int refusedCount, List<String> mismatches) {}

  private DifferentialRun(long seed, Connection cellgate, Connection mariaDb) {
    this.seed = seed;
    this.random = new Random(new SplittableRandom(seed).nextLong());
    this.cellgate = cellgate;
    this.mariaDb = mariaDb;
  }

  static Report run(long seed, int statementCount, String cellgateUrl, String mariaDbUrl)
      throws SQLException {
    try (Connection cellgate = DriverManager.getConnection(cellgateUrl + DRIVER_OPTIONS);
        Connection mariaDb = DriverManager.getConnection(mariaDbUrl + DRIVER_OPTIONS)) {
      return new DifferentialRun(seed, cellgate, mariaDb).runStatements(statementCount);
    }
  }

  private Report runStatements(int targetCount) {
    String database = "differential_" + seed;
    defineSchema(
        new ExpressionGenerator(random, List.of()).expand("SET NAMES utf8mb4 COLLATE {collation}"));
    defineSchema("CREATE DATABASE " + database);
    defineSchema("USE " + database);
    List<Table> tables = createTables();
    QueryGenerator queries = new QueryGenerator(random, tables);
    boolean tablesAgree = true;
    while (statementCount < targetCount && tablesAgree) {
      if (random.nextInt(5) > 0) {
        compareOutcomes(queries.generateQuery());
      } else {
        Table table = tables.get(random.nextInt(tables.size()));
        tablesAgree = compareWrite(table, new WriteGenerator(random, table).generateWrite());
      }
    }
    defineSchema("DROP DATABASE " + database);
    return new Report(statementCount, errorCount, refusedCount, mismatches);
  }

  private List<Table> createTables() {
    SchemaGenerator schema = new SchemaGenerator(random);
    List<Table> tables = schema.generateTables();
    for (Table table : tables) {
      definitions.add(schema.generateCreateTable(table));
      defineSchema(definitions.getLast());
      compareWrite(table, new WriteGenerator(random, table).generateInsert("REPLACE", 30));
      // MariaDB scans instead, so that it checks cellgate's index access by another method.
      for (int indexNumber = 0; indexNumber < 3; indexNumber++) {
        definitions.add(schema.generateCreateIndex(table, indexNumber));
        requireSuccess(cellgate, definitions.getLast());
      }
    }
    return tables;
  }

  /** Returns whether {@code table} still has the same rows on both servers. */
  private boolean compareWrite(Table table, String sql) {
    compareOutcomes(new GeneratedStatement(sql, Kind.WRITE));
    String select = "SELECT * FROM " + table.name();
    return checkAgreement(
        "table contents after " + sql,
        Outcome.execute(cellgate, select, Kind.UNORDERED_ROWS, false),
        Outcome.execute(mariaDb, select, Kind.UNORDERED_ROWS, false));
  }

  private void compareOutcomes(GeneratedStatement statement) {
    statementCount++;
    boolean prepared = random.nextInt(4) == 0;
    Outcome actual = Outcome.execute(cellgate, statement.sql(), statement.kind(), prepared);
    if (actual.isRefused()) {
      refusedCount++;
      return;
    }
    Outcome expected =
        Outcome.execute(mariaDb, translateStatement(statement.sql()), statement.kind(), prepared);
    if (checkAgreement((prepared ? "prepared " : "") + statement.sql(), actual, expected)
        && actual.errorCode() != 0) {
      errorCount++;
    }
  }

  private boolean checkAgreement(String description, Outcome actual, Outcome expected) {
    if (!actual.agreesWith(expected)) {
      mismatches.add(
          "seed %d: %s%n  cellgate: %s%n  MariaDB:  %s%n  schema: %s%n"
              .formatted(
                  seed,
                  description,
                  actual.describeDifference(expected),
                  expected.describeDifference(actual),
                  definitions));
    }
    return actual.agreesWith(expected);
  }

  private void defineSchema(String sql) {
    requireSuccess(cellgate, sql);
    requireSuccess(mariaDb, translateStatement(sql));
  }

  private static void requireSuccess(Connection connection, String sql) {
    assertThat(Outcome.execute(connection, sql, Kind.WRITE, false).message()).as(sql).isEmpty();
  }

  /**
   * MariaDB has other names for MySQL 8's collations. Its index lookups round their operands (k =
   * -0.5 finds k = -1), so a neutral XOR makes it evaluate conditions row by row. COALESCE keeps
   * MIN and MAX off indexes too, which order an ENUM by member index instead of as a string.
   */
  private static String translateStatement(String sql) {
    return sql.replaceAll(" WHERE | OR | ON (?=a\\.)", "$0 0 XOR ")
        .replaceAll("(MIN|MAX)\\(([\\w.]+)\\)", "$1(COALESCE($2))")
        .replace("utf8mb4_0900_ai_ci", MariaDbServer.DEFAULT_COLLATION)
        .replace("utf8mb4_0900_bin", "utf8mb4_nopad_bin");
  }
}
