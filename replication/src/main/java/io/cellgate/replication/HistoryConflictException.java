package io.cellgate.replication;

/** The primary's log lacks an entry that this replica knows to be committed. */
public final class HistoryConflictException extends RuntimeException {
  private final boolean lossAccepted;

  public HistoryConflictException(String message, boolean lossAccepted) {
    super(message);
    this.lossAccepted = lossAccepted;
  }

  /**
   * Returns whether a forced recovery discarded the entry, so that the replica may be rebuilt.
   * Otherwise a majority has lost data, and this replica may hold the only copy.
   */
  public boolean isLossAccepted() {
    return lossAccepted;
  }
}
