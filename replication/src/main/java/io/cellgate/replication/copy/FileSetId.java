package io.cellgate.replication.copy;

/** Names a set of files that one replica can copy from another of its shard. */
public record FileSetId(Kind kind, long number) {
  static final FileSetId STATE = new FileSetId(Kind.STATE, 0);

  /** Each kind has one {@link FileExport.Provider}. */
  public enum Kind {
    /** A new image of the state machine. */
    STATE,
    /** The retained snapshot whose id is the number. */
    RETAINED_SNAPSHOT
  }
}
