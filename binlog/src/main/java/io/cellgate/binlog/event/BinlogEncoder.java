package io.cellgate.binlog.event;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.backup.stream.ShardChange;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.node.state.BeforeImages;
import io.cellgate.sql.catalog.LoggedDdl;
import io.cellgate.sql.catalog.LoggedTables;
import io.cellgate.sql.catalog.RestoredCatalog;
import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.storage.Write;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns the change stream into the events of consecutive files. The bytes depend only on the
 * changes, and not on their division into batches, so every router computes the same files.
 *
 * <p>They are a stored format: consumers keep offsets and GTIDs. Any change to them, in this whole
 * package, needs a new {@link #FORMAT_VERSION}. It does no I/O, and is not thread-safe.
 */
public final class BinlogEncoder {
  public static final int FORMAT_VERSION = 1;

  /** From a file's first transaction to its end. A reader encodes at most this to find an event. */
  public static final long FILE_DURATION_NANOS = SECONDS.toNanos(10);

  private static final long MAX_FILE_BYTES = 256L << 20;
  private static final long NO_END = Long.MAX_VALUE;

  /** The {@code gtid} of the events that start and end a file. */
  public static final long NO_GTID = 0;

  /** Receives the events in order. */
  public interface Listener {
    /** Precedes the events of each file but the first. Returns the file with its clock offset. */
    BinlogFile startFile(BinlogFile file) throws InterruptedException;

    /** {@code events} are one transaction, start at {@code offset}, and are valid in this call. */
    void addEvents(ByteBuf events, long offset, long gtid) throws InterruptedException;
  }

  private final long epoch;
  private final Listener listener;
  private final EventWriter writer;
  private final CommitDependencies dependencies = new CommitDependencies();
  private final Map<Long, TableEncoder> tableEncoders = new HashMap<>();
  private final ByteBuf scratch = Unpooled.buffer();
  private LoggedTables tables;
  private BinlogFile file;

  /** Every change through it has been encoded. */
  private long position;

  private long endPosition = NO_END;
  private long offset;
  private long nextGtid;

  /** {@code tables} are those at {@code position}, through which {@code file} is empty. */
  public BinlogEncoder(
      long epoch, BinlogFile file, long position, LoggedTables tables, Listener listener) {
    this.epoch = epoch;
    this.file = file;
    this.position = position;
    this.tables = tables;
    this.listener = listener;
    writer = new EventWriter(file.source());
    nextGtid = file.firstGtid();
  }

  public BinlogFile getFile() {
    return file;
  }

  public long getOffset() {
    return offset;
  }

  public long getNextGtid() {
    return nextGtid;
  }

  public long getPosition() {
    return position;
  }

  public LoggedTables getTables() {
    return tables;
  }

  public boolean isFileEmpty() {
    return endPosition == NO_END;
  }

  /**
   * Encodes those of {@code changes}, which are in commit order, that are above the present
   * position and at most {@code throughPosition}. None in that range may be missing.
   */
  public void addChanges(List<ShardChange> changes, long throughPosition)
      throws InterruptedException {
    if (offset == 0) {
      writeFileHeader();
    }
    long afterPosition = position;
    for (int start = 0, end; start < changes.size(); start = end) {
      ShardChange first = changes.get(start);
      end = start + 1;
      while (end < changes.size()
          && changes.get(end).position() == first.position()
          && changes.get(end).id().equals(first.id())) {
        end++;
      }
      if (first.position() > afterPosition && first.position() <= throughPosition) {
        if (first.position() > endPosition) {
          rotateFile();
        }
        position = first.position();
        addTransaction(changes.subList(start, end));
      }
    }
    if (throughPosition >= endPosition) {
      rotateFile();
    }
    position = Math.max(position, throughPosition);
  }

  private void rotateFile() throws InterruptedException {
    position = endPosition;
    endPosition = NO_END;
    long number = file.number() + 1;
    startEvents().writeRotate(new BinlogFile(file.source(), number, 0, 0, 0, 0).getName());
    emitEvents(NO_GTID);
    file =
        listener.startFile(
            new BinlogFile(
                file.source(), number, position, nextGtid, offset, file.clockOffsetNanos()));
    dependencies.startFile();
    writeFileHeader();
  }

  private void writeFileHeader() throws InterruptedException {
    offset = EventWriter.FIRST_OFFSET;
    writer.reset(offset, toMicros(file.startPosition())).writeFileHeader(file.firstGtid());
    emitEvents(NO_GTID);
  }

  private void addTransaction(List<ShardChange> parts) throws InterruptedException {
    Map<Long, TableChanges> changesByTableId = new TreeMap<>();
    List<Write> catalogWrites = new ArrayList<>(0);
    try {
      for (ShardChange part : parts) {
        collectWrites(part, changesByTableId, catalogWrites);
      }
    } catch (DatabaseException error) {
      throw new BinlogEndedException("a row cannot be decoded: " + error.getMessage(), error);
    }
    changesByTableId.values().removeIf(TableChanges::isEmpty);
    if (!changesByTableId.isEmpty()) {
      writeRows(parts, List.copyOf(changesByTableId.values()));
    }
    for (Write write : catalogWrites) {
      applyCatalogWrite(write);
    }
  }

  private void collectWrites(
      ShardChange part, Map<Long, TableChanges> changesByTableId, List<Write> catalogWrites) {
    List<@Nullable Write> images = BeforeImages.decode(part.writes(), part.beforeImages());
    for (int index = 0; index < images.size(); index++) {
      Write write = part.writes().get(index);
      if (RestoredCatalog.isCatalogKey(write.key())) {
        if (part.shard() == LoggedTables.SHARD) {
          checkCatalogWrite(write);
          catalogWrites.add(write);
        }
        continue;
      }
      long tableId = Keys.findRowTableId(write.key());
      TableDefinition table = tableId < 0 ? null : tables.findTable(tableId);
      if (table == null) {
        continue;
      }
      Write image = images.get(index);
      if (image == null) {
        throw new BinlogEndedException(
            "a restore or repair has written rows of '%s.%s' without their previous values"
                .formatted(table.database(), table.name()));
      }
      changesByTableId
          .computeIfAbsent(
              tableId,
              id ->
                  new TableChanges(tableEncoders.computeIfAbsent(id, _ -> new TableEncoder(table))))
          .addRow(image.value(), write.value(), scratch);
    }
  }

  private void checkCatalogWrite(Write write) {
    String reason = LoggedTables.findEndReason(write.key(), write.value(), epoch);
    if (reason != null) {
      throw new BinlogEndedException(reason);
    }
  }

  private void applyCatalogWrite(Write write) throws InterruptedException {
    LoggedTables changed = tables.applyWrite(write.key(), write.value());
    if (!changed.equals(tables)) {
      tables = changed;
      tableEncoders.clear();
    }
    LoggedDdl ddl = LoggedTables.findDdl(write.key(), write.value());
    if (ddl != null) {
      for (LoggedDdl.Statement statement : ddl.statements()) {
        int sequence = dependencies.startTransaction();
        dependencies.addBarrier();
        startEvents().writeGtid(nextGtid, sequence, dependencies.getDependency(), true);
        writer.writeDdl(statement, ddl.time());
        emitTransaction();
      }
    }
  }

  private void writeRows(List<ShardChange> parts, List<TableChanges> changes)
      throws InterruptedException {
    int sequence = dependencies.startTransaction();
    // Index entries count too, since they order the changes of one unique value.
    for (ShardChange part : parts) {
      part.writes().forEach(write -> dependencies.addKeyHash(Arrays.hashCode(write.key())));
    }
    for (TableChanges change : changes) {
      TableDefinition table = change.getEncoder().getTable();
      if (RowIdColumn.getFirstVisibleColumn(table) > 0) {
        // A replica finds such a row by its values, which another row can have too.
        dependencies.addKeyHash(Long.hashCode(table.id()));
      }
    }
    startEvents().writeGtid(nextGtid, sequence, dependencies.getDependency(), false);
    writer.writeBegin();
    changes.forEach(change -> writer.writeTableMap(change.getEncoder()));
    for (int index = 0; index < changes.size(); index++) {
      changes.get(index).writeEvents(writer, index == changes.size() - 1);
    }
    writer.writeCommit(nextGtid);
    emitTransaction();
  }

  private void emitTransaction() throws InterruptedException {
    writer.endTransaction();
    emitEvents(nextGtid++);
    endPosition =
        Math.min(endPosition, offset >= MAX_FILE_BYTES ? position : position + FILE_DURATION_NANOS);
  }

  private EventWriter startEvents() {
    return writer.reset(offset, toMicros(position));
  }

  private void emitEvents(long gtid) throws InterruptedException {
    int byteCount = writer.getEvents().readableBytes();
    listener.addEvents(writer.getEvents(), offset, gtid);
    offset += byteCount;
  }

  private long toMicros(long eventPosition) {
    return NANOSECONDS.toMicros(eventPosition + file.clockOffsetNanos());
  }
}
