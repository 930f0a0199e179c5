package io.cellgate.workload.check;

/** The kinds of wrong answer. */
public enum Violation {
  /** A row is missing, repeated, not requested, or does not match its key and version. */
  WRONG_CONTENT,
  /** A read reflects a write that was refused or never sent, or reflects one twice. */
  UNCOMMITTED_WRITE,
  /** A read misses a write that was acknowledged more than the staleness bound earlier. */
  STALE_READ,
  OLDER_THAN_TOKEN,
  /** A strong read misses a write that was acknowledged before it was sent. */
  STALE_STRONG_READ,
  /** A connection read an older version of a row than it had read or written before. */
  NON_MONOTONIC_READ,
  /** A read-only transaction saw one shard's part of a transaction without the other's. */
  PARTIAL_TRANSACTION,
  /** An acknowledged write is absent from the primaries after the run. */
  LOST_WRITE,
  /** A seller's balance differs from that seller's credits less debits. */
  WRONG_BALANCE
}
