package io.cellgate.workload.marketplace;

import static java.util.Objects.requireNonNull;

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
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates the marketplace's tables and inserts the rows that one client machine owns. Every client
 * and every run uses the same batches, and a batch is atomic, so a duplicate key means that the
 * batch is already loaded. An interrupted load therefore resumes when it is run again.
 */
public final class Loader {
  /** The mean. A batch is on one shard, so that it commits in one log entry without a PREPARE. */
  private static final int BATCH_ROW_COUNT = 1000;

  private static final int CONNECTION_COUNT = 48;
  private static final int MESSAGES_PER_BATCH = 200;
  private static final String BALANCE_TABLE = "seller_balances";

  private record Batch(KeyRange keys, int shard) {}

  private final Target target;
  private final Dataset dataset;

  private final @Nullable LoadedTable messages;

  public Loader(Target target, Dataset dataset) {
    this(target, dataset, 0);
  }

  /** Also loads a {@link MessageTable}, unless {@code messageCount} is 0. */
  public Loader(Target target, Dataset dataset, long messageCount) {
    this.target = target;
    this.dataset = dataset;
    this.messages = messageCount == 0 ? null : MessageTable.createTable(dataset, messageCount);
  }

  public void load() throws SQLException, InterruptedException {
    insertRows(createSchema(), listTables());
  }

  /** Returns the tables that start with rows. */
  public List<LoadedTable> listTables() {
    List<LoadedTable> tables = new ArrayList<>();
    for (VersionedTable table : VersionedTable.values()) {
      tables.add(
          new LoadedTable(
              table.getTableName(),
              dataset.getBuyerCount(),
              key -> listValues(table.createRow(key, 0))));
    }
    tables.add(new LoadedTable(BALANCE_TABLE, dataset.getSellerCount(), Loader::listBalanceValues));
    if (messages != null) {
      tables.add(messages);
    }
    return tables;
  }

  /** {@code schemaToken} is from {@link #createSchema}. */
  public void insertRows(String schemaToken, List<LoadedTable> tables)
      throws SQLException, InterruptedException {
    for (LoadedTable table : tables) {
      List<KeyRange> ranges = getOwnedRanges(table);
      if (!ranges.isEmpty()) {
        insertBatches(
            schemaToken, table.name(), ranges, key -> formatRows(table.createRows().apply(key)));
      }
    }
  }

  /** Returns a token at which every table exists. */
  public String createSchema() throws SQLException, InterruptedException {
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
            BALANCE_TABLE,
            "seller_id BIGINT NOT NULL, stripe INT NOT NULL, balance_cents BIGINT NOT NULL,"
                + " PRIMARY KEY (seller_id, stripe)"));
    if (messages != null) {
      statements.add(createTableStatement(messages.name(), MessageTable.DEFINITIONS));
    }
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
  private List<KeyRange> getOwnedRanges(LoadedTable table) {
    KeyRange keys = new KeyRange(1, table.keyCount());
    if (table.equals(messages)) {
      return dataset.getClientIndex() == 0
          ? keys.split(MESSAGES_PER_BATCH * target.shardCount())
          : List.of();
    }
    boolean hasStripes = table.name().equals(BALANCE_TABLE);
    int batchKeyCount = BATCH_ROW_COUNT / (hasStripes ? Dataset.BALANCE_STRIPE_COUNT : 1);
    KeyDistribution distribution = hasStripes ? dataset.getSellerKeys() : dataset.getRowKeys();
    return keys.split(batchKeyCount * target.shardCount()).stream()
        .filter(distribution.getOwnedRange()::overlaps)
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

  private static String formatRows(List<Object[]> rows) {
    StringJoiner text = new StringJoiner(",");
    for (Object[] row : rows) {
      StringJoiner values = new StringJoiner(",", "(", ")");
      for (Object value : row) {
        values.add(value instanceof String ? "'" + value + "'" : value.toString());
      }
      text.add(values.toString());
    }
    return text.toString();
  }

  private static List<Object[]> listValues(VersionedRow row) {
    return List.<Object[]>of(
        new Object[] {row.key(), row.version(), row.amount(), requireNonNull(row.text())});
  }

  private static List<Object[]> listBalanceValues(long sellerId) {
    return LongStream.range(0, Dataset.BALANCE_STRIPE_COUNT)
        .mapToObj(stripe -> new Object[] {sellerId, stripe, 0L})
        .toList();
  }
}
