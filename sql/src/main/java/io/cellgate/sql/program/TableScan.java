package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Locking;
import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One level of a nested-loop join.
 *
 * @param firstSlot the slot of the table's first column in the joined row
 * @param indexOnly whether the entries of a secondary index have all the columns that are read
 * @param outer whether a row of NULLs stands in when no row satisfies {@code joinConditions}
 * @param filters apply to the joined row, after any extension with NULLs
 * @param locking null for a read of the snapshot
 * @param locksEntries whether {@code locking} applies to the entries of a secondary index too
 */
public record TableScan(
    GuardedTable table,
    int firstSlot,
    AccessPath path,
    boolean indexOnly,
    boolean outer,
    List<BoundExpression> joinConditions,
    List<BoundExpression> filters,
    @Nullable Locking locking,
    boolean locksEntries) {
  private static final int INDEX_ONLY_BIT = 1;

  /** Since version 8. */
  private static final int LOCKS_ENTRIES_BIT = 2;

  public TableScan(
      GuardedTable table,
      int firstSlot,
      AccessPath path,
      boolean indexOnly,
      boolean outer,
      List<BoundExpression> joinConditions,
      List<BoundExpression> filters) {
    this(table, firstSlot, path, indexOnly, outer, joinConditions, filters, null, false);
  }

  /** A locking scan reads the rows themselves, since they have the locks. */
  public TableScan withLocking(@Nullable Locking newLocking) {
    boolean readsOnlyIndex = indexOnly && newLocking == null;
    // As in InnoDB, only a scan of the table itself is semi-consistent.
    boolean mustWait =
        newLocking != null
            && newLocking.waitPolicy() == Locking.WaitPolicy.WAIT_IF_MATCHING
            && !path.index().isPrimary();
    return new TableScan(
        table,
        firstSlot,
        path,
        readsOnlyIndex,
        outer,
        joinConditions,
        filters,
        mustWait ? Locking.EXCLUSIVE : newLocking,
        locksEntries);
  }

  /** Makes the scan lock the entries of a referenced index, which are what a new child locks. */
  public TableScan withEntryLocks(ForeignKeyGraph foreignKeys) {
    int indexId = path.index().id();
    boolean isReferenced =
        indexId != getDefinition().getDeclaredPrimaryKey().id()
            && foreignKeys.getEdgesToChildren(getDefinition()).stream()
                .anyMatch(edge -> edge.getParentIndex().id() == indexId);
    return new TableScan(
        table, firstSlot, path, indexOnly, outer, joinConditions, filters, locking, isReferenced);
  }

  /** Returns a new list of this scan's properties, for EXPLAIN. */
  public List<String> describe() {
    return Stream.of(
            outer ? "left join" : "",
            path.descending() ? "descending" : "",
            indexOnly ? "index only" : "",
            filters.isEmpty() && joinConditions.isEmpty() ? "" : "filter")
        .filter(detail -> !detail.isEmpty())
        .collect(Collectors.toCollection(ArrayList::new));
  }

  TableScan mapConditions(UnaryOperator<BoundExpression> mapping) {
    return new TableScan(
        table,
        firstSlot,
        path,
        indexOnly,
        outer,
        joinConditions.stream().map(mapping).toList(),
        filters.stream().map(mapping).toList(),
        locking,
        locksEntries);
  }

  public TableDefinition getDefinition() {
    return table.definition();
  }

  /** Returns this scan without its key conditions, for a node that is sent the spans. */
  public TableScan removeKeyConditions() {
    AccessPath wholeIndex = new AccessPath(path.index(), List.of(), path.descending());
    return new TableScan(
        table,
        firstSlot,
        wholeIndex,
        indexOnly,
        outer,
        joinConditions,
        filters,
        locking,
        locksEntries);
  }

  void writeTo(ByteWriter writer) {
    table.writeTo(writer);
    writer.writeVarInt(firstSlot);
    path.writeTo(writer);
    writer
        .writeByte((indexOnly ? INDEX_ONLY_BIT : 0) | (locksEntries ? LOCKS_ENTRIES_BIT : 0))
        .writeBoolean(outer);
    writer
        .writeList(joinConditions, BoundExpression::writeTo)
        .writeList(filters, BoundExpression::writeTo);
    Optionals.write(writer, locking, Locking::writeTo);
  }

  static TableScan readFrom(ByteReader reader) {
    GuardedTable table = GuardedTable.readFrom(reader);
    int firstSlot = reader.readVarInt();
    AccessPath path = AccessPath.readFrom(reader);
    int bits = reader.readByte();
    return new TableScan(
        table,
        firstSlot,
        path,
        (bits & INDEX_ONLY_BIT) != 0,
        reader.readBoolean(),
        reader.readList(BoundExpression::readFrom),
        reader.readList(BoundExpression::readFrom),
        Optionals.read(reader, Locking::readFrom),
        (bits & LOCKS_ENTRIES_BIT) != 0);
  }
}
