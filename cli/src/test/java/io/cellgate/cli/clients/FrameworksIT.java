package io.cellgate.cli.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Inheritance;
import jakarta.persistence.InheritanceType;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.flywaydb.core.Flyway;
import org.hibernate.Session;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.junit.jupiter.api.Test;

/**
 * Frameworks migrate a schema forwards and backwards, and query it. Each one's read-only option, or
 * else its connection for replicas with a read-only account, runs a transaction on replicas.
 */
class FrameworksIT {
  @Entity(name = "Payment")
  @Inheritance(strategy = InheritanceType.JOINED)
  static class Payment {
    @Id long id = 2;
    int total = 7;
  }

  @Entity(name = "CardPayment")
  static class CardPayment extends Payment {
    String brand = "visa";
  }

  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void scriptFrameworksMigrateAndQuery() throws Throwable {
    List<Callable<String>> runs =
        List.of(
            createRun(ExternalProgram.PYTHON_FRAMEWORKS, "django_shop.py", "django"),
            createRun(ExternalProgram.PYTHON_FRAMEWORKS, "sqlalchemy_shop.py", "sqlalchemy"),
            createRun(ExternalProgram.ACTIVE_RECORD, "rails_shop.rb", "rails"),
            createRun(ExternalProgram.NODE_FRAMEWORKS, "node_shops.cjs", "knex"),
            createRun(ExternalProgram.NODE_FRAMEWORKS, "node_shops.cjs", "sequelize"),
            createRun(ExternalProgram.NODE_FRAMEWORKS, "node_shops.cjs", "typeorm"));
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<String> run : executor.invokeAll(runs)) {
        if (run.state() == Future.State.FAILED) {
          throw run.exceptionNow();
        }
      }
    }
  }

  @Test
  void hibernateUsesSchemaOfFlyway() throws SQLException {
    String url = cluster.getJdbcUrl(TestCluster.Driver.MYSQL, "a", cluster.createDatabase());
    Flyway flyway =
        Flyway.configure()
            .dataSource(url, "root", cluster.getPassword())
            .locations("classpath:clients/flyway")
            .cleanDisabled(false)
            .load();
    assertThat(flyway.migrate().migrationsExecuted).isEqualTo(2);
    try (SessionFactory factory =
        new Configuration()
            .addAnnotatedClasses(Payment.class, CardPayment.class)
            .setJdbcUrl(url)
            .setCredentials("root", cluster.getPassword())
            .setProperty("hibernate.hbm2ddl.auto", "validate")
            .buildSessionFactory()) {
      // A bulk change of joined inheritance creates and drops a temporary table in its transaction.
      factory.inTransaction(session -> {
        session.persist(new CardPayment());
        assertThat(
                session
                    .createMutationQuery(
                        "update CardPayment set total = 8, brand = 'other' where brand = 'visa'")
                    .executeUpdate())
            .isOne();
        assertThat(
                session.createMutationQuery("delete from Payment where total = 5").executeUpdate())
            .isOne();
      });
      try (Session reader = factory.withOptions().readOnly(true).openSession()) {
        reader.inTransaction(_ -> {
          List<String> primaryCount = readPrimaryCount(reader);
          assertThat(reader.createQuery("select total from Payment", Integer.class).getResultList())
              .containsExactly(8);
          assertThat(readPrimaryCount(reader)).isEqualTo(primaryCount);
        });
      }
    }
    flyway.clean();
    assertThat(flyway.info().pending()).hasSize(2);
  }

  private static List<String> readPrimaryCount(Session session) {
    return session.doReturningWork(
        connection -> Queries.queryRows(connection, "SHOW STATUS LIKE 'Primary_statements'"));
  }

  private Callable<String> createRun(ExternalProgram program, String script, String framework)
      throws SQLException {
    String database = cluster.createDatabase();
    String readOnlyUser = database;
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(
          connection,
          "CREATE USER %s IDENTIFIED BY '%s'".formatted(readOnlyUser, cluster.getPassword()),
          "GRANT SELECT ON *.* TO " + readOnlyUser);
    }
    return () ->
        program.run(
            List.of(
                "src/test/resources/clients/" + script,
                Integer.toString(cluster.getPort("a")),
                database,
                readOnlyUser,
                framework));
  }
}
