package io.cellgate.cli.clients;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static io.cellgate.cli.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.TestCluster.Driver;
import io.cellgate.workload.client.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the retry loops of docs/clients.md, as printed, with each driver. Client N debits account N,
 * inserts three entries and credits account -N. Its first attempt pauses after the debit, until its
 * router is cut off. A later one exceeds the lock wait timeout at the credit.
 */
class RetryLoopIT {
  private static final String CLIENT_SITE = "c";

  @TempDir Path directory;

  /** The signal directory and the client's id go between the two lists of arguments. */
  private record Client(ExternalProgram program, List<String> launcherArguments, String target) {}

  @Test
  void everyDriverAppliesTransferOnce() throws Exception {
    try (TestCluster cluster = TestCluster.start(1);
        Connection connection = cluster.connect("a")) {
      List<Client> clients = createClients(cluster);
      execute(
          connection,
          "CREATE TABLE accounts (id INT PRIMARY KEY, balance INT NOT NULL)",
          "CREATE TABLE entries (client_id INT)");
      List<Tasks.Task> tasks = new ArrayList<>();
      for (int id = 1; id <= clients.size(); id++) {
        execute(connection, "INSERT INTO accounts VALUES (%d, 0), (%d, 0)".formatted(id, -id));
        tasks.add(createTask(clients.get(id - 1), id));
      }
      execute(connection, "BEGIN");
      for (int id = 1; id <= clients.size(); id++) {
        execute(connection, "SELECT * FROM accounts WHERE id = " + -id + " FOR UPDATE");
      }
      tasks.add(() -> injectFaults(cluster, connection, clients.size()));

      Tasks.runOnPlatformThreads(tasks);

      execute(connection, "SET read_mode = 'primary'");
      for (int id = 1; id <= clients.size(); id++) {
        String balances = "SELECT balance FROM accounts WHERE ABS(id) = " + id + " ORDER BY id";
        assertThat(queryRows(connection, balances))
            .as(clients.get(id - 1).target())
            .containsExactly("1", "-1");
        assertThat(queryRows(connection, "SELECT * FROM entries WHERE client_id = " + id))
            .as(clients.get(id - 1).target())
            .hasSize(3);
      }
    }
  }

  private void injectFaults(TestCluster cluster, Connection lockHolder, int clientCount)
      throws Exception {
    waitForSignals("paused", clientCount);
    // A cut-off primary could accept a commit, whose outcome would be unknown.
    assertThat(cluster.getStatus().findPrimary(0).site()).isNotEqualTo(CLIENT_SITE);
    cluster.getAdmin().partitionSite(CLIENT_SITE);
    Files.createFile(directory.resolve("resume"));
    waitForSignals("retried", clientCount);
    cluster.getAdmin().healFaults();
    waitForSignals("error-1205", clientCount);
    execute(lockHolder, "ROLLBACK");
  }

  private void waitForSignals(String name, int clientCount) {
    waitUntil(
        "every client has signalled " + name,
        () ->
            IntStream.rangeClosed(1, clientCount)
                .allMatch(id -> Files.exists(directory.resolve(name + "-" + id))));
  }

  private Tasks.Task createTask(Client client, int id) {
    List<String> arguments = new ArrayList<>(client.launcherArguments());
    arguments.addAll(List.of(directory.toString(), Integer.toString(id)));
    arguments.addAll(List.of(client.target().split(" ")));
    return () -> client.program().run(arguments);
  }

  private List<Client> createClients(TestCluster cluster) throws IOException {
    String port = Integer.toString(cluster.getPort(CLIENT_SITE));
    String mysqlUrl = Jdbc.getUrl(cluster, Driver.MYSQL, CLIENT_SITE, "app");
    List<String> javaArguments =
        List.of(
            "-Xmx256m",
            "--class-path=" + System.getProperty("java.class.path"),
            writeProgram("RetryClient.java", "java"));
    Stream<Client> javaClients =
        Stream.of(
                mysqlUrl,
                mysqlUrl + " pool",
                mysqlUrl + "?useServerPrepStmts=true",
                mysqlUrl + "?useCursorFetch=true",
                Jdbc.getUrl(cluster, Driver.MARIADB, CLIENT_SITE, "app"))
            .map(target -> new Client(ExternalProgram.JAVA, javaArguments, target));
    Stream<Client> scriptClients =
        Stream.of(
            new Client(
                ExternalProgram.NODE_MYSQL2, List.of(writeProgram("retry_client.cjs", "js")), port),
            new Client(
                ExternalProgram.PYMYSQL, List.of(writeProgram("retry_client.py", "python")), port));
    return Stream.concat(javaClients, scriptClients).toList();
  }

  /** Returns the path of the program {@code name}, joined with the manual's loop. */
  private String writeProgram(String name, String language) throws IOException {
    Matcher loop =
        Pattern.compile("## Errors and retries.*?```" + language + "\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Path.of("../docs/clients.md")));
    assertThat(loop.find()).as("the manual has a retry loop in " + language).isTrue();
    String program = Files.readString(Path.of("src/test/resources/clients", name));
    String text = language.equals("java") ? program + loop.group(1) : loop.group(1) + program;
    return Files.writeString(directory.resolve(name), text).toString();
  }
}
