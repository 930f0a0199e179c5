package io.cellgate.node.state;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.storage.Write;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The shard's replicated record of its named cuts, until their leases end. It outlasts their
 * checkpoints, and the restarts of all replicas that saw a release.
 */
public final class CutRecords {
  private final Map<Long, Command.RecordCut> recordsById = new TreeMap<>();

  /** A subset of those, which a primary lists in each maintenance round. */
  private final Map<Long, Command.RecordCut> unreleasedById = new TreeMap<>();

  CutRecords(KeyValueReader engine) {
    try (Cursor cursor = engine.scan(KeyRange.ofPrefix(MetadataKey.CUT_RECORD.getKey()), false)) {
      while (cursor.advance()) {
        putRecord((Command.RecordCut) Command.readFrom(new ByteReader(cursor.getValue())));
      }
    }
  }

  public Command.@Nullable RecordCut findRecord(long id) {
    return recordsById.get(id);
  }

  public boolean isReleased(long id) {
    Command.RecordCut record = recordsById.get(id);
    return record != null && record.released();
  }

  /** Returns the cuts that are not released, and whose lease lasts beyond {@code position}. */
  public List<Command.RecordCut> listLiveRecords(long position) {
    return unreleasedById.isEmpty()
        ? List.of()
        : unreleasedById.values().stream()
            .filter(record -> record.expiryPosition() > position)
            .toList();
  }

  /**
   * Applies {@code record}, whose entry has {@code position}, and adds its writes to {@code
   * metadata}.
   */
  void applyRecord(Command.RecordCut record, long position, List<Write> metadata) {
    if (!isReleased(record.id()) && record.expiryPosition() > position) {
      putRecord(record);
      ByteWriter value = new ByteWriter();
      record.writeTo(value);
      metadata.add(new Write(getKey(record.id()), value.toByteArray()));
    }
    deleteRecords(other -> other.expiryPosition() <= position, metadata);
  }

  /**
   * Forgets all cuts, as a forced recovery releases them, and adds the writes to {@code metadata}.
   */
  void clearRecords(List<Write> metadata) {
    deleteRecords(_ -> true, metadata);
  }

  private void putRecord(Command.RecordCut record) {
    recordsById.put(record.id(), record);
    if (record.released()) {
      unreleasedById.remove(record.id());
    } else {
      unreleasedById.put(record.id(), record);
    }
  }

  private void deleteRecords(Predicate<Command.RecordCut> isDeleted, List<Write> metadata) {
    for (Command.RecordCut record : recordsById.values().stream().filter(isDeleted).toList()) {
      recordsById.remove(record.id());
      unreleasedById.remove(record.id());
      metadata.add(new Write(getKey(record.id()), null));
    }
  }

  private static byte[] getKey(long id) {
    return new ByteWriter().writeRaw(MetadataKey.CUT_RECORD.getKey()).writeLong(id).toByteArray();
  }
}
