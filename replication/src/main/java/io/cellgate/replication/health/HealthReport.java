package io.cellgate.replication.health;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.transport.Message;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's periodic message to a peer node. It also answers the peer's last report, so a round trip
 * is measured without a reply of its own.
 *
 * @param incarnation identifies the run of the sender's process
 * @param delayNanos what the sender's disk, event loop and network add to a commit
 * @param loopDelayNanos how late the sender's event loop runs
 * @param baseRoundTripNanos the least round trip that the sender has seen between the two nodes
 * @param congested see {@link BackgroundThrottle#isCongested}
 * @param backlogged whether the sender has so many unapplied entries that its catch-up must pause
 * @param storedIndexes by shard, the last committed entry on the sender's disk
 */
public record HealthReport(
    long incarnation,
    long sendTime,
    @Nullable Echo echo,
    long delayNanos,
    long loopDelayNanos,
    long baseRoundTripNanos,
    boolean slow,
    boolean congested,
    boolean backlogged,
    Map<Integer, Long> storedIndexes)
    implements Message {
  /** Names the recipient's last report, which arrived {@code holdNanos} before this one left. */
  record Echo(long incarnation, long sendTime, long holdNanos) {}

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeLong(incarnation).writeLong(sendTime).writeBoolean(echo != null);
    if (echo != null) {
      writer.writeLong(echo.incarnation()).writeLong(echo.sendTime()).writeLong(echo.holdNanos());
    }
    writer.writeVarLong(delayNanos).writeVarLong(loopDelayNanos).writeVarLong(baseRoundTripNanos);
    writer.writeBoolean(slow).writeBoolean(congested).writeBoolean(backlogged);
    writer.writeVarInt(storedIndexes.size());
    storedIndexes.forEach((shard, index) -> writer.writeVarInt(shard).writeVarLong(index));
  }

  public static HealthReport readFrom(ByteReader reader) {
    return new HealthReport(
        reader.readLong(),
        reader.readLong(),
        reader.readBoolean()
            ? new Echo(reader.readLong(), reader.readLong(), reader.readLong())
            : null,
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        readStoredIndexes(reader));
  }

  private static Map<Integer, Long> readStoredIndexes(ByteReader reader) {
    Map<Integer, Long> indexes = new HashMap<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      indexes.put(reader.readVarInt(), reader.readVarLong());
    }
    return indexes;
  }
}
