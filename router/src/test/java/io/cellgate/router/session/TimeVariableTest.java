package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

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
}
