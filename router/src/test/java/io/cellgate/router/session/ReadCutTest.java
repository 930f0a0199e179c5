package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.catalog.Catalog;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Metadata under {@code read_cut}, after the catalog has changed. */
class ReadCutTest extends SessionFixture {
  private static final String SET_CUT = "SET read_cut = 'nightly'";

  @BeforeEach
  void createCutAndChangeCatalog() throws SQLException {
    execute(
        connection,
        "CREATE TABLE orders (id INT PRIMARY KEY AUTO_INCREMENT)",
        "INSERT INTO orders VALUES (50)",
        "CREATE USER ann IDENTIFIED BY 'secret'",
        "GRANT SELECT ON app.* TO ann");
    cluster.createNamedCut("nightly");
    execute(connection, "TRUNCATE orders", "REVOKE SELECT ON app.* FROM ann");
  }

  @Test
  void autoIncrementIsThatOfTheCut() throws SQLException {
    execute(connection, SET_CUT);

    String nextId =
        queryRow(
            connection,
            "SELECT auto_increment FROM information_schema.tables WHERE table_name = 'orders'");

    assertThat(Long.parseLong(nextId)).isGreaterThan(50);
  }

  @Test
  void autoIncrementDependsNeitherOnLaterInsertsNorOnTheRouter() throws SQLException {
    execute(connection, "INSERT INTO orders VALUES (), ()");
    cluster.createNamedCut("later");
    Connection reader = server.connect();
    Connection otherReader = server.connect(server.startRouter(SessionLimits.DEFAULT, null));
    execute(reader, "SET read_cut = 'later'");
    execute(otherReader, "SET read_cut = 'later'");
    String expected = queryRow(reader, "SHOW CREATE TABLE orders");

    execute(connection, "INSERT INTO orders VALUES ()");

    assertThat(queryRow(reader, "SHOW CREATE TABLE orders")).isEqualTo(expected);
    assertThat(queryRow(otherReader, "SHOW CREATE TABLE orders")).isEqualTo(expected);
  }

  @Test
  void showGrantsListsThePresentGrants() throws SQLException {
    List<String> expected = queryRows(connection, "SHOW GRANTS FOR ann");

    execute(connection, SET_CUT);

    assertThat(queryRows(connection, "SHOW GRANTS FOR ann")).isEqualTo(expected);
  }

  @Test
  void connectionsShareTheCatalogOfTheCut() throws SQLException {
    Connection other = server.connect();
    execute(connection, SET_CUT);
    execute(other, SET_CUT);

    assertThat(getCatalog(other)).isNotNull().isSameAs(getCatalog(connection));
  }

  @Test
  void accountWithoutRightsCannotSetCut() throws SQLException {
    assertFails(server.connectAs("ann", "secret"), SET_CUT, 1142);
  }

  private Catalog getCatalog(Connection reader) throws SQLException {
    int id = Integer.parseInt(queryRow(reader, "SELECT CONNECTION_ID()"));
    LoopState loop = server.getFirstState().loops.getFirst();
    return CompletableFuture.supplyAsync(
            () -> loop.sessions.get(id).getState().transaction.readCut.findCatalog(),
            loop.loop::execute)
        .join();
  }
}
