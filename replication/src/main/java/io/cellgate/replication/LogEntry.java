package io.cellgate.replication;

/**
 * One entry of a shard's log.
 *
 * @param position strictly increasing along the log, and comparable across shards
 * @param payload the state machine's command; empty for an entry that only closes a position
 */
public record LogEntry(long term, long index, long position, byte[] payload) {
  public EntryId getId() {
    return new EntryId(term, index, position);
  }
}
