package io.cellgate.replication.log;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.clock.ClockProbe.Reading;
import java.util.List;

/**
 * What a verified replica stores at a clean stop while it reaches only two other voters, its
 * witnesses. They can later confirm that it has been in no quorum since. See
 * journal/clean-reboots.md.
 *
 * @param term the replica's durable term
 * @param last its last durable entry
 * @param absentIds the two voters that it did not reach
 */
public record StopRecord(
    int shard, long term, EntryId last, List<Witness> witnesses, List<String> absentIds) {
  public static final int WITNESS_COUNT = 2;

  /** A voter, and a {@code reading} of its clock from before the stop. */
  public record Witness(String replicaId, Reading reading) {
    private void writeTo(ByteWriter writer) {
      reading.writeTo(writer.writeString(replicaId));
    }

    private static Witness readFrom(ByteReader reader) {
      return new Witness(reader.readString(), Reading.readFrom(reader));
    }
  }

  public void writeTo(ByteWriter writer) {
    last.writeTo(writer.writeVarInt(shard).writeVarLong(term));
    writer.writeList(witnesses, Witness::writeTo);
    writer.writeList(absentIds, (id, output) -> output.writeString(id));
  }

  public static StopRecord readFrom(ByteReader reader) {
    return new StopRecord(
        reader.readVarInt(),
        reader.readVarLong(),
        EntryId.readFrom(reader),
        reader.readList(Witness::readFrom),
        reader.readList(ByteReader::readString));
  }
}
