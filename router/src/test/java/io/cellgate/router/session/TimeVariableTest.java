package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected values are MySQL 8.4's. */
class TimeVariableTest extends SessionFixture {
  @Test
  void userVariableIsNotRoundedToTimeColumn() throws SQLException {
    execute(
        connection,
        "CREATE TABLE shops (id INT PRIMARY KEY, t TIME)",
        "INSERT INTO shops VALUES (1, '10:11:12.7')",
        "SET @time = '10:11:12.7', @fraction = '.7'");
    assertThat(
            queryRow(
                connection,
                "SELECT t = @time, t <= @time, t IN (@time, '01:00:00'), t = CONCAT('10:11:12', @fraction),"
                    + " t = CONCAT('10:11:12', '.7') FROM shops"))
        .isEqualTo("0|0|0|0|1");
    assertThat(queryRow(connection, "SELECT COUNT(*) FROM shops WHERE t = @time")).isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          PRIMARY KEY (id), KEY (t)       | WHERE t = @short                            | 1
          PRIMARY KEY (id), KEY (t)       | WHERE @fraction = t                         | 1
          PRIMARY KEY (id), KEY (t)       | WHERE t IN (@short)                         | 1
          PRIMARY KEY (id), KEY (t)       | WHERE t = DATE_FORMAT(NOW(), '09:30')       | 1
          PRIMARY KEY (t, id)             | WHERE t = @short                            | 1
          PRIMARY KEY (id), KEY (kind, t) | WHERE t = @short AND kind = 0               | 1
          PRIMARY KEY (id), KEY (kind, t) | WHERE t = @short                            | 0
          PRIMARY KEY (id), KEY (t)       | WHERE t = @short AND id = 570               | 0
          PRIMARY KEY (id), KEY (t)       | WHERE t = @short OR id = -1                 | 0
          PRIMARY KEY (id), KEY (t)       | WHERE t <=> @short                          | 0
          PRIMARY KEY (id), KEY (t)       | WHERE CONCAT(t) = @short                    | 0
          PRIMARY KEY (id), KEY (t)       | IGNORE INDEX (t) WHERE t = @short           | 0
          PRIMARY KEY (t)                 | WHERE t = @short                            | 0
          """)
  void indexLookupComparesAsTimes(String keys, String clause, String expectedCount)
      throws SQLException {
    createShifts(keys);

    assertThat(queryRow(connection, "SELECT COUNT(*) FROM shifts " + clause))
        .isEqualTo(expectedCount);
  }

  @Test
  void writeComparesIndexedTimeAsText() throws SQLException {
    createShifts("PRIMARY KEY (id), KEY (t)");

    execute(
        connection,
        "DELETE FROM shifts WHERE t = @short",
        "DELETE FROM shifts WHERE t = @short ORDER BY kind LIMIT 1");

    assertThat(queryRow(connection, "SELECT COUNT(*) FROM shifts")).isEqualTo("2");
  }

  private void createShifts(String keys) throws SQLException {
    execute(
        connection,
        "CREATE TABLE shifts (id INT, t TIME, kind INT, " + keys + ")",
        "INSERT INTO shifts VALUES (570, '09:30:00', 0), (571, '09:31:00', 1)",
        "SET @short = '09:30', @fraction = '09:30:00.2'");
  }
}
