package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.expression.BoundExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Joins, filters and then projects or aggregates the rows of one shard. It takes {@link
 * ScanArguments} and outputs {@link EncodedRow}s.
 *
 * @param mergesByKey whether each row's sort key is its key in the scanned index, as {@link
 *     UnlockProgram} needs it
 */
public record SelectProgram(List<TableScan> scans, boolean mergesByKey, RowOutput rowOutput)
    implements ShardProgram {

  /** Returns whether any table is read with locks. */
  public boolean locking() {
    return scans.stream().anyMatch(scan -> scan.locking() != null);
  }

  /** Returns whether any table is read without locks. */
  public boolean readsSnapshot() {
    return scans.stream().anyMatch(scan -> scan.locking() == null);
  }

  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ScanArguments scanArguments = ScanArguments.decode(arguments);
    PageBudget budget = new PageBudget(scanArguments.pageLimits());
    PageWriter page =
        switch (rowOutput) {
          case Projection projection ->
              new ProjectionPage(projection, scanArguments, budget, output);
          case Aggregation aggregation ->
              new AggregationPage(aggregation, scanArguments, budget, output);
        };
    return new JoinScanner(scans, mergesByKey, view, scanArguments, budget, page)
        .scanPage(continuation);
  }

  SelectProgram mapExpressions(UnaryOperator<BoundExpression> mapping) {
    UnaryOperator<List<SortKey>> mapKeys =
        keys -> keys.stream().map(key -> key.mapExpression(mapping)).toList();
    RowOutput output =
        switch (rowOutput) {
          case Projection projection ->
              new Projection(
                  projection.outputs().stream().map(mapping).toList(),
                  mapKeys.apply(projection.sortKeys()),
                  projection.sorted(),
                  projection.distinct());
          case Aggregation aggregation ->
              new Aggregation(
                  mapKeys.apply(aggregation.groupKeys()),
                  aggregation.columns(),
                  aggregation.aggregates().stream()
                      .map(aggregate -> aggregate.mapExpressions(mapping))
                      .toList(),
                  aggregation.firstAggregateSlot(),
                  aggregation.sorted(),
                  aggregation.firstRowOnly());
        };
    return new SelectProgram(
        scans.stream().map(scan -> scan.mapConditions(mapping)).toList(), mergesByKey, output);
  }

  /** The router computes the spans of the first table, so the node gets no conditions for it. */
  public byte[] encode() {
    List<TableScan> nodeScans = new ArrayList<>(scans);
    nodeScans.set(0, scans.getFirst().removeKeyConditions());
    ByteWriter writer = ProgramDecoder.Kind.SELECT.startProgram();
    writer.writeList(nodeScans, TableScan::writeTo).writeBoolean(mergesByKey);
    rowOutput.writeTo(writer.writeBoolean(rowOutput instanceof Aggregation));
    return writer.toByteArray();
  }

  static SelectProgram readFrom(ByteReader reader) {
    return new SelectProgram(
        reader.readList(TableScan::readFrom),
        reader.readBoolean(),
        reader.readBoolean() ? Aggregation.readFrom(reader) : Projection.readFrom(reader));
  }
}
