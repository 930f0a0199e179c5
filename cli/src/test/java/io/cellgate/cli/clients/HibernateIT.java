package io.cellgate.cli.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.TestCluster.Driver;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.FetchType;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.LockModeType;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.Version;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.junit.jupiter.api.Test;

class HibernateIT {
  private static final Instant CREATED = Instant.parse("2024-02-29T01:02:03.456Z");

  enum Status {
    OPEN,
    PAID
  }

  @Entity(name = "Buyer")
  static class Buyer {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    String name = "Zoë";
    boolean verified = true;
    UUID externalId = UUID.randomUUID();
  }

  @Entity(name = "Purchase")
  static class Purchase {
    @Id @GeneratedValue Long id;
    @Version int version;

    @ManyToOne(fetch = FetchType.LAZY)
    Buyer buyer;

    @Column(precision = 10, scale = 2)
    BigDecimal total;

    Status status = Status.OPEN;
    Instant created = CREATED;
  }

  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void applicationCreatesSchemaWritesAndReadsReplicas() throws SQLException {
    String database = cluster.createDatabase();
    String token;
    try (SessionFactory factory = createFactory("a", database, "create-only")) {
      Long purchaseId = factory.fromTransaction(HibernateIT::persistPurchases);
      factory.inTransaction(session ->
          session.find(Purchase.class, purchaseId, LockModeType.PESSIMISTIC_WRITE).status =
              Status.PAID);
      token =
          factory.fromSession(session ->
              session.doReturningWork(
                  connection -> Jdbc.queryText(connection, "SELECT @@position_token")));
    }
    createFactory("b", database, "update").close();
    try (SessionFactory factory = createFactory("c", database, "validate")) {
      factory.inTransaction(session -> verifyPurchases(session, token));
    }
  }

  private static Long persistPurchases(org.hibernate.Session session) {
    Buyer buyer = new Buyer();
    session.persist(buyer);
    Long lastId = null;
    for (int total = 1; total <= 5; total++) {
      Purchase purchase = new Purchase();
      purchase.buyer = buyer;
      purchase.total = BigDecimal.valueOf(total);
      session.persist(purchase);
      lastId = purchase.id;
    }
    return lastId;
  }

  private static void verifyPurchases(org.hibernate.Session session, String token) {
    session.doWork(connection ->
        Queries.execute(
            connection, "SET position_token = '" + token + "'", "SET TRANSACTION READ ONLY"));
    Buyer buyer =
        session
            .createQuery("from Buyer where verified and name like 'zo%'", Buyer.class)
            .getSingleResult();
    List<Purchase> page =
        session
            .createQuery("from Purchase where buyer = :buyer order by total", Purchase.class)
            .setParameter("buyer", buyer)
            .setFirstResult(3)
            .setMaxResults(10)
            .getResultList();
    assertThat(page)
        .extracting(purchase -> purchase.status)
        .containsExactly(Status.OPEN, Status.PAID);
    assertThat(page.getLast().version).isOne();
    assertThat(page.getLast().created).isEqualTo(CREATED);
    assertThat(
            session
                .createQuery("select sum(total) from Purchase", BigDecimal.class)
                .getSingleResult())
        .isEqualTo("15.00");
    assertThat(session.doReturningWork(Jdbc::getPrimaryStatementCount)).isZero();
  }

  private SessionFactory createFactory(String site, String database, String schemaAction) {
    return new Configuration()
        .addAnnotatedClass(Buyer.class)
        .addAnnotatedClass(Purchase.class)
        .setProperty("hibernate.connection.url", cluster.getJdbcUrl(Driver.MYSQL, site, database))
        .setProperty("hibernate.connection.username", "root")
        .setProperty("hibernate.connection.password", cluster.getPassword())
        .setProperty("hibernate.hbm2ddl.auto", schemaAction)
        .setProperty("hibernate.hbm2ddl.halt_on_error", "true")
        .buildSessionFactory();
  }
}
