package io.cellgate.router.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.catalog.CatalogCache;
import io.cellgate.sql.catalog.CatalogCache.Staleness;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class CatalogRefresherTest extends SessionFixture {
  @Test
  void routerThatStartsWhileDdlIsInDoubtServesThePriorCatalog() throws SQLException {
    ObservedCluster view = cluster.createView();
    view.leaveDdlInDoubt();

    int port = server.startRouter(SessionLimits.DEFAULT, null, view);

    CatalogCache catalogs = server.getLastState().catalogs;
    TestServer.waitUntil(() -> catalogs.getCatalog().findTable("app", "stock") != null);
    assertThat(catalogs.getLastReadStart(Staleness.REPLICA_READ)).isNull();
    Connection client = server.connect(port);
    Sql.execute(client, INCREMENT);
    assertThat(Sql.queryRow(client, TOTAL)).isEqualTo("61");
  }
}
