package io.cellgate.node.state;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.storage.Write;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The shard's replicated record of its named cuts, until their leases end. It outlasts their
 * checkpoints, and the restarts of all replicas that saw a release.
 */
public final class CutRecords {
  private final Map<Long, Command.RecordCut> recordsById = new TreeMap<>();

  CutRecords(KeyValueReader engine) {
    byte[] stored = engine.get(MetadataKey.CUT_RECORDS.getKey());
    if (stored != null) {
      new ByteReader(stored)
          .readList(reader -> (Command.RecordCut) Command.readFrom(reader))
          .forEach(record -> recordsById.put(record.id(), record));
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
    return recordsById.isEmpty()
        ? List.of()
        : recordsById.values().stream()
            .filter(record -> !record.released() && record.expiryPosition() > position)
            .toList();
  }

  /** Applies {@code record}, whose entry has {@code position}, and returns the write to store. */
  Write applyRecord(Command.RecordCut record, long position) {
    recordsById.merge(record.id(), record, (old, _) -> old.released() ? old : record);
    recordsById.values().removeIf(other -> other.expiryPosition() <= position);
    ByteWriter value = new ByteWriter().writeList(recordsById.values(), Command::writeTo);
    return new Write(MetadataKey.CUT_RECORDS.getKey(), value.toByteArray());
  }

  /**
   * Forgets all cuts, as a forced recovery releases them, and adds the write to {@code metadata}.
   */
  void clearRecords(List<Write> metadata) {
    if (!recordsById.isEmpty()) {
      recordsById.clear();
      metadata.add(new Write(MetadataKey.CUT_RECORDS.getKey(), null));
    }
  }
}
