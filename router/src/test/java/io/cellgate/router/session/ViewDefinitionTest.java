package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which tables a view reads after its definition was loaded into another database. */
class ViewDefinitionTest extends SessionFixture {
  @BeforeEach
  void createDatabases() throws SQLException {
    execute(
        connection,
        "CREATE DATABASE copy",
        "CREATE TABLE copy.stock (id INT PRIMARY KEY)",
        "INSERT INTO copy.stock VALUES (7)",
        "CREATE DATABASE other",
        "CREATE TABLE other.one (n INT PRIMARY KEY)",
        "INSERT INTO other.one VALUES (1)");
  }

  /** The ids of app.stock add up to 6, and those of copy.stock to 7. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SELECT SUM(id) AS n FROM app.stock; 7",
        "SELECT SUM(app.stock.id) FROM `app` . `stock`; 7",
        "SELECT (SELECT SUM(id) FROM app.stock); 7",
        "SELECT * FROM (SELECT SUM(app.stock.id) FROM stock) d; 7",
        "SELECT SUM(id) FROM (SELECT app.stock.* FROM app.stock) app; 7",
        "WITH c AS (SELECT id FROM app.stock) SELECT SUM(id) FROM c; 7",
        "WITH stock AS (SELECT 0 AS id) SELECT SUM(id) FROM app.stock; 6",
        "SELECT SUM(id) FROM stock, other.one; 6"
      })
  void copyReadsItsOwnTablesUnlessTheViewNeedsDatabaseNames(String query, String expected)
      throws SQLException {
    execute(connection, "CREATE VIEW total AS " + query);
    String column = queryColumn("SHOW COLUMNS FROM total", 1);

    execute(connection, "USE copy", queryColumn("SHOW CREATE VIEW total", 2));

    assertThat(queryRow(connection, "SELECT * FROM copy.total")).isEqualTo(expected);
    assertThat(queryColumn("SHOW COLUMNS FROM copy.total", 1)).isEqualTo(column);
  }

  @Test
  void definitionNamesItsDatabaseOutsideIt() throws SQLException {
    execute(connection, "CREATE VIEW total AS SELECT SUM(id) AS n FROM stock", "USE copy");

    assertThat(queryColumn("SHOW CREATE VIEW app.total", 2))
        .endsWith("VIEW `app`.`total` AS SELECT SUM(id) AS n FROM `app`.stock");
    assertThat(queryRow(connection, "SELECT view_definition FROM information_schema.views"))
        .isEqualTo("SELECT SUM(id) AS n FROM `app`.stock");
  }

  @Test
  void viewInAnotherDatabaseReadsTheTablesOfTheCurrentOne() throws SQLException {
    execute(connection, "CREATE VIEW copy.total AS SELECT SUM(id) FROM stock", "USE copy");

    assertThat(queryRow(connection, "SELECT * FROM total")).isEqualTo("6");
  }

  @Test
  void definerRightsRaiseAWarning() throws SQLException {
    execute(connection, "CREATE SQL SECURITY DEFINER VIEW ids AS SELECT id FROM stock");

    assertThat(queryColumn("SHOW WARNINGS", 3)).contains("'ids' is SQL SECURITY INVOKER");
  }

  private String queryColumn(String sql, int column) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      assertThat(rows.next()).isTrue();
      return rows.getString(column);
    }
  }
}
