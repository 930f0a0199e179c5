package io.cellgate.cli.harness;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** JDBC steps that tests share. */
public final class Queries {
  private Queries() {}

  public static void execute(Connection connection, String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  /** Returns each row as the values of {@code columnLabels}, or of all columns, between spaces. */
  public static List<String> readRows(ResultSet resultSet, String... columnLabels)
      throws SQLException {
    try (resultSet) {
      List<String> rows = new ArrayList<>();
      int columnCount =
          columnLabels.length > 0 ? columnLabels.length : resultSet.getMetaData().getColumnCount();
      while (resultSet.next()) {
        List<String> values = new ArrayList<>();
        for (int column = 0; column < columnCount; column++) {
          values.add(
              columnLabels.length > 0
                  ? resultSet.getString(columnLabels[column])
                  : resultSet.getString(column + 1));
        }
        rows.add(String.join(" ", values));
      }
      return rows;
    }
  }

  public static List<String> queryRows(Connection connection, String sql, String... columnLabels)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return readRows(statement.executeQuery(sql), columnLabels);
    }
  }

  /** Returns the error code of {@code sql}, or 0 if it succeeds. */
  public static int executeForCode(Connection connection, String sql) {
    try {
      execute(connection, sql);
      return 0;
    } catch (SQLException e) {
      return e.getErrorCode();
    }
  }
}
