package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.program.PageLimits;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which shards the statements on a table with global indexes ask. */
class GlobalIndexTest {
  private final TestDatabase database = new TestDatabase(64, PageLimits.ON_REPLICAS);

  @BeforeEach
  void createRows() {
    database.run(
        "CREATE TABLE t (id INT PRIMARY KEY, email VARCHAR(9) UNIQUE, team INT, v INT, KEY by_team (team, v) GLOBAL)");
    database.run(
        IntStream.range(0, 2000)
            .mapToObj(id -> "(%d, 'u%d', %d, 0)".formatted(id, id, Math.min(id / 2, 500)))
            .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
    database.cluster.startRecording();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "SELECT id FROM t WHERE email = 'U7'                         | 7 | 2",
        "SELECT id FROM t WHERE email = 'u7' FOR UPDATE              | 7 | 2",
        "SELECT COUNT(*) FROM t WHERE email = 'none'                 | 0 | 1",
        "SELECT SUM(id) FROM t WHERE email IN ('u1', 'u2')           | 3 | 4",
        "SELECT SUM(id) FROM t WHERE team = 3 AND v < 5              | 13 | 3",
        "SELECT COUNT(*) FROM t WHERE team = 500                     | 1000 | 64",
        "UPDATE t SET id = id WHERE email = 'u7'                     | affected 0, matched 1 | 2",
        "UPDATE t SET email = 'new' WHERE email = 'u7'               | affected 1, matched 1 | 3",
        "DELETE FROM t WHERE email = 'u7'                            | affected 1, matched 1 | 3",
        "INSERT INTO t VALUES (-1, 'new', NULL, 0)                   | affected 1, matched 1 | 2"
      })
  void asksOnlyShardsOfEntriesAndRows(String sql, String expectedResult, int maxShardCount) {
    assertThat(database.run(sql)).containsExactly(expectedResult);

    assertThat(
            database.cluster.getBatches().stream()
                .flatMap(List::stream)
                .map(ShardRequest::shard)
                .distinct())
        .hasSizeLessThanOrEqualTo(maxShardCount);
    database.assertStorageIsConsistent();
  }

  @Test
  void insertWithoutDuplicateIsOneBatch() {
    database.run("INSERT IGNORE INTO t VALUES (-1, 'new', 1, 0), (-2, 'newer', 1, 0)");

    assertThat(database.cluster.getBatches()).hasSize(1);
  }

  @Test
  void definitionRecreatesGlobalIndex() {
    String definition = database.run("SHOW CREATE TABLE t").getFirst();
    database.run("DROP TABLE t");
    database.run(definition.substring(definition.indexOf("CREATE")));

    assertThat(database.run("SHOW CREATE TABLE t")).containsExactly(definition);
    assertThat(
            database.run(
                "SELECT index_name FROM information_schema.statistics WHERE comment = 'global' AND seq_in_index = 1 ORDER BY 1"))
        .containsExactly("by_team", "email");
  }
}
