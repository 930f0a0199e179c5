package io.cellgate.workload.marketplace;

import io.cellgate.workload.client.RetryingConnection;
import io.cellgate.workload.client.SqlErrors;
import io.cellgate.workload.client.Statements;
import io.cellgate.workload.client.Target;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Creates the marketplace's tables and inserts the rows that one client machine owns. Every client
 * and every run uses the same batches, and a batch is atomic, so a duplicate key means that the
 * batch is already loaded. An interrupted load therefore resumes when it is run again.
 */
public final class Loader {
  /** The mean. A batch is on one shard, so that it commits in one log entry without a PREPARE. */
  private static final int BATCH_ROW_COUNT = 1000;

  private static final int CONNECTION_COUNT = 48;

  private record Batch(KeyRange keys, int shard) {}

  private final Target target;
  private final Dataset dataset;

  public Loader(Target target, Dataset dataset) {
    this.target = target;
    this.dataset = dataset;
  }

  public void load() throws SQLException, InterruptedException {
    String schemaToken = createSchema();
    for (VersionedTable table : VersionedTable.values()) {
      insertBatches(
          schemaToken,
          table.getTableName(),
          getOwnedRanges(dataset.getBuyerCount(), BATCH_ROW_COUNT, dataset.getRowKeys()),
          key -> formatRow(table.createRow(key, 0)));
    }
    insertBatches(
        schemaToken,
        "seller_balances",
        getOwnedRanges(
            dataset.getSellerCount(),
            BATCH_ROW_COUNT / Dataset.BALANCE_STRIPE_COUNT,
            dataset.getSellerKeys()),
        Loader::formatBalanceRows);
  }

  /** Returns a token at which every table exists. */
  private String createSchema() throws SQLException, InterruptedException {
    List<String> statements = new ArrayList<>();
    statements.add("CREATE DATABASE IF NOT EXISTS " + dataset.getDatabase());
    for (VersionedTable table : VersionedTable.values()) {
      statements.add(
          createTableStatement(
              table.getTableName(),
              "%s BIGINT PRIMARY KEY, version BIGINT NOT NULL, %s BIGINT NOT NULL, %s VARCHAR(%s) NOT NULL"
                  .formatted(
                      table.getKeyColumn(),
                      table.getAmountColumn(),
                      table.getTextColumn(),
                      VersionedTable.TEXT_LENGTH)));
    }
    for (OrderTable table : OrderTable.values()) {
      statements.add(
          createTableStatement(
              table.getTableName(),
              "order_id BIGINT NOT NULL, buyer_id BIGINT NOT NULL, seller_id BIGINT NOT NULL,"
                  + " amount_cents BIGINT NOT NULL, PRIMARY KEY (%s, order_id)"
                      .formatted(table.getShardKeyColumn())));
    }
    statements.add(
        createTableStatement(
            "seller_balances",
            "seller_id BIGINT NOT NULL, stripe INT NOT NULL, balance_cents BIGINT NOT NULL,"
                + " PRIMARY KEY (seller_id, stripe)"));
    try (RetryingConnection retryingConnection = target.openRetryingConnection()) {
      return retryingConnection.run(connection -> {
        for (String statement : statements) {
          Statements.execute(connection, statement);
        }
        return Statements.getToken(connection);
      });
    }
  }

  /** The shard key is the first primary key column. */
  private String createTableStatement(String tableName, String definitions) {
    return "CREATE TABLE IF NOT EXISTS %s (%s)"
        .formatted(dataset.qualifyTable(tableName), definitions);
  }

  /** Returns ranges that each have one batch on every shard. */
  private List<KeyRange> getOwnedRanges(int keyCount, int batchKeyCount, KeyDistribution keys) {
    return new KeyRange(1, keyCount)
        .split(batchKeyCount * target.shardCount()).stream()
            .filter(keys.getOwnedRange()::overlaps)
            .toList();
  }

  private void insertBatches(
      String schemaToken, String tableName, List<KeyRange> ranges, LongFunction<String> formatKey)
      throws SQLException, InterruptedException {
    long firstKey = ranges.getFirst().first();
    char[] shards = new char[new KeyRange(firstKey, ranges.getLast().last()).getSize()];
    for (int index = 0; index < shards.length; index++) {
      shards[index] = (char) target.shardFunction().applyAsInt(firstKey + index);
    }
    List<Batch> batches = new ArrayList<>();
    for (KeyRange range : ranges) {
      IntStream.range(0, target.shardCount())
          .forEach(shard -> batches.add(new Batch(range, shard)));
    }
    String prefix = "INSERT INTO " + dataset.qualifyTable(tableName) + " VALUES ";
    target.runInParallel(
        batches,
        CONNECTION_COUNT,
        (retryingConnection, batch) -> {
          StringJoiner rows = new StringJoiner(",", prefix, "").setEmptyValue("");
          int endIndex = (int) (batch.keys().last() - firstKey);
          for (int index = (int) (batch.keys().first() - firstKey); index <= endIndex; index++) {
            if (shards[index] == batch.shard()) {
              rows.add(formatKey.apply(firstKey + index));
            }
          }
          String sql = rows.toString();
          if (!sql.isEmpty()) {
            retryingConnection.run(connection -> insertIfAbsent(connection, schemaToken, sql));
          }
        });
  }

  /** Returns whether the batch was new. */
  private static boolean insertIfAbsent(Connection connection, String schemaToken, String sql)
      throws SQLException {
    Statements.setToken(connection, schemaToken);
    try {
      Statements.execute(connection, sql);
      return true;
    } catch (SQLException e) {
      if (SqlErrors.isDuplicateKey(e)) {
        return false;
      }
      throw e;
    }
  }

  private static String formatRow(VersionedRow row) {
    return "(" + row.key() + "," + row.version() + "," + row.amount() + ",'" + row.text() + "')";
  }

  private static String formatBalanceRows(long sellerId) {
    return IntStream.range(0, Dataset.BALANCE_STRIPE_COUNT)
        .mapToObj(stripe -> "(" + sellerId + "," + stripe + ",0)")
        .collect(Collectors.joining(","));
  }
}
