package io.cellgate.replication;

/** How a candidate's log relates to the last commit of another replica of its shard. */
public enum HistoryComparison {
  /** The log has that commit, and so all earlier ones. */
  CONTAINS,

  /** The log belongs to another history. Electing it would discard that commit. */
  DIVERGES,

  /** The replica has not named its commit, or the log no longer reaches back to it. */
  UNKNOWN
}
