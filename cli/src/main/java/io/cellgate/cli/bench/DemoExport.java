package io.cellgate.cli.bench;

import static java.util.Objects.requireNonNull;

import io.cellgate.cli.export.CsvExports;
import io.cellgate.export.ExportDefinition;
import io.cellgate.export.ExportOptions;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The demo's export: money is on the buyers' and the sellers' shards, and both must agree. */
final class DemoExport {
  private static final List<String> ENTRY_COLUMNS = List.of("order_id", "amount_cents");
  private static final List<ExportDefinition.Table> TABLES =
      List.of(
          new ExportDefinition.Table("payments", ENTRY_COLUMNS, null),
          new ExportDefinition.Table("seller_credits", ENTRY_COLUMNS, null),
          new ExportDefinition.Table("refunds", ENTRY_COLUMNS, null),
          new ExportDefinition.Table("seller_debits", ENTRY_COLUMNS, null),
          new ExportDefinition.Table("seller_balances", List.of("balance_cents"), null));

  private final Map<String, List<String>> linesByTable;

  private DemoExport(Map<String, List<String>> linesByTable) {
    this.linesByTable = linesByTable;
  }

  /** Exports and reconciles the marketplace in {@code database}, and describes the result. */
  static String exportAndReconcile(ClusterConfig config, String database) throws IOException {
    return new DemoExport(
            CsvExports.exportLines(
                config, database, TABLES, ExportOptions.DEFAULT.bytesPerSecond()))
        .reconcileOrders();
  }

  private String reconcileOrders() {
    long paidCents = sumLastColumn("payments");
    long refundedCents = sumLastColumn("refunds");
    long balanceCents = sumLastColumn("seller_balances");
    String totals =
        "%s payments of %s cents, less %s refunds of %s, against balances of %s"
            .formatted(
                getLines("payments").size(),
                paidCents,
                getLines("refunds").size(),
                refundedCents,
                balanceCents);
    if (!getLines("payments").equals(getLines("seller_credits"))
        || !getLines("refunds").equals(getLines("seller_debits"))
        || paidCents - refundedCents != balanceCents) {
      throw new CommandException("the export does not reconcile: " + totals);
    }
    return totals;
  }

  private List<String> getLines(String table) {
    return requireNonNull(linesByTable.get(table)).stream().sorted().toList();
  }

  private long sumLastColumn(String table) {
    return getLines(table).stream()
        .mapToLong(line -> Long.parseLong(line.substring(line.lastIndexOf(',') + 1)))
        .sum();
  }
}
