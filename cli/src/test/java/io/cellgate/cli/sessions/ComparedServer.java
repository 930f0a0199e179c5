package io.cellgate.cli.sessions;

import static io.cellgate.cli.harness.Queries.execute;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;

/** A server for the tests that expect the same of cellgate and MySQL 8.4. */
public enum ComparedServer {
  MYSQL,
  CELLGATE;

  private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();

  /** Creates an empty database, and returns its name. */
  public String createDatabase() throws IOException, SQLException {
    if (this == CELLGATE) {
      return TestCluster.getShared().createDatabase();
    }
    String database = "compared" + DATABASE_COUNT.incrementAndGet();
    try (Connection connection = connect("", "")) {
      execute(connection, "CREATE DATABASE " + database);
    }
    return database;
  }

  /** Connects as root through Connector/J, with the URL parameters {@code options}. */
  public Connection connect(String database, String options) throws IOException, SQLException {
    return DriverManager.getConnection(
        "jdbc:mysql://127.0.0.1:%d/%s?socketTimeout=120000&%s"
            .formatted(getPort(), database, options),
        "root",
        getPassword());
  }

  public int getPort() throws IOException {
    return this == MYSQL ? MySqlServer.getShared().getPort() : TestCluster.getShared().getPort("a");
  }

  public String getPassword() {
    return this == MYSQL ? "" : TestCluster.getShared().getPassword();
  }
}
