package io.cellgate.router.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** JDBC shorthands. */
final class Sql {
  private Sql() {}

  static void execute(Connection connection, String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String text : statements) {
        statement.execute(text);
      }
    }
  }

  /** Returns each row as its values joined by "|". */
  static List<String> queryRows(Connection connection, String query) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return readRows(statement.executeQuery(query));
    }
  }

  static String queryRow(Connection connection, String query) throws SQLException {
    List<String> rows = queryRows(connection, query);
    assertThat(rows).hasSize(1);
    return rows.getFirst();
  }

  static List<String> readRows(ResultSet result) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      List<String> values = new ArrayList<>();
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        values.add(result.getString(column));
      }
      rows.add(String.join("|", values));
    }
    return rows;
  }

  static void assertFails(Connection connection, String statement, int expectedCode) {
    assertFails(() -> execute(connection, statement), expectedCode);
  }

  /** Expects error 1213, as which a read-write transaction gets the refusal {@code causeCode}. */
  static void assertRolledBack(Connection connection, String statement, int causeCode) {
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(() -> execute(connection, statement))
        .withMessageContaining("Transaction was rolled back by error " + causeCode + ":")
        .returns(1213, SQLException::getErrorCode)
        .returns("40001", SQLException::getSQLState);
  }

  static void assertFails(ThrowingCallable action, int expectedCode) {
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(action)
        .satisfies(e -> assertThat(e.getErrorCode()).as(e.getMessage()).isEqualTo(expectedCode));
  }
}
