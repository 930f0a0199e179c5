package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.program.PageLimits;
import org.junit.jupiter.api.Test;

/** The index of a string expression holds 768 characters. MySQL refuses such an index. */
class LongKeyExpressionTest {
  private static final String LONGEST = "a".repeat(768);

  private final TestDatabase database = new TestDatabase(3, PageLimits.ON_PRIMARIES);

  @Test
  void writeNeverTruncatesTheValue() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, url VARCHAR(2048), UNIQUE ((LOWER(url))))");
    database.run("INSERT INTO t VALUES (1, '%s')".formatted(LONGEST));

    database.assertFails("INSERT IGNORE INTO t VALUES (2, '%sb')".formatted(LONGEST), 1406);
    database.assertFails("INSERT INTO t VALUES (2, '%s ')".formatted(LONGEST), 1406);
    database.assertFails(
        "INSERT IGNORE INTO t VALUES (1, '') ON DUPLICATE KEY UPDATE url = '%sb'"
            .formatted(LONGEST),
        1406);
  }

  @Test
  void rowThatAnIndexBuildAcceptedCanBeInsertedAgain() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, url VARCHAR(2048))");
    database.run("INSERT INTO t VALUES (1, '%s  ')".formatted(LONGEST));
    database.run("ALTER TABLE t ADD KEY k ((LOWER(url)))");
    database.run("CREATE TABLE copy LIKE t");

    database.run("INSERT INTO copy SELECT * FROM t");

    assertThat(database.run("SELECT LENGTH(url) FROM copy")).containsExactly("770");
  }

  @Test
  void uniqueIndexIsNotBuiltOnARowThatAnInsertRefuses() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, url VARCHAR(2048))");
    database.run("INSERT INTO t VALUES (1, '%s  ')".formatted(LONGEST));

    database.assertFails("ALTER TABLE t ADD UNIQUE ((LOWER(url)))", 1406);
    database.run("ALTER TABLE t ADD KEY ((LOWER(url)))");
    database.assertFails("ALTER TABLE t ADD UNIQUE ((LOWER(url)))", 1406);
    database.assertFails("ALTER TABLE t ADD UNIQUE ((LOWER(url))), DROP PRIMARY KEY", 1406);

    database.run("UPDATE t SET url = CONCAT(url, ' ')");
    assertThat(database.warnings.getCount()).isZero();
    database.assertFails("UPDATE t SET url = CONCAT(url, 'b')", 1406);
    database.run("UPDATE t SET url = TRIM(url)");
    database.run("ALTER TABLE t ADD UNIQUE ((LOWER(url)))");
    database.assertStorageIsConsistent();
  }

  @Test
  void lookupFindsARowWhoseEntryIsTruncated() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, url VARCHAR(2048))");
    database.run("INSERT INTO t VALUES (1, '%s'), (2, '%s  ')".formatted(LONGEST, LONGEST));
    database.run("ALTER TABLE t ADD KEY k ((LOWER(url)))");

    String query = "SELECT id FROM t FORCE INDEX (k) WHERE LOWER(url) %s '%s '";
    assertThat(database.run(query.formatted("=", LONGEST + " "))).containsExactly("2");
    assertThat(database.run(query.formatted(">", LONGEST))).containsExactly("2");
  }
}
