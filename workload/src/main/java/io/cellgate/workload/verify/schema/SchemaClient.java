package io.cellgate.workload.verify.schema;

import io.cellgate.workload.client.ConnectionFactory;
import io.cellgate.workload.client.RouterAddress;
import io.cellgate.workload.client.SqlErrors;
import io.cellgate.workload.client.Statements;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.verify.history.Operation;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A connection whose results are text, so that they can be recorded and compared. */
final class SchemaClient implements AutoCloseable {
  static final int SCHEMA_CHANGED = 1412;

  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(15);

  /** Produces a result, as the methods of this class do. */
  interface Query {
    Object run(SchemaClient client) throws SQLException;
  }

  private final Connection connection;

  SchemaClient(Connection connection, String database) throws SQLException {
    this.connection = connection;
    execute("USE " + database);
  }

  static SchemaClient open(Target target, RouterAddress router, String database)
      throws SQLException {
    Connection connection = target.connectionFactory().open(router, SOCKET_TIMEOUT);
    try {
      return new SchemaClient(connection, database);
    } catch (SQLException e) {
      ConnectionFactory.closeQuietly(connection);
      throw e;
    }
  }

  static int getCode(SQLException error) {
    return Math.max(SqlErrors.getCauseCode(error), Operation.Failure.NO_RESPONSE);
  }

  /** Returns whether a fault or another client can have caused {@code error}. */
  static boolean isTransient(SQLException error) {
    return SqlErrors.isTransient(error)
        || getCode(error) == Operation.Failure.NO_RESPONSE
        || getCode(error) == SCHEMA_CHANGED;
  }

  /** Returns "ok". */
  String execute(String sql) throws SQLException {
    Statements.execute(connection, sql);
    return "ok";
  }

  /** Returns each row as its values between spaces. */
  List<String> queryRows(String sql) throws SQLException {
    return Statements.queryRows(connection, sql, SchemaClient::formatRow);
  }

  List<String> queryColumn(String sql, String label) throws SQLException {
    return Statements.queryRows(connection, sql, row -> row.getString(label));
  }

  List<String> queryLabels(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      return getLabels(result.getMetaData());
    }
  }

  List<String> prepareLabels(String sql) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      return getLabels(statement.getMetaData());
    }
  }

  /** Returns the result of {@code query}, or "error" and the code of an error that is no fault. */
  String getOutcome(Query query) throws SQLException {
    try {
      return query.run(this).toString();
    } catch (SQLException e) {
      if (isTransient(e)) {
        throw e;
      }
      return "error " + getCode(e);
    }
  }

  void copyTokenFrom(SchemaClient source) throws SQLException {
    Statements.setToken(connection, Statements.getToken(source.connection));
  }

  @Override
  public void close() {
    ConnectionFactory.closeQuietly(connection);
  }

  private static String formatRow(ResultSet row) throws SQLException {
    List<String> values = new ArrayList<>();
    for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
      values.add(row.getString(column));
    }
    return String.join(" ", values);
  }

  private static List<String> getLabels(ResultSetMetaData columns) throws SQLException {
    List<String> labels = new ArrayList<>();
    for (int column = 1; column <= columns.getColumnCount(); column++) {
      labels.add(columns.getColumnLabel(column));
    }
    return labels;
  }
}
