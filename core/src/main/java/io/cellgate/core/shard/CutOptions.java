package io.cellgate.core.shard;

/**
 * How a read-only session on replicas chooses its cut.
 *
 * @param minPosition the cut is at or above it
 */
public record CutOptions(long minPosition, long maxStalenessNanos) {}
