package io.cellgate.cli.transactions;

import io.cellgate.cli.harness.TestCluster;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a client in each site, and a table with the ids 10, 20 and so on to 120. */
abstract class AbstractTransactionIT {
  static final String READ_COMMITTED = "READ COMMITTED";
  static final String REPEATABLE_READ = "REPEATABLE READ";
  static final String SERIALIZABLE = "SERIALIZABLE";

  Client first;
  Client second;
  Client third;
  private String database;

  @BeforeEach
  void createTable() throws SQLException {
    database = TestCluster.getShared().createDatabase();
    first = connect("a");
    second = connect("b");
    third = connect("c");
    first.execute(
        "CREATE TABLE t (id INT PRIMARY KEY, k INT, v INT, KEY (k))",
        IntStream.rangeClosed(1, 12)
            .mapToObj(row -> "(%d, %d, 0)".formatted(10 * row, row))
            .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
  }

  @AfterEach
  void closeClients() throws SQLException {
    first.close();
    second.close();
    third.close();
  }

  Client connect(String site) throws SQLException {
    Client client = new Client(TestCluster.getShared().connect(site, database));
    client.execute("SET read_mode = 'primary', innodb_lock_wait_timeout = 20");
    return client;
  }
}
