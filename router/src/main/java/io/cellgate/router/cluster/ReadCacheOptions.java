package io.cellgate.router.cluster;

/**
 * The size and eagerness of one event loop's {@link ReadCache}.
 *
 * @param capacityBytes 0 turns the cache off
 * @param readsPerRefresh a shard's changes are fetched at most once in this many of its reads,
 *     which bounds what the cache can cost on a shard that is seldom read
 */
public record ReadCacheOptions(long capacityBytes, int readsPerRefresh) {
  public static ReadCacheOptions ofCapacity(long capacityBytes) {
    return new ReadCacheOptions(capacityBytes, 16);
  }
}
