package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Waiting;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A small table with which operations tests check that a cluster serves and keeps its data. */
final class Notes {
  static final int ROW_COUNT = 20;

  private Notes() {}

  /** Opens a connection to database app. */
  interface Connector {
    Connection connect() throws SQLException;
  }

  static void createTable(Connector connector) throws SQLException {
    try (Connection connection = connector.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE notes (id INT PRIMARY KEY, revision INT NOT NULL)");
      statement.execute(
          IntStream.range(0, ROW_COUNT)
              .mapToObj(id -> "(" + id + ", 0)")
              .collect(Collectors.joining(", ", "INSERT INTO notes VALUES ", "")));
    }
  }

  /** Waits until a write of every row succeeds, then asserts that replicas return all of them. */
  static void assertServing(Connector connector) {
    int revision = ThreadLocalRandom.current().nextInt(1, 1_000_000);
    Waiting.waitUntil(
        "a write and a read succeed",
        () -> {
          try (Connection connection = connector.connect();
              Statement statement = connection.createStatement()) {
            statement.execute("UPDATE notes SET revision = " + revision);
            try (ResultSet result =
                statement.executeQuery("SELECT COUNT(*) FROM notes WHERE revision = " + revision)) {
              assertThat(result.next()).isTrue();
              assertThat(result.getInt(1)).isEqualTo(ROW_COUNT);
              return true;
            }
          }
        });
  }
}
