package io.cellgate.replication.peer;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.ClosedPosition;
import io.cellgate.transport.Message;
import java.util.List;
import java.util.Objects;

/** The closed positions of shards that one node leads. Nothing carries over between batches. */
public record ClosedPositionBatch(List<Item> items) implements Message {
  /** The promise of the primary of {@code shard} in {@code term}. */
  public record Item(int shard, long term, ClosedPosition closed) {
    private void writeTo(ByteWriter writer) {
      writer.writeVarInt(shard).writeVarLong(term);
      writer.writeVarLong(closed.index()).writeLong(closed.position());
    }

    private static Item readFrom(ByteReader reader, int shardCount) {
      return new Item(
          Objects.checkIndex(reader.readVarInt(), shardCount),
          reader.readVarLong(),
          new ClosedPosition(reader.readVarLong(), reader.readLong()));
    }
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(items, Item::writeTo);
  }

  static ClosedPositionBatch readFrom(ByteReader reader, int shardCount) {
    return new ClosedPositionBatch(reader.readList(input -> Item.readFrom(input, shardCount)));
  }
}
