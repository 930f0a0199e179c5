package io.cellgate.importer;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.importer.input.InputRecord;
import io.cellgate.importer.input.InvalidInputException;
import io.cellgate.importer.sort.SortBuffer;
import io.cellgate.importer.sort.SortEntry;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.execution.RowConverter;
import io.cellgate.sql.schema.ForeignKeyLink;
import io.cellgate.sql.schema.RowCopy;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.Row;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the records of one file into the entries that INSERT would store. Thread-safe. */
final class RecordEncoder {
  /** A generated row id has the file's index above the record's number. */
  private static final int RECORD_NUMBER_BITS = 40;

  private final int fileIndex;
  private final TableDefinition table;
  private final FileColumns fileColumns;
  private final RowConverter converter;
  private final List<ForeignKeyGraph.Edge> edges;
  private final Partitions partitions;
  private final int firstPartition;
  private final boolean hasRowId;

  /** The index of the AUTO_INCREMENT value among the converted fields, or -1. */
  private final int idIndex;

  private final boolean hasIdField;

  RecordEncoder(
      int fileIndex,
      FileColumns fileColumns,
      TableDefinition table,
      Catalog catalog,
      Partitions partitions,
      LocalDateTime now) {
    this.fileIndex = fileIndex;
    this.table = table;
    this.fileColumns = fileColumns;
    this.partitions = partitions;
    this.firstPartition = partitions.getFirstPartition(table);
    this.edges = catalog.getForeignKeys().getEdgesToParents(table);
    this.hasRowId = RowIdColumn.getFirstVisibleColumn(table) > 0;
    List<Integer> columns = new ArrayList<>(fileColumns.getColumns());
    int idColumn = table.findAutoIncrementColumn();
    hasIdField = columns.contains(idColumn);
    if (idColumn >= 0 && !hasIdField) {
      columns.add(idColumn);
    }
    idIndex = columns.indexOf(idColumn);
    converter = new RowConverter(catalog, table, columns, now);
  }

  int getFileIndex() {
    return fileIndex;
  }

  boolean isSkipped(InputRecord record) {
    return fileColumns.isSkipped(record);
  }

  /**
   * Returns the AUTO_INCREMENT value of {@code record}: null if it has none, or 0 if it is invalid.
   */
  @Nullable Long findId(InputRecord record) {
    try {
      Object id = hasIdField ? fileColumns.convertField(record, idIndex) : null;
      return id == null ? null : Numbers.toSaturatedLong(id);
    } catch (InvalidInputException | DatabaseException | IndexOutOfBoundsException _) {
      // The record's encoding reports it.
      return 0L;
    }
  }

  /**
   * Adds the row, its index entries and its references to {@code buffer}. Throws {@link
   * InvalidInputException} or {@link DatabaseException}, without the record's location.
   *
   * @param generatedId used if the record has no AUTO_INCREMENT value; 0 if there is none
   */
  void encodeRecord(InputRecord record, long generatedId, SortBuffer buffer) {
    @Nullable Object[] fields =
        fileColumns.convertFields(record, idIndex >= 0 && !hasIdField ? 1 : 0);
    if (hasRowId) {
      fields[idIndex] = (long) fileIndex << RECORD_NUMBER_BITS | record.number();
    } else if (idIndex >= 0 && fields[idIndex] == null) {
      if (generatedId == 0) {
        throw new InvalidInputException(
            "its AUTO_INCREMENT value is missing. If a table has several files, give every value or omit the column");
      }
      fields[idIndex] = generatedId;
    }
    @Nullable Object[] values = converter.convertRow(fields);
    for (RowCopy.Entry entry : RowCopy.listEntries(table, values)) {
      SortEntry.Kind kind =
          entry.duplicateError() == null ? SortEntry.Kind.NON_UNIQUE : SortEntry.Kind.UNIQUE;
      buffer.addEntry(
          firstPartition + ShardHash.getShard(entry.shardHash(), partitions.getShardCount()),
          new SortEntry(entry.key(), kind, entry.value(), fileIndex, record.number()));
    }
    for (int index = 0; index < edges.size(); index++) {
      addReference(index, Row.of(values), record.number(), buffer);
    }
  }

  private void addReference(int edgeIndex, Row row, long recordNumber, SortBuffer buffer) {
    ForeignKeyGraph.Edge edge = edges.get(edgeIndex);
    Object[] values = edge.link().readChildValues(table, row);
    if (values == null) {
      return;
    }
    if (edge.parent() == null) {
      throw edge.link().key().createMissingParentError(table);
    }
    ForeignKeyLink.ParentEntry parent = edge.link().locateParent(table, values);
    buffer.addEntry(
        partitions.getFirstPartition(edge.parent().definition())
            + ShardHash.getShard(parent.shardHash(), partitions.getShardCount()),
        new SortEntry(
            parent.key(),
            SortEntry.Kind.REFERENCE,
            new ByteWriter(16).writeVarInt(edgeIndex).toByteArray(),
            fileIndex,
            recordNumber));
  }
}
