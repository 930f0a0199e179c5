package io.cellgate.storage;

import io.cellgate.core.codec.ByteCache;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyValueReader;
import org.jspecify.annotations.Nullable;

/**
 * The results of point reads from all engines of a node. A hit saves the JNI call and the search.
 * Belongs to one event loop.
 */
public final class RowCache {
  private final ByteCache cache;
  private long lastPartitionId;

  public RowCache(long capacityBytes) {
    this.cache = new ByteCache(capacityBytes);
  }

  /** Returns an empty partition. The rows of one that is no longer used are evicted in turn. */
  Partition createPartition() {
    return new Partition(new ByteWriter().writeVarLong(++lastPartitionId).toByteArray());
  }

  /** The cached rows of one engine. */
  final class Partition {
    private final byte[] prefix;

    private Partition(byte[] prefix) {
      this.prefix = prefix;
    }

    /**
     * Returns the value of {@code key}, from {@code source} if it is not cached.
     *
     * @param admitsKey whether such a value is then cached
     */
    byte @Nullable [] get(byte[] key, KeyValueReader source, boolean admitsKey) {
      byte[] cacheKey = toCacheKey(key);
      ByteReader cached = cache.find(cacheKey);
      if (cached != null) {
        return cached.readNullableBytes();
      }
      byte[] value = source.get(key);
      if (admitsKey) {
        put(cacheKey, value);
      }
      return value;
    }

    /** A row that was read before is likely to be read again, and then needs no engine call. */
    void updateIfPresent(Write write) {
      byte[] cacheKey = toCacheKey(write.key());
      if (cache.find(cacheKey) != null) {
        put(cacheKey, write.value());
      }
    }

    private void put(byte[] cacheKey, byte @Nullable [] value) {
      cache.put(cacheKey, new ByteWriter().writeNullableBytes(value).toByteArray());
    }

    private byte[] toCacheKey(byte[] key) {
      byte[] cacheKey = new byte[prefix.length + key.length];
      System.arraycopy(prefix, 0, cacheKey, 0, prefix.length);
      System.arraycopy(key, 0, cacheKey, prefix.length, key.length);
      return cacheKey;
    }
  }
}
