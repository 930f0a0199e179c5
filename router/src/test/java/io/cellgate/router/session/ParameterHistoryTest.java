package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After an integer parameter, MySQL compares strings as numbers until it prepares again. */
class ParameterHistoryTest extends SessionFixture {
  @ParameterizedTest
  @CsvSource({
    "ALTER TABLE vouchers ADD note INT, SPRING",
    "CREATE INDEX by_code ON vouchers (code), SPRING",
    "ALTER TABLE vouchers MODIFY code VARCHAR(20), SPRING",
    "ALTER TABLE vouchers RENAME COLUMN code TO code, SPRING",
    "ALTER TABLE vouchers ENGINE = InnoDB, SPRING",
    "ALTER TABLE vouchers ENABLE KEYS, SPRING STAFF",
    "ALTER TABLE vouchers RENAME TO vouchers, SPRING STAFF",
    "ALTER TABLE stock ADD note INT, SPRING STAFF"
  })
  void earlierTypeLastsUntilItsTableChanges(String change, String expectedCodes)
      throws SQLException {
    Connection client = server.connectWithOptions("mysql", "useServerPrepStmts=true");
    execute(
        client,
        "CREATE TABLE vouchers (id INT PRIMARY KEY, code VARCHAR(20))",
        "INSERT INTO vouchers VALUES (1, '12'), (2, 'SPRING'), (3, 'STAFF')");
    try (PreparedStatement query =
        client.prepareStatement("SELECT code FROM vouchers WHERE code = ? ORDER BY id")) {
      query.setInt(1, 12);
      assertThat(readRows(query.executeQuery())).containsExactly("12");
      execute(client, change);

      query.setString(1, "SPRING");
      assertThat(String.join(" ", readRows(query.executeQuery()))).isEqualTo(expectedCodes);
    }
  }
}
