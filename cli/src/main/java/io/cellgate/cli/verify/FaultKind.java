package io.cellgate.cli.verify;

import java.util.Locale;

/** The faults that {@code verify} injects. */
public enum FaultKind {
  KILL_PRIMARIES(Scope.NODES),
  PAUSE_PRIMARIES(Scope.NODES),
  MOVE_PRIMARIES(Scope.NODES),
  /** Up to two replicas of every shard, restarted at once. */
  CRASH_NODES(Scope.NODES),
  LAG_NODES(Scope.NODES),
  /** Delays the router's RESOLVE messages, so that participants must recover. */
  LAG_ROUTER(Scope.NODES),
  /** A log segment or a table file of one node. */
  DAMAGE_FILE(Scope.NODES),
  KILL_ROUTER(Scope.SITE),
  PAUSE_ROUTER(Scope.SITE),
  KILL_SITE(Scope.SITE),
  PAUSE_SITE(Scope.SITE),
  PARTITION_SITE(Scope.SITE),
  /** The site's nodes restart with empty disks. */
  WIPE_SITE(Scope.NODES),
  /** The site's nodes restart with earlier copies of their disks. */
  RESTORE_SITE(Scope.NODES),
  KILL_CLUSTER(Scope.CLUSTER),
  PAUSE_CLUSTER(Scope.CLUSTER),
  /** Also clears shared memory, so that no replica can prove alone that its disk is current. */
  REBOOT_CLUSTER(Scope.CLUSTER);

  /** Whose clients have no promise of service during the fault: none, one site's, or all. */
  enum Scope {
    NODES,
    SITE,
    CLUSTER
  }

  private final Scope scope;

  FaultKind(Scope scope) {
    this.scope = scope;
  }

  Scope getScope() {
    return scope;
  }

  boolean losesDisks() {
    return this == DAMAGE_FILE || this == WIPE_SITE || this == RESTORE_SITE;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
