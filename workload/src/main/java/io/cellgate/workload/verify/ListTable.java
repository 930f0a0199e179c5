package io.cellgate.workload.verify;

import io.cellgate.workload.client.Statements;
import io.cellgate.workload.verify.history.Step;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * The SQL for the table of lists. Every append also moves an entry of the secondary index, and
 * rewrites padding, so that logs are truncated and replicas need snapshots within one run.
 */
public record ListTable(String database, int slotCount) {
  private static final int PADDING_BYTES = 4500;

  /** A SELECT without its first word, and the keys that it must answer for. */
  record Query(String text, List<Long> parameters, List<Long> keys, boolean locksRows) {
    Query withLockClause(String clause) {
      return new Query(text + " " + clause, parameters, keys, true);
    }
  }

  public String getName() {
    return database + ".lists";
  }

  /** May be repeated. */
  void createTable(Connection connection) throws SQLException {
    Statements.execute(connection, "CREATE DATABASE IF NOT EXISTS " + database);
    Statements.execute(
        connection,
        """
        CREATE TABLE IF NOT EXISTS %s (
          slot INT NOT NULL, id BIGINT NOT NULL, group_id BIGINT NOT NULL, version INT NOT NULL,
          elements VARCHAR(4000) NOT NULL, padding MEDIUMTEXT NOT NULL,
          PRIMARY KEY (slot, id), KEY by_group_0 (group_id, version)
        ) PARTITION BY KEY (slot)\
        """
            .formatted(getName()));
  }

  int queryShard(Connection connection, long slot) throws SQLException {
    return Statements.queryRows(
            connection,
            "EXPLAIN SELECT " + selectKeys(List.of(slot)).text(),
            row -> row.getInt("shards"))
        .getFirst();
  }

  /** Unordered lists of narrow rows run as cacheable point reads, and ordered ones as scans. */
  Query selectKeys(List<Long> keys) {
    String order = keys.size() % 3 == 0 ? " ORDER BY id" : "";
    return createQuery("WHERE " + formatKeyCondition(keys) + order, keys);
  }

  /** The only query with parameters, which makes it a prepared statement. */
  Query selectKey(long key) {
    return new Query(
        formatSelect("WHERE slot = ? AND id = ?"),
        List.of(key % slotCount, key),
        List.of(key),
        false);
  }

  /** Reads the secondary index of every shard. */
  Query selectGroups(long firstGroupId, long groupCount) {
    return createQuery(
        "WHERE group_id BETWEEN %s AND %s".formatted(firstGroupId, firstGroupId + groupCount - 1),
        KeySpace.listKeys(firstGroupId, groupCount));
  }

  /** Returns repeatable statements that replace the secondary index by its next generation. */
  List<String> formatIndexRebuild(int generation) {
    return List.of(
        "CREATE INDEX IF NOT EXISTS by_group_%s ON %s (group_id, version)"
            .formatted(generation, getName()),
        "DROP INDEX IF EXISTS by_group_%s ON %s".formatted(generation - 1, getName()));
  }

  /** Appends in the database, and creates the lists that are absent. */
  String formatAppend(List<Step.Row> appends) {
    return formatAppend(appends, PADDING_BYTES);
  }

  /** Like the other overload. Each row keeps {@code paddingBytes} until its next such write. */
  String formatAppend(List<Step.Row> appends, int paddingBytes) {
    return formatUpsert(appends, paddingBytes, "CONCAT(elements, VALUES(elements))");
  }

  /** Creates the lists, and fails if any of them exists. */
  String formatInsert(List<Step.Row> appends) {
    return formatInsert(appends, PADDING_BYTES);
  }

  /** Appends only if the list exists. */
  String formatUpdate(Step.Row append) {
    return "UPDATE %s SET version = version + 1, elements = CONCAT(elements, %s) WHERE %s"
        .formatted(
            getName(),
            Statements.quoteString(append.elements()),
            formatKeyCondition(List.of(append.key())));
  }

  /** Overwrites a list with a value that the client computed, which could lose an update. */
  String formatOverwrite(Step.Row list) {
    return formatUpsert(List.of(list), PADDING_BYTES, "VALUES(elements)");
  }

  private String formatUpsert(List<Step.Row> rows, int paddingBytes, String newElements) {
    return formatInsert(rows, paddingBytes)
        + " ON DUPLICATE KEY UPDATE version = version + 1, padding = VALUES(padding), elements = "
        + newElements;
  }

  private String formatInsert(List<Step.Row> rows, int paddingBytes) {
    return rows.stream()
        .map(row -> formatValues(row, paddingBytes))
        .collect(Collectors.joining(", ", "INSERT INTO " + getName() + " VALUES ", ""));
  }

  private String formatValues(Step.Row row, int paddingBytes) {
    byte[] padding = new byte[paddingBytes];
    new SplittableRandom(row.key()).nextBytes(padding);
    return "(%s, %s, %s, 1, %s, '%s')"
        .formatted(
            row.key() % slotCount,
            row.key(),
            row.key() / KeySpace.GROUP_SIZE,
            Statements.quoteString(row.elements()),
            Base64.getEncoder().encodeToString(padding));
  }

  private Query createQuery(String condition, List<Long> keys) {
    return new Query(formatSelect(condition), List.of(), keys, false);
  }

  private String formatSelect(String condition) {
    return "id, elements FROM " + getName() + " " + condition;
  }

  private String formatKeyCondition(List<Long> keys) {
    return keys.stream()
        .map(key -> "(slot = %s AND id = %s)".formatted(key % slotCount, key))
        .collect(Collectors.joining(" OR "));
  }
}
