package io.cellgate.replication.consensus;

/** How far a replica's disk can be trusted to hold everything that the replica has promised. */
public enum RecoveryState {
  /** Started on an empty disk, and not verified since. */
  EMPTY("has an empty disk"),
  /** Has found, as primary, a branch of the log that may have been committed. Counts as empty. */
  FORKED("has found a fork of its log"),
  /** Restarted on a disk that may have been restored from a backup. */
  UNVERIFIED("has restarted and is unverified"),
  /** Empty or unverified, but an operator has told it to count. */
  LOSS_ACCEPTED("accepts data loss"),
  VERIFIED("is verified");

  final String description;

  RecoveryState(String description) {
    this.description = description;
  }

  boolean countsAsEmpty() {
    return this == EMPTY || this == FORKED;
  }

  boolean countsTowardMajority() {
    return this == VERIFIED || this == LOSS_ACCEPTED;
  }
}
