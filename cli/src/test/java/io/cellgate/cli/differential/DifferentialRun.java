package io.cellgate.cli.differential;

import io.cellgate.cli.differential.GeneratedStatement.Kind;
import io.cellgate.cli.harness.ProtocolClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** Runs the schema, data and statements of one seed on cellgate and on MySQL. */
final class DifferentialRun {
  private final long seed;
  private final Random random;
  private final ProtocolClient cellgate;
  private final ProtocolClient mysql;
  private final List<String> definitions = new ArrayList<>();
  private final List<String> mismatches = new ArrayList<>();
  private final List<String> refusals = new ArrayList<>();
  private int statementCount;
  private int errorCount;

  /** Statements are counted once; {@code errorCount} is that of equal errors on both servers. */
  record Report(
      int statementCount, int errorCount, List<String> refusals, List<String> mismatches) {}

  DifferentialRun(long seed, ProtocolClient cellgate, ProtocolClient mysql) {
    this.seed = seed;
    this.random = new Random(new SplittableRandom(seed).nextLong());
    this.cellgate = cellgate;
    this.mysql = mysql;
  }

  Report runStatements(int targetCount) {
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
    return new Report(statementCount, errorCount, refusals, mismatches);
  }

  private List<Table> createTables() {
    SchemaGenerator schema = new SchemaGenerator(random);
    List<Table> tables = schema.generateTables();
    for (Table table : tables) {
      definitions.add(schema.generateCreateTable(table));
      defineSchema(definitions.getLast());
      defineSchema(new WriteGenerator(random, table).generateInsert("REPLACE", 30));
      // MySQL scans instead, so that it checks cellgate's index access by another method.
      for (int indexNumber = 0; indexNumber < 3; indexNumber++) {
        definitions.add(schema.generateCreateIndex(table, indexNumber));
        cellgate.requireSuccess(definitions.getLast());
      }
    }
    return tables;
  }

  /** Returns whether {@code table} still has the same rows on both servers. */
  private boolean compareWrite(Table table, String sql) {
    ClientRequest write = compareOutcomes(new GeneratedStatement(sql, Kind.WRITE));
    ClientRequest select = ClientRequest.ofText("SELECT * FROM " + table.name());
    return checkAgreement(
        "table contents after " + write,
        Outcome.execute(cellgate, select, Kind.UNORDERED_ROWS),
        Outcome.execute(mysql, select, Kind.UNORDERED_ROWS));
  }

  private ClientRequest compareOutcomes(GeneratedStatement statement) {
    statementCount++;
    ClientRequest request =
        random.nextInt(3) == 0
            ? ClientRequest.ofPrepared(statement.sql(), random)
            : ClientRequest.ofText(statement.sql());
    Outcome actual = Outcome.execute(cellgate, request, statement.kind());
    if (actual.isRefused()) {
      refusals.add(actual.message());
    } else if (checkAgreement(
            request.toString(), actual, Outcome.execute(mysql, request, statement.kind()))
        && actual.errorCode() != 0) {
      errorCount++;
    }
    return request;
  }

  private boolean checkAgreement(String description, Outcome actual, Outcome expected) {
    if (!actual.agreesWith(expected)) {
      mismatches.add(
          "seed %d: %s%n  cellgate: %s%n  MySQL:    %s%n  schema: %s%n"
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
    cellgate.requireSuccess(sql);
    mysql.requireSuccess(sql);
  }
}
