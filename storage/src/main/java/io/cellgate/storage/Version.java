package io.cellgate.storage;

/**
 * One recent value of a key.
 *
 * @param commitPosition the lowest cut that contains it
 * @param localPosition of its commit or PREPARE entry on this shard; at most {@code commitPosition}
 */
public record Version(Write write, long commitPosition, long localPosition) {}
