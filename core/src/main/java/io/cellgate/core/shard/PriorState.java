package io.cellgate.core.shard;

/**
 * The committed keys of a shard without the writes of its undecided transactions, which may have
 * committed. It can be of any age, so it proves nothing about the present.
 *
 * @param position the last position before one such transaction's PREPARE
 */
public record PriorState(KeyValueReader reader, long position) {}
