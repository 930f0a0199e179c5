package io.cellgate.transport.protocol;

/** What a snapshot is retained for. Each kind has its own quota. Checkpoints store the ordinal. */
public enum SnapshotKind {
  EXPORT("exports"),
  TRANSACTION("long snapshots"),
  SCAN("slow scans"),
  /** Its owner is its name, and its id is the position at which it was created. */
  NAMED("named cuts");

  private final String pluralName;

  SnapshotKind(String pluralName) {
    this.pluralName = pluralName;
  }

  public String getPluralName() {
    return pluralName;
  }
}
