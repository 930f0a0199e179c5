package io.cellgate.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.WireParameter;
import io.cellgate.mysql.FieldType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Runs generated queries on cellgate and on MySQL, and compares their rows. {@code
 * -Dnested.firstSeed} and {@code -Dnested.seedCount} select other ones.
 */
class NestedQueryIT {
  private static final int QUERIES_PER_SEED = 400;
  private static final Pattern INTEGER_OPERAND = Pattern.compile("(?<=[=<>+] )\\d(?![\\d.])");
  private static final int UNSUPPORTED = 1235;

  private final List<String> mismatches = Collections.synchronizedList(new ArrayList<>());
  private final List<String> refusals = Collections.synchronizedList(new ArrayList<>());
  private final List<String> mysqlDefects = Collections.synchronizedList(new ArrayList<>());

  @Test
  void queriesAgreeWithMySqlOrAreRefused() throws Exception {
    MySqlServer mysql = MySqlServer.getShared();
    TestCluster cluster = TestCluster.getShared();
    long firstSeed = Long.getLong("nested.firstSeed", 0);
    long seedCount = Long.getLong("nested.seedCount", 12);
    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      for (Future<Long> seed :
          LongStream.range(firstSeed, firstSeed + seedCount)
              .mapToObj(seed -> executor.submit(() -> runSeed(seed, cluster, mysql)))
              .toList()) {
        seed.get();
      }
    }
    mismatches.sort(Comparator.comparingInt(String::length));
    Files.write(Path.of("target/nested-mismatches.txt"), mismatches);
    Files.write(Path.of("target/nested-refusals.txt"), refusals);
    long queryCount = seedCount * QUERIES_PER_SEED;
    System.out.printf(
        "%d queries: %d refused, %d mismatches, %d on which MySQL disagrees with itself%n",
        queryCount, refusals.size(), mismatches.size(), mysqlDefects.size());
    assertThat(mismatches.stream().limit(5)).isEmpty();
    assertThat((long) refusals.size()).as("refused queries").isLessThanOrEqualTo(queryCount / 100);
    assertThat((long) mysqlDefects.size())
        .as("queries that differ from MySQL's default plan")
        .isLessThanOrEqualTo(queryCount / 100);
  }

  private long runSeed(long seed, TestCluster cluster, MySqlServer server) throws IOException {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    NestedQueryGenerator generator = new NestedQueryGenerator(random);
    try (ProtocolClient cellgate = new ProtocolClient(cluster.getPort("a"), cluster.getPassword());
        ProtocolClient mysql = new ProtocolClient(server.getPort(), "")) {
      Consumer<String> runOnBoth =
          sql -> List.of(cellgate, mysql).forEach(client -> client.requireSuccess(sql));
      Stream.of("CREATE DATABASE nested_" + seed, "USE nested_" + seed).forEach(runOnBoth);
      generator.generateSchema().forEach(runOnBoth);
      // A query that MySQL cannot finish is then reported by its text.
      mysql.requireSuccess("SET max_execution_time = 100000");
      for (int index = 0; index < QUERIES_PER_SEED; index++) {
        if (index == QUERIES_PER_SEED / 2) {
          cellgate.requireSuccess("ANALYZE TABLE a, b, c, e");
        }
        NestedQueryGenerator.Query generated = generator.generateQuery();
        GeneratedStatement query = generated.statement();
        ClientRequest request =
            index % 3 == 0 ? prepareQuery(query.sql()) : ClientRequest.ofText(query.sql());
        compareQuery(seed, generated, request, cellgate, mysql);
      }
      runOnBoth.accept("DROP DATABASE nested_" + seed);
    }
    return seed;
  }

  private static ClientRequest prepareQuery(String sql) {
    List<WireParameter> parameters =
        INTEGER_OPERAND
            .matcher(sql)
            .results()
            .map(literal -> WireParameter.of(FieldType.LONGLONG, Long.parseLong(literal.group())))
            .toList();
    return new ClientRequest(INTEGER_OPERAND.matcher(sql).replaceAll("?"), true, parameters);
  }

  private void compareQuery(
      long seed,
      NestedQueryGenerator.Query generated,
      ClientRequest request,
      ProtocolClient cellgate,
      ProtocolClient mysql) {
    GeneratedStatement query = generated.statement();
    ProtocolClient.Response response = request.send(cellgate);
    if (response.errorCode() == UNSUPPORTED) {
      refusals.add(response.message() + ": " + query.sql());
      return;
    }
    String actual = describeResult(response, query);
    String expected = describeResult(mysql.query(query.sql()), query);
    // A parameter can have another type than its literal.
    if (actual.equals(expected)
        || (request.prepared() && actual.equals(describeResult(request.send(mysql), query)))) {
      return;
    }
    if (Stream.of(query.sql(), generated.equivalentSql())
        .anyMatch(sql -> actual.equals(describeResult(queryWithoutRewrites(mysql, sql), query)))) {
      mysqlDefects.add(query.sql());
    } else {
      mismatches.add(
          "seed %d: %s%n  cellgate: %.300s %s%n  MySQL:    %.300s"
              .formatted(seed, request, actual, response.message(), expected));
    }
  }

  /** MySQL's rewrites change the results of some queries, which its plain plan gets right. */
  private static ProtocolClient.Response queryWithoutRewrites(ProtocolClient mysql, String sql) {
    mysql.requireSuccess(
        "SET optimizer_switch = 'semijoin=off,materialization=off,derived_merge=off,derived_condition_pushdown=off,block_nested_loop=off'");
    ProtocolClient.Response response = mysql.query(sql);
    mysql.requireSuccess("SET optimizer_switch = DEFAULT");
    return response;
  }

  private static String describeResult(ProtocolClient.Response response, GeneratedStatement query) {
    // The client formats a date of the binary protocol with a time.
    Stream<String> rows =
        response.rows().stream().map(row -> row.toString().replace(" 00:00:00.000000", ""));
    return response.errorCode() != 0
        ? "error " + response.errorCode()
        : (query.kind() == GeneratedStatement.Kind.ORDERED_ROWS ? rows : rows.sorted())
            .collect(Collectors.joining());
  }
}
