package io.cellgate.core.shard;

/** The isolation of a transaction on primaries. A replica transaction always reads one cut. */
public enum IsolationLevel {
  READ_COMMITTED,
  REPEATABLE_READ,
  SERIALIZABLE
}
