package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.sql.program.PageLimits;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After any DDL, a view has its original meaning or fails. */
class ViewMeaningTest {
  private final TestDatabase database = new TestDatabase(2, PageLimits.ON_REPLICAS);

  @BeforeEach
  void createTables() {
    database.run("CREATE TABLE buyers (id INT PRIMARY KEY, referrer INT)");
    database.run("CREATE TABLE sellers (id INT PRIMARY KEY, fee INT)");
    database.run("INSERT INTO buyers VALUES (1, NULL), (4, 3)");
    database.run("INSERT INTO sellers VALUES (1, 3)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SELECT id FROM buyers WHERE EXISTS (SELECT 1 FROM sellers WHERE fee = referrer); id, fee, referrer",
        "SELECT id FROM buyers NATURAL JOIN sellers; referrer, fee",
        "SELECT id FROM (SELECT * FROM buyers UNION ALL SELECT * FROM sellers) u; fee, id",
        "SELECT a FROM (SELECT * FROM sellers) d (a, b); fee, id",
        "WITH c (a, b) AS (SELECT * FROM sellers) SELECT a FROM c; fee, id",
        "SELECT id FROM buyers WHERE (id, 3) IN (SELECT * FROM sellers); fee, id",
        "SELECT COUNT(*) FROM (SELECT DISTINCT * FROM sellers) d; id, city",
        "SELECT id FROM (SELECT * FROM sellers ORDER BY 1 LIMIT 1) d; fee, id",
        "SELECT 1 AS parity, COUNT(*) FROM sellers GROUP BY parity; id, fee, parity"
      })
  void failsWhileTableIsReplaced(String query, String newColumns) {
    database.run("CREATE VIEW v AS " + query);
    database.run("CREATE VIEW nested AS SELECT * FROM v");
    List<String> expected = database.run("SELECT * FROM nested");
    database.run("CREATE TABLE other (" + newColumns.replace(",", " INT,") + " INT)");
    database.run("RENAME TABLE sellers TO original, other TO sellers");
    assertViewIsInvalid();

    database.run("RENAME TABLE sellers TO other");
    database.run("CREATE TABLE sellers LIKE other");
    assertViewIsInvalid();

    database.run("DROP TABLE sellers");
    database.run("CREATE VIEW sellers AS SELECT * FROM other");
    assertViewIsInvalid();

    database.run("DROP VIEW sellers");
    database.run("ALTER TABLE original RENAME TO sellers");
    assertThat(database.run("SELECT * FROM nested")).isNotEmpty().isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT 7 AS city, fee, id FROM original", "SELECT MAX(fee) AS FEE FROM original"})
  void readsReplacementThatKeepsItsMeaning(String replacement) {
    database.run(
        "CREATE VIEW v AS SELECT id FROM buyers WHERE EXISTS (SELECT * FROM sellers WHERE fee = referrer)");
    database.run("RENAME TABLE sellers TO original");
    database.run("CREATE VIEW sellers AS " + replacement);
    database.run("ALTER TABLE buyers ADD fee INT");

    assertThat(database.run("SELECT * FROM v")).containsExactly("4");
  }

  @Test
  void columnListNamesColumnsOfSelfJoin() {
    database.run("CREATE VIEW v (a, b, c, d) AS SELECT * FROM sellers x, sellers y");

    assertThat(database.run("SELECT a, d FROM v")).containsExactly("1 | 3");
  }

  @Test
  void refusesViewsThatExpandBeyondMemoryLimit() {
    database.run(
        "CREATE VIEW v AS SELECT id FROM buyers WHERE id IN (1" + ",1".repeat(30_000) + ")");

    database.assertFails("SELECT * FROM v" + " UNION ALL SELECT * FROM v".repeat(300), 3170);
  }

  @Test
  void writeChecksVersionOfViewWithoutTables() {
    database.run("CREATE VIEW v AS SELECT 2 AS id");
    TestStatement outdated = database.create("INSERT INTO sellers (id) SELECT id FROM v", null);
    database.run("ALTER VIEW v AS SELECT 3 AS id");

    assertThatThrownBy(() -> database.finish(outdated)).hasFieldOrPropertyWithValue("code", 1412);
  }

  @Test
  void refusesCommonTablesThatExpandBeyondMemoryLimit() {
    database.assertFails(
        "WITH c AS (SELECT LENGTH('"
            + "x".repeat(100_000)
            + "') AS n) SELECT * FROM c"
            + " UNION ALL SELECT * FROM c".repeat(450),
        3170);
  }

  /** Another hash would invalidate the views that are already stored. */
  @Test
  void resolutionHashIsStable() {
    database.run(
        "CREATE VIEW v AS SELECT DISTINCT id FROM buyers b NATURAL JOIN sellers WHERE b.id IN (SELECT fee FROM (SELECT id FROM buyers UNION SELECT 1) d (x)) ORDER BY 1");

    assertThat(database.catalogCache.getCatalog().findView("app", "v").resolutionHash())
        .isEqualTo(-363481826);
  }

  /** The hashes are a stored format. If one differs, restore the binder's descriptions. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "SELECT * FROM buyers; -332696248",
        "SELECT b.id, FEE + 1 FROM app.buyers b LEFT JOIN sellers s ON s.id = referrer WHERE fee > 0 ORDER BY s.id; 467340425",
        "SELECT * FROM buyers JOIN sellers USING (id); 1984538172",
        "SELECT fee AS f, COUNT(*) AS n FROM sellers GROUP BY f HAVING n > 0 AND MAX(id) > 0 ORDER BY n, f; 1904819087",
        "SELECT fee, SUM(id) FROM sellers GROUP BY 1 WITH ROLLUP HAVING fee > 0; -1126091209",
        "SELECT DISTINCT fee + 1, 'x' FROM sellers; 988170550",
        "SELECT id FROM buyers WHERE EXISTS (SELECT id FROM sellers WHERE fee = referrer); -1465003000",
        "SELECT (SELECT MAX(fee) FROM sellers WHERE id = b.id) FROM buyers b; 1671373795",
        "SELECT 1 FROM buyers WHERE (id, referrer) NOT IN (SELECT * FROM sellers) OR id > ALL (SELECT fee FROM sellers); 248248570",
        "SELECT id FROM buyers UNION ALL SELECT fee FROM sellers ORDER BY id; 53348278",
        "SELECT * FROM buyers EXCEPT SELECT * FROM sellers; -1798654716",
        "WITH c (a, b) AS (SELECT * FROM sellers), unused AS (SELECT referrer FROM buyers) SELECT a FROM c; -246165056",
        "WITH RECURSIVE c AS (SELECT 1 AS n UNION ALL SELECT n + 1 FROM c WHERE n < 3) SELECT n FROM c; 1499500374",
        "SELECT total FROM buyers, LATERAL (SELECT SUM(fee) AS total FROM sellers WHERE fee = referrer) d; -139851326",
        "SELECT RANK() OVER w FROM sellers WINDOW w AS (PARTITION BY fee ORDER BY id); 1636931177",
        "SELECT n.code, fee FROM nested n JOIN sellers ON code = id; -983120045"
      })
  void resolutionHashOfEachClauseIsStable(String query, int expectedHash) {
    database.run("CREATE VIEW nested (code) AS SELECT referrer FROM buyers");
    database.run("CREATE VIEW v AS " + query);

    assertThat(database.catalogCache.getCatalog().findView("app", "v").resolutionHash())
        .isEqualTo(expectedHash);
    assertThat(database.run("SELECT * FROM v LIMIT 0")).isEmpty();
  }

  private void assertViewIsInvalid() {
    database.assertFails("SELECT * FROM nested", 1356);
    database.assertFails("SHOW CREATE VIEW v", 1356);
  }
}
