package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.program.PageLimits;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows whose generated column has no valid value, with the results of MySQL 8.4.2's defaults. */
class InvalidGeneratedValueTest {
  private final TestDatabase database = new TestDatabase(2, PageLimits.ON_PRIMARIES);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "INT AS (NULLIF(cost, 5)) STORED NOT NULL; 1048",
        "INT AS (NULLIF(cost, 5)) VIRTUAL NOT NULL; 1048",
        "TINYINT AS (cost * 100) STORED; 1264",
        "INT AS (cost DIV units) VIRTUAL; 1365"
      })
  void updateOfAnotherColumnFailsAfterAnIgnoredError(String definition, int expectedCode) {
    createLots(", g " + definition);

    database.assertFails("UPDATE lots SET visits = 1", expectedCode);
    database.assertFails("UPDATE lots SET visits = visits", expectedCode);
    database.assertFails(
        "INSERT INTO lots (id, cost, units) VALUES (1, 1, 1) ON DUPLICATE KEY UPDATE visits = 1",
        expectedCode);
    database.run("UPDATE lots SET cost = 1, units = 1");
    database.run("UPDATE lots SET visits = 2");
    assertThat(database.run("SELECT visits FROM lots")).containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "INT AS (cost DIV units) VIRTUAL; NULL; 1365",
        "TINYINT AS (cost * 100) VIRTUAL; 127; 1264",
        "INT AS (NULLIF(cost, 5)) VIRTUAL NOT NULL; 0; 1048",
        "CHAR(1) AS (REPEAT('x', cost)) VIRTUAL; x; 1406"
      })
  void virtualColumnIsValidatedOnlyByAnIndex(String definition, String expected, int expectedCode) {
    createLots("");
    database.assertFails("ALTER TABLE lots ADD g " + definition + ", ADD KEY (g)", expectedCode);
    database.assertFails(
        "ALTER TABLE lots ADD g " + definition.replace("VIRTUAL", "STORED"), expectedCode);

    database.run("ALTER TABLE lots ADD g " + definition);

    assertThat(database.run("SELECT g FROM lots")).containsExactly(expected);
    database.assertFails("ALTER TABLE lots ADD KEY (g)", expectedCode);
    database.run("ALTER TABLE lots ADD h VARCHAR(9) AS (CONCAT(g)) STORED, ADD KEY (h)");
    database.assertStorageIsConsistent();
  }

  @Test
  @Tag("oldestClusterVersion")
  void virtualColumnIsValidatedBeforeVersion9() {
    createLots("");

    database.assertFails("ALTER TABLE lots ADD g INT AS (cost DIV units) VIRTUAL", 1365);
  }

  @Test
  void dependencyOfACheckIsReportedFirst() {
    database.run(
        "CREATE TABLE boxes (id INT PRIMARY KEY, width INT CHECK (width < 50), area INT AS (width * width))");
    database.run(
        "CREATE TABLE bags (id INT PRIMARY KEY, width INT, CHECK (width < id), KEY ((width * width)))");

    database.assertFails("ALTER TABLE boxes RENAME COLUMN width TO side", 3959);
    database.assertFails("ALTER TABLE boxes CHANGE width side INT", 3959);
    database.assertFails("ALTER TABLE boxes DROP width", 3108);
    database.assertFails("ALTER TABLE bags DROP width", 3959);
  }

  private void createLots(String moreColumns) {
    database.run(
        "CREATE TABLE lots (id INT PRIMARY KEY, cost INT, units INT, visits INT"
            + moreColumns
            + ")");
    database.run("INSERT IGNORE INTO lots (id, cost, units, visits) VALUES (1, 5, 0, 0)");
  }
}
