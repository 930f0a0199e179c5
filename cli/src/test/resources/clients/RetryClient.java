// RetryLoopIT appends the manual's runTransaction.
// Arguments: SIGNAL_DIRECTORY CLIENT_ID JDBC_URL [pool], with the password in MYSQL_PWD.
import module java.sql;

import com.zaxxer.hikari.HikariDataSource;

boolean hasPaused;

void main(String[] arguments) throws Exception {
  String password = System.getenv("MYSQL_PWD");
  try (HikariDataSource pool = new HikariDataSource()) {
    pool.setJdbcUrl(arguments[2]);
    pool.setUsername("root");
    pool.setPassword(password);
    try (Connection connection =
        arguments.length > 3
            ? pool.getConnection()
            : DriverManager.getConnection(arguments[2], "root", password)) {
      connection.createStatement().execute("SET innodb_lock_wait_timeout = 1");
      int clientId = Integer.parseInt(arguments[1]);
      runTransaction(connection, () -> transfer(connection, Path.of(arguments[0]), clientId));
    }
  }
}

int transfer(Connection connection, Path signalDirectory, int clientId) throws Exception {
  if (hasPaused) {
    Files.writeString(signalDirectory.resolve("retried-" + clientId), "");
  }
  addToBalance(connection, clientId, -1);
  if (!hasPaused) {
    hasPaused = true;
    Files.writeString(signalDirectory.resolve("paused-" + clientId), "");
    while (!Files.exists(signalDirectory.resolve("resume"))) {
      Thread.sleep(20);
    }
  }
  try (PreparedStatement insert = connection.prepareStatement("INSERT INTO entries VALUES (?)")) {
    for (int index = 0; index < 3; index++) {
      insert.setInt(1, clientId);
      insert.addBatch();
    }
    insert.executeBatch();
  }
  try {
    return addToBalance(connection, -clientId, 1);
  } catch (SQLException error) {
    Files.writeString(signalDirectory.resolve("error-" + error.getErrorCode() + "-" + clientId), "");
    throw error;
  }
}

int addToBalance(Connection connection, int id, int amount) throws SQLException {
  try (PreparedStatement update =
      connection.prepareStatement("UPDATE accounts SET balance = balance + ? WHERE id = ?")) {
    update.setInt(1, amount);
    update.setInt(2, id);
    return update.executeUpdate();
  }
}
