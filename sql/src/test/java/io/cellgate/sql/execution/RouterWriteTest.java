package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.program.PageLimits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that the router computes in several attempts. */
class RouterWriteTest {
  private static final int MAX_BATCH_COUNT = 50;
  private static final int LARGE_ROW_COUNT = 20;

  private final TestDatabase database = new TestDatabase(1, PageLimits.ON_PRIMARIES);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE users SET token = UUID(), email = 'taken' WHERE id = 1",
        "UPDATE users SET token = RAND(), email = 'taken' WHERE id = 1",
        "INSERT INTO users VALUES (1, '', '') ON DUPLICATE KEY UPDATE token = UUID(), email = 'taken'"
      })
  void failingWriteOfARandomKeyEnds(String sql) {
    createUsers();
    database.cluster.startRecording();
    TestStatement statement = database.create(sql, null);

    statement.execution.resume();
    database.loop.runUntil(
        () -> statement.isFinished() || database.cluster.getBatches().size() > MAX_BATCH_COUNT);

    assertThat(statement.error).isNotNull();
    assertThat(statement.error.getCode()).isEqualTo(1062);
  }

  @Test
  void repeatedAttemptsGiveEachRowItsOwnUuid() {
    createUsers();

    database.run(
        "INSERT INTO users VALUES (1, 'x', 'x'), (2, 'y', 'y') ON DUPLICATE KEY UPDATE token = UUID(), email = UUID()");

    assertThat(database.run("SELECT token FROM users UNION SELECT email FROM users"))
        .hasSize(4)
        .allMatch(value -> value.length() == 36);
    database.assertStorageIsConsistent();
  }

  @Test
  void exhaustedQueryMemoryFailsNoCommittedInsert() {
    database.run("CREATE TABLE parents (id INT PRIMARY KEY)");
    database.run(
        "CREATE TABLE children (id INT PRIMARY KEY, parent_id INT, note TEXT, FOREIGN KEY (parent_id) REFERENCES parents (id))");
    database.run("INSERT INTO parents VALUES (1)");
    QueryResources defaultResources = database.resources;
    database.resources =
        new QueryResources(PageLimits.ON_PRIMARIES, PageLimits.ON_PRIMARIES, 64 << 20, 1);

    // The binary search ends at the first size that is refused, for which only the reply is too
    // large.
    int acceptedLength = 0;
    int refusedLength = 60_000;
    int acceptedCount = 0;
    while (refusedLength - acceptedLength > 1) {
      int length = (acceptedLength + refusedLength) / 2;
      try {
        database.run(
            "INSERT INTO children VALUES (%d, 1, REPEAT('x', %d)), (%d, 1, '')"
                    .formatted(length, length, -length)
                + " ON DUPLICATE KEY UPDATE note = ''");
        acceptedLength = length;
        acceptedCount++;
      } catch (DatabaseException _) {
        refusedLength = length;
      }
    }

    database.resources = defaultResources;
    assertThat(acceptedCount).isPositive();
    assertThat(refusedLength).isLessThan(60_000);
    assertThat(database.run("SELECT id FROM children WHERE id > 0")).hasSize(acceptedCount);
  }

  @Test
  void cascadeCopiesOnlyTheChangedKeyColumns() {
    database.run(
        "CREATE TABLE documents (name VARCHAR(20), revision INT, PRIMARY KEY (name, revision))");
    database.run(
        "CREATE TABLE notes (id INT PRIMARY KEY, name VARCHAR(20), revision INT, FOREIGN KEY (name, revision) REFERENCES documents (name, revision) ON UPDATE CASCADE)");
    database.run("INSERT INTO documents VALUES ('resume', 1)");
    database.run("INSERT INTO notes VALUES (1, 'Résumé', 1)");

    database.run("UPDATE documents SET revision = 2");
    assertThat(database.run("SELECT name, revision FROM notes")).containsExactly("Résumé | 2");

    database.run("UPDATE documents SET name = 'RESUME'");
    assertThat(database.run("SELECT name, revision FROM notes")).containsExactly("RESUME | 2");
  }

  private void createUsers() {
    database.run(
        "CREATE TABLE users (id INT PRIMARY KEY, token VARCHAR(40) UNIQUE, email VARCHAR(40) UNIQUE)");
    database.run("INSERT INTO users VALUES (1, 'a', 'free'), (2, 'b', 'taken')");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM users WHERE id = 1",
        "INSERT IGNORE INTO files (id) SELECT id FROM numbers",
        "REPLACE INTO files (id) SELECT id FROM numbers",
        "INSERT INTO links SELECT id, id FROM numbers",
        "INSERT IGNORE INTO blobs (id) SELECT id FROM numbers",
        "INSERT INTO blobs (id) SELECT id FROM numbers ON DUPLICATE KEY UPDATE body = ''"
      })
  void noProgramCallReadsMoreThanAPageOfLargeRows(String sql) {
    database.run("CREATE TABLE users (id INT PRIMARY KEY)");
    database.run("CREATE TABLE numbers (id INT PRIMARY KEY)");
    database.run("CREATE TABLE blobs (id INT PRIMARY KEY, body LONGBLOB)");
    database.run(
        "CREATE TABLE files (id INT PRIMARY KEY, user_id INT, body LONGBLOB, FOREIGN KEY (user_id) REFERENCES users (id) ON DELETE CASCADE)");
    database.run(
        "CREATE TABLE links (id INT PRIMARY KEY, file_id INT, FOREIGN KEY (file_id) REFERENCES files (id))");
    database.run("INSERT INTO users VALUES (1)");
    for (int id = 0; id < LARGE_ROW_COUNT; id++) {
      database.run("INSERT INTO numbers VALUES (%d)".formatted(id));
      database.run("INSERT INTO files VALUES (%d, 1, REPEAT('x', 1000000))".formatted(id));
      database.run("INSERT INTO blobs VALUES (%d, REPEAT('x', 1000000))".formatted(id));
    }
    database.cluster.maxReadBytesPerCall = 0;

    database.run(sql);

    assertThat(database.cluster.maxReadBytesPerCall).isBetween(1_000_000L, 6_000_000L);
    assertThat(database.run("SELECT COUNT(*) FROM files"))
        .containsExactly(sql.startsWith("DELETE") ? "0" : "" + LARGE_ROW_COUNT);
    assertThat(database.run("SELECT COUNT(*) FROM blobs WHERE LENGTH(body) > 0"))
        .containsExactly(sql.contains("UPDATE") ? "0" : "" + LARGE_ROW_COUNT);
    assertThat(database.run("SELECT COUNT(*) FROM links"))
        .containsExactly(sql.contains("links") ? "" + LARGE_ROW_COUNT : "0");
  }
}
