package io.cellgate.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.ProtocolClient.Response;
import io.cellgate.cli.harness.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Runs generated writes on cellgate and on MySQL, and compares all that a client can observe.
 * {@code -Ddifferential.firstSeed} and {@code -Ddifferential.seedCount} select other scenarios.
 */
class WriteDifferentialIT {
  private static final int WRITES_PER_SEED = 80;
  private static final int THREAD_COUNT = 8;
  private static final int UNSUPPORTED = 1235;

  /** An unknown column and invalid JSON. */
  private static final Set<Integer> DIFFERENTLY_WORDED_ERRORS = Set.of(1054, 3140);

  /** {@code mismatch} is empty if there is none. A seed ends at its first. */
  private record Report(int writeCount, int refusedCount, String mismatch) {}

  @Test
  void writesAgreeWithMySqlOrAreRefused() throws Exception {
    MySqlServer mysql = MySqlServer.getShared();
    TestCluster cluster = TestCluster.getShared();
    long firstSeed = Long.getLong("differential.firstSeed", 0);
    List<Report> reports = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (Future<Report> future :
          LongStream.range(firstSeed, firstSeed + Long.getLong("differential.seedCount", 20))
              .mapToObj(seed -> executor.submit(() -> runSeed(seed, cluster, mysql)))
              .toList()) {
        reports.add(future.get());
      }
    }
    int writeCount = reports.stream().mapToInt(Report::writeCount).sum();
    int refusedCount = reports.stream().mapToInt(Report::refusedCount).sum();
    System.out.printf("%d writes: %d refused as unsupported%n", writeCount, refusedCount);
    assertThat(reports.stream().map(Report::mismatch).collect(Collectors.joining())).isEmpty();
    assertThat(refusedCount).as("refused writes").isLessThan(writeCount / 10);
  }

  private static Report runSeed(long seed, TestCluster cluster, MySqlServer server)
      throws IOException {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    WriteScenario scenario = new WriteScenario(seed, random);
    boolean reportsFoundRows = random.nextBoolean();
    String definition = scenario.generateCreateTable();
    try (ProtocolClient cellgate =
            new ProtocolClient(cluster.getPort("a"), cluster.getPassword(), reportsFoundRows);
        ProtocolClient mysql = new ProtocolClient(server.getPort(), "", reportsFoundRows)) {
      Consumer<String> runOnBoth =
          sql -> Stream.of(cellgate, mysql).forEach(client -> client.requireSuccess(sql));
      Stream.of("CREATE DATABASE writes_" + seed, "USE writes_" + seed, definition)
          .forEach(runOnBoth);
      int refusedCount = 0;
      int writeCount = 0;
      while (writeCount < WRITES_PER_SEED) {
        writeCount++;
        String sql = scenario.generateWrite();
        ClientRequest write =
            random.nextInt(3) == 0
                ? ClientRequest.ofPrepared(sql, random)
                : ClientRequest.ofText(sql);
        boolean showsWarnings = random.nextInt(4) > 0;
        Response response = write.send(cellgate);
        if (response.errorCode() == UNSUPPORTED) {
          refusedCount++;
          // The refused statement may have used up ids.
          runOnBoth.accept("ALTER TABLE t AUTO_INCREMENT = 1");
          continue;
        }
        List<String> actual = observeWrite(cellgate, write, response, showsWarnings);
        Response expectedResponse = write.send(mysql);

        List<String> expected = observeWrite(mysql, write, expectedResponse, showsWarnings);
        if (!actual.equals(expected)) {
          return new Report(
              writeCount,
              refusedCount,
              "%nseed %d, found rows %b: %s%n  %s%n  cellgate: %s%n  MySQL:    %s%n"
                  .formatted(
                      seed,
                      reportsFoundRows,
                      definition,
                      write,
                      subtract(actual, expected),
                      subtract(expected, actual)));
        }
      }
      runOnBoth.accept("DROP DATABASE writes_" + seed);
      return new Report(writeCount, refusedCount, "");
    }
  }

  /** SHOW WARNINGS replaces ROW_COUNT(), and SELECT the warnings, so only one can be observed. */
  private static List<String> observeWrite(
      ProtocolClient client, ClientRequest write, Response response, boolean showsWarnings) {
    List<String> facts = new ArrayList<>();
    facts.add(
        "error %d, affected %d, id %d, %d warnings: %s"
            .formatted(
                response.errorCode(),
                response.affectedRows(),
                response.insertId(),
                response.warningCount(),
                DIFFERENTLY_WORDED_ERRORS.contains(response.errorCode())
                    ? ""
                    : response.message()));
    // MySQL repeats some errors in the list.
    if (showsWarnings && response.errorCode() == 0) {
      facts.add("warnings " + client.requireSuccess("SHOW WARNINGS").rows());
    }
    facts.add(
        "functions "
            + client.requireSuccess("SELECT ROW_COUNT(), LAST_INSERT_ID(), FOUND_ROWS()").rows());
    String definition = client.requireSuccess("SHOW CREATE TABLE t").rows().getFirst().get(1);
    facts.add(definition.substring(definition.indexOf("ENGINE=")));
    client
        .requireSuccess("SELECT * FROM t ORDER BY k, id, u")
        .rows()
        .forEach(row -> facts.add(row.toString()));
    return facts.stream().map(fact -> removePlanDetails(fact, write)).toList();
  }

  /**
   * The row number of an UPDATE counts examined rows, and MySQL quotes a parameter after converting
   * it.
   */
  private static String removePlanDetails(String fact, ClientRequest write) {
    String text = write.sql().startsWith("UPDATE") ? fact.replaceAll(" at row \\d+", "") : fact;
    return write.prepared() ? text.replaceAll(" value: '[^']*'", "") : text;
  }

  private static List<String> subtract(List<String> facts, List<String> others) {
    return facts.stream().filter(fact -> !others.contains(fact)).toList();
  }
}
