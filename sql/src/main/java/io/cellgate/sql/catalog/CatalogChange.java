package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The writes that turn one catalog into the next. They are the same on every shard. */
final class CatalogChange {
  /** A null value deletes the key. */
  private final NavigableMap<byte[], byte @Nullable []> writes = new TreeMap<>(KeyRange.KEY_ORDER);

  private final List<KeyRange> discardedRanges = new ArrayList<>();

  CatalogChange(Catalog before, CatalogObjects after) {
    CatalogObjects previous = before.copyObjects();
    NavigableMap<byte[], byte[]> oldEntries = previous.toEntries();
    NavigableMap<byte[], byte[]> newEntries = after.toEntries();
    newEntries.forEach((key, value) -> {
      if (!Arrays.equals(value, oldEntries.remove(key))) {
        writes.put(key, value);
      }
    });
    oldEntries.keySet().forEach(key -> writes.put(key, null));
    if (writes.isEmpty()) {
      return;
    }
    if (before.getGeneration() == 0) {
      // The initial catalog is implicit, so its unchanged entries are not stored yet.
      writes.putAll(newEntries);
    }
    writes.put(CatalogKeys.GENERATION_KEY, CatalogKeys.encodeNumber(before.getGeneration() + 1));
    previous.tables.forEach(
        (id, table) -> discardDroppedData(table.definition(), after.tables.get(id)));
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  List<ShardRequest> createRequests(int shardCount) {
    byte[] arguments =
        new ByteWriter()
            .writeList(
                writes.entrySet(),
                (write, writer) ->
                    writer.writeBytes(write.getKey()).writeNullableBytes(write.getValue()))
            .writeList(discardedRanges, KeyRange::writeTo)
            .toByteArray();
    return IntStream.range(0, shardCount)
        .mapToObj(shard -> CatalogPrograms.Kind.WRITE.createRequest(shard, arguments))
        .toList();
  }

  /** The shard program. */
  static byte @Nullable [] applyChange(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      byte[] key = reader.readBytes();
      byte[] value = reader.readNullableBytes();
      if (value == null) {
        view.delete(key);
      } else {
        view.put(key, value);
      }
    }
    reader.readList(KeyRange::readFrom).forEach(view::discardRange);
    return null;
  }

  private void discardDroppedData(TableDefinition table, @Nullable CatalogTable successor) {
    if (successor == null) {
      writes.put(CatalogKeys.getCounterKey(table.id()), null);
      discardedRanges.add(KeyRange.ofPrefix(Keys.getTablePrefix(table.id())));
      return;
    }
    for (IndexDefinition index : table.indexes()) {
      if (successor.definition().indexes().stream().noneMatch(kept -> kept.id() == index.id())) {
        discardedRanges.add(KeyRange.ofPrefix(Keys.getIndexPrefix(table.id(), index.id())));
      }
    }
  }
}
