package io.cellgate.cli.clients;

import static io.cellgate.cli.clients.Jdbc.queryText;
import static io.cellgate.cli.harness.Queries.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.TestCluster.Driver;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Savepoint;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Connector/J, MariaDB Connector/J and HikariCP. */
class JdbcIT {
  private static final String TOTAL = "SELECT SUM(quantity) FROM stock";
  private static final String INCREMENT = "UPDATE stock SET quantity = quantity + 1";

  private final TestCluster cluster = TestCluster.getShared();
  private String database;
  private String token;

  @BeforeEach
  void createTable() throws SQLException {
    database = cluster.createDatabase();
    try (Connection connection = cluster.connect("a", database)) {
      execute(
          connection,
          "CREATE TABLE stock (id INT AUTO_INCREMENT PRIMARY KEY, quantity INT)",
          "INSERT INTO stock (quantity) VALUES (10), (20), (30)");
      token = queryText(connection, "SELECT @@position_token");
    }
  }

  @ParameterizedTest
  @EnumSource
  void batchAndSavepointCommitAcrossShards(Driver driver) throws SQLException {
    try (Connection connection = cluster.connect(driver, "b", database);
        PreparedStatement insert =
            connection.prepareStatement(
                "INSERT INTO stock (quantity) VALUES (?)", Statement.RETURN_GENERATED_KEYS)) {
      connection.setAutoCommit(false);
      for (int index = 0; index < 10; index++) {
        insert.setInt(1, 100);
        insert.addBatch();
      }
      insert.executeBatch();
      assertThat(insert.getGeneratedKeys().next()).isTrue();
      Savepoint savepoint = connection.setSavepoint();
      execute(connection, "DELETE FROM stock");
      connection.rollback(savepoint);
      connection.setAutoCommit(true);
      assertThat(queryText(connection, TOTAL)).isEqualTo("1060");
    }
  }

  @ParameterizedTest
  @EnumSource
  void queryTimeoutInterruptsLockWait(Driver driver) throws SQLException {
    try (Connection owner = cluster.connect(driver, "a", database);
        Connection waiter = cluster.connect(driver, "b", database);
        Statement statement = waiter.createStatement()) {
      execute(owner, "BEGIN", INCREMENT);
      statement.setQueryTimeout(1);
      assertThatThrownBy(() -> statement.execute(INCREMENT))
          .isInstanceOf(SQLTimeoutException.class);
      execute(owner, "ROLLBACK");
      execute(waiter, INCREMENT);
      assertThat(queryText(waiter, TOTAL)).isEqualTo("63");
    }
  }

  @Test
  void pooledReadOnlyTransactionRunsOnReplicas() throws SQLException {
    try (HikariDataSource pool = createPool(Driver.MYSQL, "root", cluster.getPassword())) {
      try (Connection connection = pool.getConnection()) {
        connection.setReadOnly(true);
        assertReadsReplicas(connection);
      }
      try (Connection connection = pool.getConnection()) {
        execute(connection, INCREMENT);
        assertThat(queryText(connection, TOTAL)).isEqualTo("63");
      }
    }
  }

  @Test
  void readOnlyAccountRunsOnReplicasWithoutSignalFromDriver() throws SQLException {
    String user = "reader_" + database;
    try (Connection admin = cluster.connect("a")) {
      execute(
          admin,
          "CREATE USER " + user + " IDENTIFIED BY 'secret'",
          "GRANT SELECT ON *.* TO " + user);
    }
    try (HikariDataSource pool = createPool(Driver.MARIADB, user, "secret");
        Connection connection = pool.getConnection()) {
      assertReadsReplicas(connection);
      assertThatThrownBy(() -> execute(connection, INCREMENT)).hasMessageContaining("denied");
    }
    String url = Jdbc.getUrl(cluster, Driver.MARIADB, "c", database);
    assertThatThrownBy(() -> DriverManager.getConnection(url, user, "wrong"))
        .hasMessageContaining("Access denied");
  }

  private void assertReadsReplicas(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    execute(connection, "SET position_token = '" + token + "'");
    assertThat(queryText(connection, TOTAL)).isEqualTo("60");
    connection.commit();
    assertThat(Jdbc.getPrimaryStatementCount(connection)).isZero();
  }

  private HikariDataSource createPool(Driver driver, String user, String password) {
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(Jdbc.getUrl(cluster, driver, "c", database));
    pool.setUsername(user);
    pool.setPassword(password);
    pool.setMaximumPoolSize(1);
    return pool;
  }
}
