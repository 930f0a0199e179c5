package io.cellgate.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.clients.ExternalProgram;
import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * After each random ALTER TABLE, the rows and keys equal MySQL's, and the definition loads into
 * both servers.
 */
class RandomAlterationIT {
  private static final int STATEMENT_COUNT = 25;
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e", "f");
  private static final List<String> TYPES =
      List.of(
          "INT",
          "BIGINT NOT NULL",
          "VARCHAR(10)",
          "VARCHAR(20) COLLATE utf8mb4_bin",
          "TEXT",
          "DECIMAL(6, 1)",
          "ENUM('3', '2', '1', '4')",
          "ENUM('0', '1', '2', '3', '4')",
          "ENUM('x', 'X', 'y', 'z') COLLATE utf8mb4_bin");

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("cellgate.alterationSeeds", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void tableAgreesWithMySql(long seed) throws Exception {
    Random random = new Random(seed * 1_000_003);
    TestCluster cluster = TestCluster.getShared();
    String database = "alterations_" + seed;
    try (ProtocolClient mysql = new ProtocolClient(MySqlServer.getShared().getPort(), "");
        ProtocolClient cellgate = new ProtocolClient(cluster.getPort("a"), cluster.getPassword())) {
      List<ProtocolClient> servers = List.of(mysql, cellgate);
      for (ProtocolClient server : servers) {
        server.requireSuccess("CREATE DATABASE " + database);
        server.requireSuccess("USE " + database);
        server.requireSuccess(
            "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, c VARCHAR(10), d INT AS (b + 1) STORED, UNIQUE (c(2)), KEY (a))");
        server.requireSuccess(
            "INSERT INTO t (id, a, b, c) VALUES (1, 1, 3, '2'), (2, 2, 1, '3'), (3, 3, 2, '1')");
      }
      List<String> history = new ArrayList<>();
      for (int step = 0; step < STATEMENT_COUNT; step++) {
        String statement =
            IntStream.rangeClosed(0, random.nextInt(2))
                .mapToObj(_ -> generateClauses(random, mysql))
                .collect(Collectors.joining(", ", "ALTER TABLE t ", ""));
        // MySQL runs only what cellgate accepts: a refusal changes no row.
        if (cellgate.query(statement).errorCode() != 0) {
          continue;
        }
        history.add(statement);
        assertThat(mysql.query(statement).errorCode()).as("%s", history).isZero();
        for (String query :
            List.of(
                "SELECT * FROM t ORDER BY id",
                "SELECT index_name, column_name, sub_part FROM information_schema.statistics WHERE table_schema = DATABASE() AND table_name = 't' AND index_name <> 'PRIMARY' ORDER BY 1, seq_in_index")) {
          assertThat(cellgate.requireSuccess(query).rows())
              .as("%s", history)
              .isEqualTo(mysql.requireSuccess(query).rows());
        }
        String definition =
            cellgate
                .requireSuccess("SHOW CREATE TABLE t")
                .rows()
                .getFirst()
                .get(1)
                .replace("`t`", "`copy`");
        for (ProtocolClient server : servers) {
          assertThat(server.query(definition).errorCode())
              .as("%s after %s", definition, history)
              .isZero();
          server.requireSuccess("DROP TABLE copy");
        }
      }
      assertThat(history).as("accepted statements").isNotEmpty();
      dumpAndLoad(cluster, database);
      cellgate.requireSuccess("SET read_mode = 'strong'");
      assertThat(cellgate.requireSuccess("SELECT * FROM t ORDER BY id").rows())
          .as("the loaded dump after %s", history)
          .isEqualTo(mysql.requireSuccess("SELECT * FROM t ORDER BY id").rows());
      servers.forEach(server -> server.requireSuccess("DROP DATABASE " + database));
    }
  }

  private static void dumpAndLoad(TestCluster cluster, String database) throws Exception {
    List<String> arguments =
        List.of(
            "--no-defaults",
            "-h127.0.0.1",
            "-P" + cluster.getPort("a"),
            "-uroot",
            "--password=" + cluster.getPassword(),
            database);
    ExternalProgram.MARIADB.run(
        arguments, ExternalProgram.MARIADB_DUMP.run(arguments, new byte[0]));
  }

  private static String generateClauses(Random random, ProtocolClient mysql) {
    String name = pickElement(random, NAMES);
    String other = pickElement(random, NAMES);
    String type = pickElement(random, TYPES);
    return switch (random.nextInt(12)) {
      case 0, 1, 2 -> "MODIFY %s %s".formatted(name, type);
      case 3 -> "ADD %s %s".formatted(name, type);
      // With another type, MySQL takes the byte length of the old key for a prefix; see
      // differences.txt.
      case 4 ->
          "DROP %s, ADD %s %s"
              .formatted(
                  name,
                  name,
                  mysql
                      .requireSuccess(
                          "SELECT COALESCE(MAX(column_type), 'INT') FROM information_schema.columns WHERE table_schema = DATABASE() AND column_name = '"
                              + name
                              + "'")
                      .rows()
                      .getFirst()
                      .getFirst());
      case 5 -> "RENAME COLUMN %s TO %s, ADD %s %s".formatted(name, other, name, type);
      case 6 ->
          "RENAME COLUMN %s TO %s, RENAME COLUMN %s TO %s".formatted(name, other, other, name);
      case 7 -> "DROP %s, RENAME COLUMN %s TO %s".formatted(name, other, name);
      case 8 -> "ADD %s VARCHAR(30) AS (CONCAT(%s, '')) STORED".formatted(name, other);
      case 9 -> "CHANGE %s %s %s AFTER id".formatted(name, other, type);
      case 10 -> "ADD KEY k%d (%s(3))".formatted(random.nextInt(100), name);
      default -> "CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_general_ci";
    };
  }

  private static String pickElement(Random random, List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
