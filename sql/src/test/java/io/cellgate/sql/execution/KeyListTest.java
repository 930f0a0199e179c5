package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.testing.MemoryCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** On replicas, each key of a list is a request. A transaction scans instead, and must agree. */
final class KeyListTest {
  private final TestDatabase database = new TestDatabase(4, PageLimits.ON_REPLICAS);
  private final MemoryCluster cluster = (MemoryCluster) database.getCluster();

  @BeforeEach
  void createTable() {
    database.run("CREATE TABLE line (cart INT, code VARCHAR(9), PRIMARY KEY (cart, code))");
    database.run("INSERT INTO line VALUES (1, 'a'), (1, 'B'), (1, 'c'), (2, 'a'), (3, 'c')");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          cart = 1 AND code IN ('b', 'c', 'A', 'a', 'x') ORDER BY code      | 4 | a B c
          cart = 1 AND code IN ('b', 'c', 'A', 'a', 'x') ORDER BY code DESC | 4 | c B a
          cart = 1 AND code IN ('c', NULL, 'a') ORDER BY cart DESC, code DESC | 2 | c a
          cart IN (2, 1, 2.5) AND code IN ('a', 'x')                        | 4 | a a
          (cart, code) IN ((3, 'c'), (1, 'c'), (3, 'C'))                    | 2 | c c
          """)
  void returnsEachRowOnceInTheRequestedOrder(String condition, int keyCount, String codes) {
    String query = "SELECT code FROM line WHERE " + condition;
    List<String> expected = List.of(codes.split(" "));
    cluster.startRecording();
    assertThat(database.run(query)).isEqualTo(expected);
    assertThat(cluster.getBatches().getLast()).hasSize(keyCount);
    Transaction transaction = database.beginTransaction();
    assertThat(database.run(query, transaction)).isEqualTo(expected);
    transaction.close();
  }
}
