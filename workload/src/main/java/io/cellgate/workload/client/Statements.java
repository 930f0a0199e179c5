package io.cellgate.workload.client;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Runs statements that have no parameters. */
public final class Statements {
  private Statements() {}

  /** Maps the current row of a result set. */
  public interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  public static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  public static <T> List<T> queryRows(Connection connection, String sql, RowMapper<T> mapper)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return mapRows(statement.executeQuery(sql), mapper);
    }
  }

  /** Maps every row of {@code resultSet}, then closes it. */
  public static <T> List<T> mapRows(ResultSet resultSet, RowMapper<T> mapper) throws SQLException {
    try (resultSet) {
      List<T> rows = new ArrayList<>();
      while (resultSet.next()) {
        rows.add(mapper.mapRow(resultSet));
      }
      return rows;
    }
  }

  /** Returns the token that covers all that {@code connection} has read and written. */
  public static String getToken(Connection connection) throws SQLException {
    return queryRows(connection, "SELECT @@position_token", row -> row.getString(1)).getFirst();
  }

  public static void setToken(Connection connection, String token) throws SQLException {
    execute(connection, "SET position_token = " + quoteString(token));
  }

  public static String quoteString(String text) {
    return "'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }
}
