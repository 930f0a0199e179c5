package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.runtime.Callback;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.plan.Footprints;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.program.RowChange;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Locks and reads the rows to update or delete, and then changes them in {@link RouterWrite}s. */
final class ModifyInRouterExecution extends WriteExecution {
  private static final int MAX_RANGES_PER_PAGE = 8192;

  private final Operation.ModifyInRouter modify;
  private final SourceRows source;

  ModifyInRouterExecution(
      Operation.ModifyInRouter modify,
      ExecutionContext context,
      Callback<StatementResult> callback) {
    super(modify.tables().getFirst().change().table(), context, callback);
    this.modify = modify;
    source = new SourceRows(modify.source(), this);
  }

  @Override
  boolean prepareRequests() {
    List<@Nullable Object[]> sourceRows = source.readRows();
    if (sourceRows != null) {
      modify.tables().forEach(target -> addPages(target, selectRows(target, sourceRows)));
    }
    return sourceRows != null;
  }

  @Override
  boolean readsRowsAfterSource() {
    return modify.tables().stream().anyMatch(Footprints::readsChildren);
  }

  /** A join can give a row several times, which changes it once, or give none, as NULLs. */
  private List<RowChange.SourceRow> selectRows(
      Operation.ModifiedTable target, List<@Nullable Object[]> sourceRows) {
    TableDefinition definition = target.change().table();
    int columnCount = definition.columns().size();
    int firstOtherValue = modify.tables().getLast().getEndValue();
    Set<ByteKey> primaryKeys = new HashSet<>();
    List<RowChange.SourceRow> rows = new ArrayList<>();
    for (@Nullable Object[] sourceRow : sourceRows) {
      @Nullable Object[] values = sourceRow;
      if (modify.tables().size() > 1) {
        int otherCount = sourceRow.length - firstOtherValue;
        values =
            Arrays.copyOfRange(sourceRow, target.firstValue(), target.getEndValue() + otherCount);
        System.arraycopy(sourceRow, firstOtherValue, values, columnCount, otherCount);
      }
      if (values[definition.getPrimaryKey().columns().getFirst()] != null
          && primaryKeys.add(
              new ByteKey(
                  Keys.encodeKey(definition, definition.getPrimaryKey(), Row.of(values))))) {
        memory.addBytes(SourceRows.computeBytes(values));
        rows.add(
            new RowChange.SourceRow(
                modify.numbersRows() ? rows.size() + 1L : Warnings.UNKNOWN_ROW_NUMBER, values));
      }
    }
    return rows;
  }

  private void addPages(Operation.ModifiedTable target, List<RowChange.SourceRow> rows) {
    RowChange change =
        rows.size() > 1 ? target.change().foldConstants(context.parameters()) : target.change();
    PageLimits limits = context.getPageLimits(1);
    // Each foreign key that refers to the table can cost one range per row and shard.
    int rangesPerRow =
        target.routerTarget().foreignKeys().getEdgesToChildren(change.table()).size()
            * context.getShardCount();
    int pageRowCount =
        Math.min(
            Math.ceilDiv(limits.keyCount(), change.table().indexes().size()),
            Math.ceilDiv(MAX_RANGES_PER_PAGE, Math.max(1, rangesPerRow)));
    for (List<RowChange.SourceRow> page :
        splitIntoPages(
            rows, pageRowCount, limits.byteCount(), row -> SourceRows.computeBytes(row.values()))) {
      addRouterWrite(
          target.routerTarget(),
          true,
          (shards, output) -> change.writeRows(shards, page, context.parameters(), output));
    }
  }
}
