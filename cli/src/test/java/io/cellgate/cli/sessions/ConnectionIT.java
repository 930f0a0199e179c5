package io.cellgate.cli.sessions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Handshakes, cursors and disconnects on a real cluster. */
class ConnectionIT {
  private static final int ROW_COUNT = 400;
  private static final String INCREMENT = "UPDATE t SET v = v + 1";
  private static final String UTF8_TEXT = "SELECT CHAR_LENGTH('é')";

  private final TestCluster cluster = TestCluster.getShared();
  private String database;
  private CommandClient observer;

  @BeforeEach
  void createTable() throws IOException, SQLException {
    database = cluster.createDatabase();
    observer = connect(255);
    observer.query("CREATE TABLE t (id INT PRIMARY KEY, v INT); SET read_mode = 'primary'");
    observer.query(
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> "(" + id + ", 0)")
            .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
  }

  @AfterEach
  void closeObserver() throws IOException {
    observer.close();
  }

  @Test
  void commandsSentBeforeDisconnectAreApplied() throws IOException {
    List<List<String>> sequences =
        List.of(
            List.of(INCREMENT),
            List.of("SELECT * FROM t", INCREMENT),
            List.of("BEGIN", INCREMENT, "COMMIT"),
            List.of("BEGIN; " + INCREMENT + "; COMMIT"));
    int expected = 0;
    for (List<String> statements : sequences) {
      for (boolean sendsQuit : List.of(true, false)) {
        sendAndDisconnect(statements, sendsQuit);
        expected++;
        assertThat(observer.query("SELECT DISTINCT v FROM t")).startsWith("[<01>" + expected + "]");
      }
    }
    sendAndDisconnect(List.of("BEGIN", INCREMENT), true);
    assertThat(observer.query("SELECT DISTINCT v FROM t")).startsWith("[<01>" + expected + "]");
  }

  @Test
  void cursorOutlivesOtherStatementsOfItsConnection() throws SQLException {
    String url = cluster.getJdbcUrl(TestCluster.Driver.MYSQL, "a", database);
    try (Connection connection =
            DriverManager.getConnection(
                url + (url.contains("?") ? "&" : "?") + "useCursorFetch=true",
                "root",
                cluster.getPassword());
        PreparedStatement query =
            connection.prepareStatement("SELECT id, v, REPEAT('x', 20000) FROM t ORDER BY id");
        Statement update = connection.createStatement()) {
      query.setFetchSize(30);
      ResultSet rows = query.executeQuery();
      assertThat(update.executeUpdate(INCREMENT)).isEqualTo(ROW_COUNT);
      for (int id = 0; id < ROW_COUNT; id++) {
        assertThat(rows.next()).isTrue();
        assertThat(List.of(rows.getInt(1), rows.getInt(2), rows.getString(3).length()))
            .containsExactly(id, 0, 20_000);
      }
      assertThat(rows.next()).isFalse();
    }
  }

  @Test
  void unknownCharacterSetIsRefused() {
    assertThatThrownBy(() -> connect(28)).hasMessageStartingWith("ERROR 1235");
  }

  /** Like a shell in the C locale, the client announces latin1 and sends the bytes of UTF-8. */
  @Test
  void latin1TextIsConvertedUnlessItsBytesMatter() throws IOException {
    observer.query("CREATE TABLE notes (id INT PRIMARY KEY, note VARCHAR(8))");
    observer.query("CREATE TABLE files (id INT PRIMARY KEY, content BLOB)");
    try (CommandClient latin1 = connect(8)) {
      latin1.query("INSERT INTO notes VALUES (1, 'é”')");
      assertThat(observer.query("SELECT HEX(note) FROM notes")).contains("C383C2A9C3A2E282ACC29D");
      assertThat(latin1.query("SELECT note FROM notes WHERE note = 'é”'"))
          .startsWith(getRows(observer.query("SELECT 'é”'")));
      assertThat(latin1.query(UTF8_TEXT)).startsWith("[<01>2]");
      for (String statement :
          List.of(
              "INSERT INTO files VALUES (1, 'é')",
              "SELECT LENGTH('é')",
              "SELECT 'é' = 'e'",
              "SELECT _utf8mb4'é'",
              "SET @text = 'é'",
              "CREATE USER ann IDENTIFIED BY 'é'")) {
        assertThat(latin1.query(statement)).as(statement).startsWith("ERROR 1235");
      }
      assertThat(latin1.query("SET NAMES utf8mb4; " + UTF8_TEXT)).contains("[<01>1]");
    }
  }

  @Test
  void bytesOfACastAreRefusedIfTheConnectionEncodesThemOtherwise() throws IOException {
    observer.query("CREATE TABLE notes (id INT PRIMARY KEY, note VARCHAR(8))");
    observer.query("INSERT INTO notes VALUES (1, 'e'), (2, 'é'), (3, '😀')");
    try (CommandClient latin1 = connect(8);
        CommandClient utf8mb3 = connect(33)) {
      for (String value :
          List.of(
              "HEX(CAST(note AS CHAR))",
              "LENGTH(CAST(note AS CHAR(4)))",
              "MD5(CONCAT(CAST(note AS CHAR), id))",
              "HEX(CAST(CAST(note AS CHAR) AS BINARY))")) {
        String query = "SELECT " + value + " FROM notes WHERE id = ";
        assertThat(latin1.query(query + 1)).startsWith(getRows(observer.query(query + 1)));
        assertThat(latin1.query(query + 2)).as(value).startsWith("ERROR 1235");
        assertThat(utf8mb3.query(query + 2)).startsWith(getRows(observer.query(query + 2)));
        assertThat(utf8mb3.query(query + 3)).as(value).startsWith("ERROR 1235");
      }
      assertThat(latin1.query("SELECT HEX(note), CAST(note AS CHAR) FROM notes")).contains("C3A9");
    }
  }

  @Test
  void bytesOfACastInAViewDoNotDependOnItsReader() throws IOException {
    observer.query("CREATE TABLE notes (id INT PRIMARY KEY, note VARCHAR(8))");
    observer.query("INSERT INTO notes VALUES (1, 'é😀')");
    observer.query("CREATE VIEW encoded AS SELECT id, HEX(CAST(note AS CHAR)) bytes FROM notes");
    for (int collationId : new int[] {8, 33}) {
      try (CommandClient reader = connect(collationId)) {
        assertThat(reader.query("SELECT bytes FROM encoded")).contains("C3A9F09F9880");
        assertThat(
                reader.query("SELECT HEX(CAST(note AS CHAR)) FROM encoded JOIN notes USING (id)"))
            .startsWith("ERROR 1235");
      }
    }
  }

  @Test
  void utf8mb3ClientGetsQuestionMarksForFourByteCharacters() throws IOException {
    observer.query("CREATE TABLE notes (id INT PRIMARY KEY, note VARCHAR(8))");
    observer.query("INSERT INTO notes VALUES (1, 'é😀€')");
    try (CommandClient utf8mb3 = connect(33)) {
      assertThat(utf8mb3.query("SELECT note FROM notes"))
          .startsWith(getRows(observer.query("SELECT 'é?€'")));
      assertThat(utf8mb3.query("UPDATE notes SET note = '😀'")).startsWith("ERROR 1235");
      assertThat(utf8mb3.query("SELECT 1 FROM notes WHERE note = '😀'")).startsWith("ERROR 1235");
      assertThat(utf8mb3.query("SET @text = '😀'")).startsWith("ERROR 1235");
      utf8mb3.query("CREATE TABLE files (name TEXT, content BLOB)");
      assertThat(utf8mb3.query("INSERT INTO files VALUES ('😀', '')")).startsWith("ERROR 1235");
      assertThat(utf8mb3.query("INSERT INTO files VALUES ('', '😀')")).doesNotStartWith("ERROR");
      assertThat(utf8mb3.query("UPDATE notes SET note = '€'")).doesNotStartWith("ERROR");
    }
  }

  @Test
  void fourByteCharactersOfUtf8mb3ClientAreValidOnlyAsBytes() throws IOException {
    observer.query("CREATE TABLE files (id INT PRIMARY KEY, name VARCHAR(8), content BLOB)");
    try (CommandClient utf8mb3 = connect(33)) {
      assertThat(utf8mb3.query("INSERT INTO files VALUES (1, 'a', '😀')"))
          .doesNotStartWith("ERROR");
      assertThat(utf8mb3.query("SELECT HEX(content) FROM files WHERE content = '😀'"))
          .startsWith(getRows(observer.query("SELECT 'F09F9880'")));
      for (String sql :
          List.of(
              "INSERT INTO files VALUES (2, '😀', 'a')",
              "SELECT id FROM files WHERE name = '😀'",
              "UPDATE files SET name = CONCAT('a', '😀')",
              "INSERT INTO files VALUES (1, 'a', 'a') ON DUPLICATE KEY UPDATE name = '😀'",
              "INSERT INTO files SELECT 3, '😀', content FROM files",
              "SELECT CHAR_LENGTH('😀')")) {
        assertThat(utf8mb3.query(sql)).as(sql).contains("ERROR 1235");
      }
    }
  }

  @Test
  void showCreateTableKeepsFoundRows() {
    observer.query("SELECT id FROM t LIMIT 3; SHOW CREATE TABLE t");
    assertThat(observer.query("SELECT FOUND_ROWS()")).startsWith("[<01>3]");
  }

  private static String getRows(String response) {
    assertThat(response).startsWith("[");
    return response.substring(0, response.indexOf(']') + 1);
  }

  private void sendAndDisconnect(List<String> statements, boolean sendsQuit) throws IOException {
    String id;
    try (CommandClient client = connect(255)) {
      id = Integer.toString(client.getConnectionId());
      client.sendCommands(statements, sendsQuit);
    }
    Waiting.waitUntil("the session ends", () -> !observer.query("SHOW PROCESSLIST").contains(id));
  }

  private CommandClient connect(int collationId) throws IOException {
    return new CommandClient(cluster.getPort("a"), cluster.getPassword(), database, collationId);
  }
}
