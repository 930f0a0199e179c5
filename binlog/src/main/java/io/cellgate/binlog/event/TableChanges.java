package io.cellgate.binlog.event;

import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableDefinition;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The net changes of one transaction to one table. The log has them in key order, so they are
 * applied as deletes, updates and then inserts, in which order no unique key conflicts.
 */
final class TableChanges {
  private static final int DELETE_ROWS_EVENT = 32;
  private static final int UPDATE_ROWS_EVENT = 31;
  private static final int WRITE_ROWS_EVENT = 30;

  private static final int STATEMENT_END_FLAG = 1;

  /** A child can precede its parent, and cascaded changes have their own rows. */
  private static final int NO_FOREIGN_KEY_CHECKS_FLAG = 2;

  /** An event ends with the row that passes this size, which is MySQL's default. */
  private static final int MAX_EVENT_BYTES = 8192;

  private record Update(byte[] oldRow, byte[] newRow, byte[] oldImage, byte[] newImage) {}

  private final TableEncoder encoder;
  private final List<byte[]> deletedImages = new ArrayList<>(0);
  private final List<Update> updates = new ArrayList<>(0);
  private final List<byte[]> insertedImages = new ArrayList<>(0);

  TableChanges(TableEncoder encoder) {
    this.encoder = encoder;
  }

  TableEncoder getEncoder() {
    return encoder;
  }

  boolean isEmpty() {
    return deletedImages.isEmpty() && updates.isEmpty() && insertedImages.isEmpty();
  }

  /** Ignores a change that leaves every visible value, such as a schema job's rewrite. */
  void addRow(byte @Nullable [] oldRow, byte @Nullable [] newRow, ByteBuf scratch) {
    if (oldRow != null && newRow != null) {
      byte[] oldImage = encoder.encodeImage(oldRow, scratch);
      byte[] newImage = encoder.encodeImage(newRow, scratch);
      if (!Arrays.equals(oldImage, newImage)) {
        updates.add(new Update(oldRow, newRow, oldImage, newImage));
      }
    } else if (oldRow != null) {
      deletedImages.add(encoder.encodeImage(oldRow, scratch));
    } else if (newRow != null) {
      insertedImages.add(encoder.encodeImage(newRow, scratch));
    }
  }

  /** {@code isLast} is whether no table follows in the transaction. */
  void writeEvents(EventWriter writer, boolean isLast) {
    if (updates.size() > 1) {
      encoder.getTable().indexes().stream()
          .filter(index -> index.unique() && !index.isPrimary() && index.isEstablished())
          .forEach(this::splitConflictingUpdates);
    }
    List<byte[]> updatedImages = new ArrayList<>(2 * updates.size());
    for (Update update : updates) {
      updatedImages.add(update.oldImage);
      updatedImages.add(update.newImage);
    }
    boolean endsBeforeInserts = isLast && insertedImages.isEmpty();
    writeRows(writer, DELETE_ROWS_EVENT, deletedImages, endsBeforeInserts && updates.isEmpty());
    writeRows(writer, UPDATE_ROWS_EVENT, updatedImages, endsBeforeInserts);
    writeRows(writer, WRITE_ROWS_EVENT, insertedImages, isLast);
  }

  /** An update that takes another updated row's value of {@code index} could precede that one. */
  private void splitConflictingUpdates(IndexDefinition index) {
    TableDefinition table = encoder.getTable();
    StoredRow row = new StoredRow(table);
    Map<ByteBuffer, Update> updatesByOldKey = new HashMap<>();
    for (Update update : updates) {
      updatesByOldKey.put(
          ByteBuffer.wrap(Keys.encodeKey(table, index, row.reset(update.oldRow))), update);
    }
    updates.removeIf(update -> {
      Update holder =
          updatesByOldKey.get(
              ByteBuffer.wrap(Keys.encodeKey(table, index, row.reset(update.newRow))));
      boolean conflicts = holder != null && !holder.equals(update);
      if (conflicts) {
        deletedImages.add(update.oldImage);
        insertedImages.add(update.newImage);
      }
      return conflicts;
    });
  }

  private void writeRows(EventWriter writer, int type, List<byte[]> images, boolean isLast) {
    int imagesPerRow = type == UPDATE_ROWS_EVENT ? 2 : 1;
    for (int next = 0; next < images.size(); ) {
      ByteBuf output = writer.beginEvent(type, 0);
      Integers.writeLittleEndian(output, encoder.getTable().id(), TableEncoder.TABLE_ID_BYTES);
      int flagsIndex = output.writerIndex();
      // The length of the extra data includes its own two bytes.
      output.writeShortLE(NO_FOREIGN_KEY_CHECKS_FLAG).writeShortLE(2);
      encoder.writeColumns(output, imagesPerRow);
      do {
        output.writeBytes(images.get(next++));
      } while (next < images.size()
          && (next % imagesPerRow != 0 || output.writerIndex() - flagsIndex < MAX_EVENT_BYTES));
      if (isLast && next == images.size()) {
        output.setShortLE(flagsIndex, NO_FOREIGN_KEY_CHECKS_FLAG | STATEMENT_END_FLAG);
      }
      writer.endEvent();
    }
  }
}
