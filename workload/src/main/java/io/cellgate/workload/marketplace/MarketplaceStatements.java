package io.cellgate.workload.marketplace;

import io.cellgate.workload.client.Statements;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The SQL text of the marketplace's requests, built once for all connections. */
public final class MarketplaceStatements {
  /** An IN list has up to 2 to the power of this many parameters. */
  private static final int MAX_LIST_EXPONENT = 10;

  private final List<String> rowSelectSuffixes;
  private final List<List<String>> rowSelects;
  private final List<String> rowUpdates;
  private final List<String> orderSelects;
  private final List<String> orderInserts;
  private final String balanceUpdate;

  public MarketplaceStatements(Dataset dataset) {
    rowSelectSuffixes =
        mapAll(
            VersionedTable.values(),
            table ->
                "%s FROM %s WHERE %s"
                    .formatted(
                        table.getColumns(),
                        dataset.qualifyTable(table.getTableName()),
                        table.getKeyColumn()));
    rowSelects = rowSelectSuffixes.stream().map(MarketplaceStatements::createRowSelects).toList();
    rowUpdates =
        mapAll(
            VersionedTable.values(),
            table ->
                "UPDATE %1$s SET version = version + 1, %2$s = %2$s + ? WHERE %3$s = ?"
                    .formatted(
                        dataset.qualifyTable(table.getTableName()),
                        table.getAmountColumn(),
                        table.getKeyColumn()));
    orderSelects =
        mapAll(
            OrderTable.values(),
            table ->
                "SELECT %s FROM %s WHERE %s = ? AND order_id = ?"
                    .formatted(
                        Order.COLUMNS,
                        dataset.qualifyTable(table.getTableName()),
                        table.getShardKeyColumn()));
    orderInserts =
        mapAll(
            OrderTable.values(),
            table ->
                "INSERT INTO %s (%s) VALUES (?, ?, ?, ?)"
                    .formatted(dataset.qualifyTable(table.getTableName()), Order.COLUMNS));
    balanceUpdate =
        "UPDATE %s SET balance_cents = balance_cents + ? WHERE seller_id = ? AND stripe = ?"
            .formatted(dataset.qualifyTable("seller_balances"));
  }

  /** {@code parameterCount} is a power of two. */
  String getRowSelect(VersionedTable table, int parameterCount) {
    return rowSelects.get(table.ordinal()).get(Integer.numberOfTrailingZeros(parameterCount));
  }

  String createTokenSelect(VersionedTable table, long key, String token) {
    return "SELECT /*+ POSITION_TOKEN("
        + Statements.quoteString(token)
        + ") */ "
        + rowSelectSuffixes.get(table.ordinal())
        + " = "
        + key;
  }

  String getRowUpdate(VersionedTable table) {
    return rowUpdates.get(table.ordinal());
  }

  String getOrderSelect(OrderTable table) {
    return orderSelects.get(table.ordinal());
  }

  String getOrderInsert(OrderTable table) {
    return orderInserts.get(table.ordinal());
  }

  String getBalanceUpdate() {
    return balanceUpdate;
  }

  private static List<String> createRowSelects(String suffix) {
    return IntStream.rangeClosed(0, MAX_LIST_EXPONENT)
        .mapToObj(exponent ->
            "SELECT "
                + suffix
                + (exponent == 0 ? " = ?" : " IN (?" + ", ?".repeat((1 << exponent) - 1) + ")"))
        .toList();
  }

  private static <T> List<String> mapAll(T[] tables, Function<T, String> createSql) {
    return Stream.of(tables).map(createSql).toList();
  }
}
