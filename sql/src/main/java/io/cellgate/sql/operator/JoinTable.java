package io.cellgate.sql.operator;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.spill.RowStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The build side of a hash join. If it outgrows memory, both sides are partitioned on disk by key.
 * A partition that is still too large is joined in parts.
 */
final class JoinTable {
  private static final int PARTITION_BITS = 6;

  private final TreeRun run;
  private final int[] slots;
  private final boolean isReadOnce;
  private HashTable table;

  /** Empty while the rows are in {@link #table}. */
  private final List<RowStore> partitions = new ArrayList<>();

  private boolean isEmpty = true;

  /**
   * Reads all rows of {@code side}. {@code isReadOnce} is whether one pass over the partitions
   * suffices.
   */
  JoinTable(HashJoin.Side side, boolean isReadOnce, TreeRun run) {
    this.isReadOnce = isReadOnce;
    this.run = run;
    slots = side.slots();
    table = new HashTable(run.memory);
    ByteWriter row = new ByteWriter();
    run.produceRows(
        side.node(),
        () -> {
          byte[] key = side.keys().encode(run);
          if (key != null) {
            row.truncate(0);
            addRow(key, run.writeSlots(slots, row).getBuffer(), 0, row.getSize());
          }
          return true;
        });
  }

  boolean isEmpty() {
    return isEmpty;
  }

  boolean isOnDisk() {
    return !partitions.isEmpty();
  }

  /** Passes on the rows that have {@code key}. On disk, that reads a whole partition. */
  boolean probe(byte[] key, RowConsumer consumer) {
    if (!isOnDisk()) {
      return table.visitMatches(key, row -> outputRow(row, consumer));
    }
    RowStore.Cursor rows = partitions.get(getPartition(key)).openCursor();
    for (ByteReader row = rows.nextRow(); row != null; row = rows.nextRow()) {
      run.worker.startRow();
      boolean matches = Arrays.equals(row.readBytes(), key);
      int length = row.readVarInt();
      if (!matches) {
        row.skip(length);
      } else if (!outputRow(row, consumer)) {
        rows.releaseMemory();
        return false;
      }
    }
    return true;
  }

  /** Returns empty partitions, in which {@link #joinPartitions} expects keys and then slots. */
  List<RowStore> createPartitions() {
    return Stream.generate(() -> new RowStore(run.memory).spill())
        .limit(1 << PARTITION_BITS)
        .toList();
  }

  static int getPartition(byte[] key) {
    return HashTable.computeHash(key) >>> (Integer.SIZE - PARTITION_BITS);
  }

  boolean joinPartitions(List<RowStore> probePartitions, int[] probeSlots, RowConsumer consumer) {
    boolean proceeds = true;
    for (int index = 0; proceeds && index < partitions.size(); index++) {
      RowStore probeRows = probePartitions.get(index);
      RowStore.Cursor buildRows = partitions.get(index).openCursor();
      ByteReader row = probeRows.getRowCount() == 0 ? null : buildRows.nextRow();
      while (proceeds && row != null) {
        HashTable part = new HashTable(run.memory);
        for (;
            row != null && !run.memory.shouldSpill(part.getRetainedBytes());
            row = buildRows.nextRow()) {
          run.worker.startRow();
          byte[] key = row.readBytes();
          int length = row.readVarInt();
          part.addRow(key, row.getBuffer(), row.skip(length), length);
        }
        proceeds = probePart(part, probeRows, probeSlots, consumer);
        part.releaseMemory();
      }
    }
    return proceeds;
  }

  void releaseMemory() {
    partitions.forEach(RowStore::releaseMemory);
    table.releaseMemory();
  }

  private boolean probePart(
      HashTable part, RowStore probeRows, int[] probeSlots, RowConsumer consumer) {
    RowStore.Cursor rows = probeRows.openCursor();
    for (ByteReader row = rows.nextRow(); row != null; row = rows.nextRow()) {
      byte[] key = row.readBytes();
      run.readSlots(probeSlots, row);
      if (!part.visitMatches(key, match -> outputRow(match, consumer))) {
        return false;
      }
    }
    return true;
  }

  private boolean outputRow(ByteReader row, RowConsumer consumer) {
    run.readSlots(slots, row);
    return consumer.acceptRow();
  }

  private void addRow(byte[] key, byte[] buffer, int offset, int length) {
    isEmpty = false;
    if (isOnDisk()) {
      partitions
          .get(getPartition(key))
          .addRow(writer ->
              writer.writeBytes(key).writeVarInt(length).writeRaw(buffer, offset, length));
      return;
    }
    table.addRow(key, buffer, offset, length);
    long tableBytes = table.getRetainedBytes();
    if (isReadOnce ? run.memory.shouldWriteRun(tableBytes) : run.memory.shouldSpill(tableBytes)) {
      partitions.addAll(createPartitions());
      RowStore.Cursor rows = table.getRows().openCursor();
      for (ByteReader row = rows.nextRow(); row != null; row = rows.nextRow()) {
        byte[] rowKey = row.readBytes();
        int rowLength = row.readVarInt();
        addRow(rowKey, row.getBuffer(), row.skip(rowLength), rowLength);
      }
      table.releaseMemory();
      table = new HashTable(run.memory);
    }
  }
}
