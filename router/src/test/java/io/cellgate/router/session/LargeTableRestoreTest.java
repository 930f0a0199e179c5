package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Earlier releases accepted tables above MySQL's size limits, and their dumps must load. */
class LargeTableRestoreTest extends SessionFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a VARCHAR(9000), b VARCHAR(9000) | 1118",
        "a VARCHAR(768), KEY (a, id) | 1071",
        "a CHAR(0), KEY (a) | 1167"
      })
  void tableAboveLimitLoadsFromDump(String columns, int errorCode) throws SQLException {
    String create = "CREATE TABLE large (id INT PRIMARY KEY, " + columns + ")";
    assertFails(connection, create, errorCode);
    execute(
        connection,
        "/*!40014 SET @OLD_UNIQUE_CHECKS=@@UNIQUE_CHECKS, UNIQUE_CHECKS=0 */",
        "/*!40014 SET @OLD_FOREIGN_KEY_CHECKS=@@FOREIGN_KEY_CHECKS, FOREIGN_KEY_CHECKS=0 */",
        create,
        "/*!40000 ALTER TABLE large DISABLE KEYS */",
        "INSERT INTO large (id) VALUES (1)",
        "SET UNIQUE_CHECKS=@OLD_UNIQUE_CHECKS, FOREIGN_KEY_CHECKS=@OLD_FOREIGN_KEY_CHECKS",
        "ALTER TABLE large ADD flag TINYINT DEFAULT 7");
    assertThat(queryRow(connection, "SELECT id, flag FROM large")).isEqualTo("1|7");
  }
}
