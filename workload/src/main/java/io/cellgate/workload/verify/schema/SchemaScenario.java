package io.cellgate.workload.verify.schema;

import io.cellgate.workload.verify.history.SchemaRound.Subject;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The kinds of DDL, each with the results that it must have on other routers. */
enum SchemaScenario {
  /** Each probe follows a change of its own, since any of them updates its router's catalog. */
  ADD_COLUMN {
    @Override
    void run(Round round) throws SQLException {
      List<String> columns = new ArrayList<>(List.of("tenant", "id", "state", "code", "note"));
      for (String sql :
          List.of(
              "SELECT * FROM $t LIMIT 0",
              "SELECT * FROM $t WHERE tenant = 0 AND id = NULL",
              "SELECT * FROM $t WHERE state = 'none'",
              "SELECT * FROM $t WHERE tenant = 0 AND id = 1")) {
        round.probe(
            addColumn(round, columns), sql, client -> client.queryLabels(round.expand(sql)));
      }
      round.probe(
          addColumn(round, columns),
          "PREPARE of SELECT *",
          client -> client.prepareLabels(round.expand("SELECT * FROM $t")));
      round.probe(
          addColumn(round, columns),
          "DESCRIBE",
          client -> client.queryColumn(round.expand("DESCRIBE $t"), "Field"));
    }

    private String addColumn(Round round, List<String> columns) throws SQLException {
      columns.add("added_" + columns.size());
      round.execute("ALTER TABLE $t ADD " + columns.getLast() + " INT DEFAULT 7");
      return columns.toString();
    }
  },

  ADD_ENUM_MEMBER {
    @Override
    void run(Round round) throws SQLException {
      round.execute(ADD_VOID_MEMBER);
      round.execute("UPDATE $t SET state = 'void' WHERE tenant = 0 AND id = 1");
      round.probe("[1]", "SELECT id FROM $t WHERE state = 'void'");
    }
  },

  CHANGE_COLUMN {
    @Override
    void run(Round round) throws SQLException {
      round.execute("ALTER TABLE $t RENAME COLUMN note TO remark");
      round.probe("error 1054", "SELECT note FROM $t LIMIT 0");
      round.execute("ALTER TABLE $t CHANGE remark note BIGINT, COMMENT 'wider'");
      round.execute("ALTER TABLE $t ALTER note SET DEFAULT 5000000000");
      round.probe(
          "ok",
          "INSERT",
          client -> client.execute(round.expand("INSERT INTO $t (tenant, id) VALUES (0, -1)")));
      round.probe("[5000000000]", "SELECT note FROM $t WHERE tenant = 0 AND id = -1");
    }
  },

  BUILD_AND_DROP_INDEXES {
    @Override
    void run(Round round) throws SQLException {
      round.execute(
          "ALTER TABLE $t ADD INDEX by_code (code), ADD UNIQUE unique_code (code, tenant)");
      round.compareIndexes();
      round.probe(
          "error 1062",
          "a duplicate",
          client ->
              client.execute(round.expand("INSERT INTO $t (tenant, id, code) VALUES (0, -1, 1)")));
      round.execute("DROP INDEX by_code ON $t");
      round.probe("error 1176", "SELECT id FROM $t FORCE INDEX (by_code) LIMIT 0");
    }
  },

  BUILD_OVER_DUPLICATE {
    @Override
    void run(Round round) throws SQLException {
      round.execute("INSERT INTO $t (tenant, id, code) VALUES (0, -1, " + LAST_SEED_ID + ")");
      round.record(
          Subject.INDEX, BUILD_UNIQUE_INDEX, round.getOutcome(BUILD_UNIQUE_INDEX), "error 1062");
      // The index may stay write-only after a fault, and must decide nothing then either.
      round.probe(
          "ok",
          "a duplicate",
          client ->
              client.execute(round.expand("INSERT INTO $t (tenant, id, code) VALUES (0, -2, 1)")));
    }
  },

  /** Either the index comes first and rejects the duplicates, or it fails and rejects none. */
  DUPLICATES_DURING_BUILD {
    @Override
    void run(Round round) throws SQLException, InterruptedException {
      String outcome = writeDuplicatesDuringBuild(round);
      round.record(Subject.INDEX, BUILD_UNIQUE_INDEX, outcome, "ok", "error 1062");
      round.probeRows(outcome.equals("ok") ? "[-2]" : ALL_DUPLICATE_IDS, SELECT_DUPLICATE_IDS);
    }
  },

  /** The index never comes to exist, so it can have rejected or replaced no row. */
  DUPLICATES_DURING_FAILING_BUILD {
    @Override
    void run(Round round) throws SQLException, InterruptedException {
      round.execute("UPDATE $t SET code = 1 WHERE tenant = 0 AND id = " + LAST_SEED_ID);
      round.record(
          Subject.INDEX, BUILD_UNIQUE_INDEX, writeDuplicatesDuringBuild(round), "error 1062");
      round.probeRows(ALL_DUPLICATE_IDS, SELECT_DUPLICATE_IDS);
    }
  },

  ALTER_DURING_BUILD {
    @Override
    void run(Round round) throws SQLException, InterruptedException {
      String build = "CREATE INDEX built ON $t (state, code)";
      String outcome =
          round.runDuringBuild(
              build,
              client -> {
                client.execute(round.expand(ADD_VOID_MEMBER + ", ADD extra INT"));
                client.execute(
                    round.expand(
                        "UPDATE $t SET state = 'void' WHERE tenant = 0 AND id = " + LAST_SEED_ID));
              });
      round.record(Subject.INDEX, build, outcome, "ok");
    }
  },

  GLOBAL_INDEXES {
    @Override
    void run(Round round) throws SQLException, InterruptedException {
      round.execute("CREATE UNIQUE INDEX unique_code ON $t (code)");
      round.execute("CREATE INDEX by_id ON $t (id, code) GLOBAL");
      new KeyContention(round).run();
    }
  },

  /** The duplicates are on different shards, so only their global entries meet. */
  GLOBAL_DUPLICATES_DURING_BUILD {
    @Override
    void run(Round round) throws SQLException, InterruptedException {
      String build = "ALTER TABLE $t ADD UNIQUE built (code), ADD extra INT";
      String insert =
          IntStream.range(1, 9)
              .mapToObj(tenant -> "(" + tenant + ", -1, -1)")
              .collect(
                  Collectors.joining(", ", "INSERT IGNORE INTO $t (tenant, id, code) VALUES ", ""));
      String outcome = round.runDuringBuild(build, client -> client.execute(round.expand(insert)));
      round.record(Subject.INDEX, build, outcome, "ok", "error 1062");
      round.probeRows(
          outcome.equals("ok") ? "[1]" : "[8]", "SELECT COUNT(*) FROM $t WHERE code + 0 = -1");
      round.probe(outcome.equals("ok") ? "[]" : "error 1054", "SELECT extra FROM $t LIMIT 0");
    }
  },

  DROP_DURING_BUILD {
    @Override
    void run(Round round) throws SQLException, InterruptedException {
      String outcome =
          round.runDuringBuild(
              BUILD_UNIQUE_INDEX, client -> client.execute(round.expand("DROP INDEX built ON $t")));
      round.record(Subject.INDEX, BUILD_UNIQUE_INDEX, outcome, "ok", "error 1317");
      round.probe("error 1176", "SELECT id FROM $t FORCE INDEX (built) LIMIT 0");
    }
  },

  TRUNCATE {
    @Override
    void run(Round round) throws SQLException {
      removeRowsDuringTransactions(round, _ -> round.execute("TRUNCATE $t"));
    }
  },

  DROP_AND_CREATE {
    @Override
    void run(Round round) throws SQLException {
      removeRowsDuringTransactions(
          round,
          _ -> {
            round.execute("DROP TABLE $t");
            round.createTable();
          });
    }
  },

  SWAP_BY_RENAME {
    @Override
    void run(Round round) throws SQLException {
      round.execute("CREATE TABLE $t_new LIKE $t");
      removeRowsDuringTransactions(
          round, _ -> round.execute("RENAME TABLE $t TO $t_old, $t_new TO $t"));
      round.probe("[" + Round.SEED_ROW_COUNT + "]", COUNT_SEED_ROWS.replace("$t", "$t_old"));
      round.execute("DROP TABLE $t_old");
    }
  },

  DATABASE {
    @Override
    void run(Round round) throws SQLException {
      String name = round.getScratchName();
      round.execute("CREATE DATABASE " + name);
      round.execute("ALTER DATABASE " + name + " COLLATE utf8mb4_bin");
      round.probe(
          "[utf8mb4_bin]",
          "SELECT DEFAULT_COLLATION_NAME FROM information_schema.SCHEMATA WHERE SCHEMA_NAME = '"
              + name
              + "'");
      round.execute("DROP DATABASE " + name);
      round.probe("error 1049", "USE", client -> client.execute("USE " + name));
    }
  },

  ACCOUNT {
    @Override
    void run(Round round) throws SQLException {
      String name = round.getScratchName();
      round.execute("CREATE USER %s IDENTIFIED BY '%s'".formatted(name, UUID.randomUUID()));
      round.execute("GRANT SELECT ON *.* TO " + name);
      SchemaClient.Query isGranted =
          client -> client.queryRows("SHOW GRANTS FOR " + name).getFirst().contains("SELECT");
      round.probe("true", "SHOW GRANTS has SELECT", isGranted);
      round.execute("REVOKE ALL ON *.* FROM " + name);
      round.probe("false", "SHOW GRANTS has SELECT", isGranted);
      round.execute("DROP USER " + name);
    }
  };

  private static final int LAST_SEED_ID = Round.SEED_ROW_COUNT - 1;
  private static final String ADD_VOID_MEMBER =
      "ALTER TABLE $t MODIFY state ENUM('new', 'paid', 'void')";
  private static final String BUILD_UNIQUE_INDEX = "CREATE UNIQUE INDEX built ON $t (code, tenant)";
  private static final String SELECT_DUPLICATE_IDS =
      "SELECT id FROM $t WHERE tenant = 0 AND id < 0 ORDER BY id DESC";
  private static final String ALL_DUPLICATE_IDS = "[-1, -2, -3, -4]";
  private static final String COUNT_SEED_ROWS =
      "SELECT COUNT(*) FROM $t WHERE tenant = 0 AND id <= " + LAST_SEED_ID;

  abstract void run(Round round) throws SQLException, InterruptedException;

  /** Returns whether the table is missing for a moment, so that a write can get error 1146. */
  boolean removesTable() {
    return this == DROP_AND_CREATE;
  }

  /** Returns the outcome of the build. */
  private static String writeDuplicatesDuringBuild(Round round)
      throws SQLException, InterruptedException {
    String into = round.expand(" INTO $t (tenant, id, code) VALUES ");
    return round.runDuringBuild(
        BUILD_UNIQUE_INDEX,
        client -> {
          client.execute("INSERT" + into + "(0, -1, -1)");
          client.execute("REPLACE" + into + "(0, -2, -1)");
          client.execute("INSERT IGNORE" + into + "(0, -3, -1)");
          client.execute("INSERT" + into + "(0, -4, -1) ON DUPLICATE KEY UPDATE note = 1");
        });
  }

  /** A transaction that has read the table must not see {@code steps}, at any isolation level. */
  private static void removeRowsDuringTransactions(Round round, Round.Steps steps)
      throws SQLException {
    String count = round.expand(COUNT_SEED_ROWS);
    String seedCount = "[" + Round.SEED_ROW_COUNT + "]";
    List<SchemaClient> readers = new ArrayList<>();
    for (String level : List.of("REPEATABLE READ", "READ COMMITTED")) {
      SchemaClient reader = round.openClient(readers.size());
      readers.add(reader);
      reader.execute("SET TRANSACTION ISOLATION LEVEL " + level);
      reader.execute("BEGIN");
      round.record(Subject.ROWS, count, reader.queryRows(count).toString(), seedCount);
    }
    round.removeRows(steps);
    round.probe("[0]", COUNT_SEED_ROWS);
    for (SchemaClient reader : readers) {
      try {
        round.record(
            Subject.ROWS,
            "in an open transaction, " + count,
            reader.queryRows(count).toString(),
            seedCount);
      } catch (SQLException e) {
        if (e.getErrorCode() != SchemaClient.SCHEMA_CHANGED) {
          throw e;
        }
      }
      reader.close();
    }
  }
}
