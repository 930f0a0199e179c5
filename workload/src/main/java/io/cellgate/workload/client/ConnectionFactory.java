package io.cellgate.workload.client;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** Opens JDBC connections to routers. */
public final class ConnectionFactory {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  private final JdbcDriver driver;
  private final Map<String, String> driverProperties;

  /** {@code driverProperties} has the user and password, and overrides any default. */
  public ConnectionFactory(JdbcDriver driver, Map<String, String> driverProperties) {
    this.driver = driver;
    this.driverProperties = Map.copyOf(driverProperties);
  }

  ConnectionFactory withAccount(String user, String password) {
    Map<String, String> properties = new HashMap<>(driverProperties);
    properties.putAll(Map.of("user", user, "password", password));
    return new ConnectionFactory(driver, properties);
  }

  /** Opens a connection that fails once a response takes longer than {@code socketTimeout}. */
  public Connection open(RouterAddress router, Duration socketTimeout) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("sslMode", driver.getPlaintextSslMode());
    properties.setProperty("useServerPrepStmts", "true");
    properties.setProperty("connectTimeout", Long.toString(CONNECT_TIMEOUT.toMillis()));
    properties.setProperty("socketTimeout", Long.toString(socketTimeout.toMillis()));
    properties.putAll(driverProperties);
    String url = driver.getUrl(router);
    try {
      DriverManager.getDriver(url);
    } catch (SQLException e) {
      throw new SQLException(
          "the JDBC driver "
              + driver
              + " is not installed; use --driver mariadb, or copy its jar from a checkout's cli/target/distribution/lib to this installation's lib",
          e);
    }
    return DriverManager.getConnection(url, properties);
  }

  public static void closeQuietly(@Nullable Connection connection) {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException _) {
      // The connection is broken, and the driver has released its socket.
    }
  }
}
