package io.cellgate.cli.bench;

import io.cellgate.workload.client.RetryingConnection;
import io.cellgate.workload.client.Target;
import java.sql.SQLException;
import java.util.UUID;

/**
 * The temporary account of one run's clients. Like an application's, it has no administrator
 * rights: routers check its privileges, and close its connections while they cannot serve.
 */
public final class ApplicationAccount {
  /** Several runs and client machines can share a cluster. */
  private final String user = "cellgate_bench_" + UUID.randomUUID().toString().substring(0, 8);

  private final String password = UUID.randomUUID().toString();
  private final Target administrator;

  public ApplicationAccount(Target administrator) {
    this.administrator = administrator;
  }

  /** Returns the cluster as this account sees it. It can log in after {@link #create}. */
  public Target getTarget() {
    return administrator.withAccount(user, password);
  }

  /** Creates the account, with the right to read and write the rows of {@code database}. */
  public void create(String database) throws SQLException, InterruptedException {
    try (RetryingConnection connection = administrator.openRetryingConnection()) {
      connection.execute(
          "CREATE USER IF NOT EXISTS %s IDENTIFIED BY '%s'".formatted(user, password));
      connection.execute(
          "GRANT SELECT, INSERT, UPDATE, DELETE ON %s.* TO %s".formatted(database, user));
    }
  }

  public void drop() throws SQLException, InterruptedException {
    try (RetryingConnection connection = administrator.openRetryingConnection()) {
      connection.execute("DROP USER IF EXISTS " + user);
    }
  }
}
