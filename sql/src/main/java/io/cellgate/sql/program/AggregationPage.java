package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteWriter;

/** Writes the partial groups of one page, in key order. */
final class AggregationPage implements PageWriter {
  private final Aggregation aggregation;
  private final ScanArguments arguments;
  private final PageBudget budget;
  private final ByteWriter output;
  private final GroupTable groups;
  private byte[] scanSortKey = EncodedRow.NO_KEY;

  AggregationPage(
      Aggregation aggregation, ScanArguments arguments, PageBudget budget, ByteWriter output) {
    this.aggregation = aggregation;
    this.arguments = arguments;
    this.budget = budget;
    this.output = output;
    groups = new GroupTable(aggregation);
  }

  @Override
  public void setSortKey(byte[] sortKey) {
    scanSortKey = sortKey;
  }

  @Override
  public boolean addRow(JoinedRow row) {
    long previousBytes = groups.getRetainedBytes();
    groups.addRow(row, arguments.parameters());
    budget.chargeOutput(groups.getRetainedBytes() - previousBytes);
    return !aggregation.firstRowOnly();
  }

  @Override
  public void finishPage() {
    groups.drainPartialGroups(scanSortKey, row -> row.writeTo(output));
  }
}
