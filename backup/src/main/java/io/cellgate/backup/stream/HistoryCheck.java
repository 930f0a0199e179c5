package io.cellgate.backup.stream;

import io.cellgate.node.read.LogPage;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.RecoveryEpoch;

/**
 * Detects that a shard's history does not continue the last entry that a stream has seen.
 *
 * <p>Restored disks leave a shorter log with lower positions, which looks like that of a lagging
 * replica. But a primary that closes a position after the entry was committed has held its lease
 * since then, so its log has the entry. It has also applied it, if that position is above its clock
 * at an earlier answer.
 */
final class HistoryCheck {
  private final int shard;

  /** The term of the last primary that lacked the entry, or -1. */
  private long primaryTerm = -1;

  /** At or above that primary's clock when it first answered. */
  private long primaryClockPosition;

  HistoryCheck(int shard) {
    this.shard = shard;
  }

  /**
   * Throws {@link StreamLostException} if {@code page} shows a history without {@code last}.
   *
   * @param clockPosition at or above the clock of the replica when it sent {@code page}
   */
  void requireSameHistory(EntryId last, LogPage page, long clockPosition) {
    EntryId previous = page.previous();
    EntryId applied = page.applied();
    boolean lacksLast = applied.index() < last.index();
    boolean isShortPrimary = lacksLast && page.isPrimary();
    if (!lacksLast) {
      primaryTerm = -1;
    } else if (isShortPrimary && applied.term() != primaryTerm) {
      primaryTerm = applied.term();
      primaryClockPosition = clockPosition;
    }
    if ((previous != null && previous.index() == last.index() && !previous.equals(last))
        || (lacksLast && applied.position() >= last.position())
        || (isShortPrimary && page.closedPosition() > primaryClockPosition)
        || RecoveryEpoch.fromTerm(applied.term()) > RecoveryEpoch.fromTerm(last.term())) {
      throw StreamLostException.createForkError(shard, last.index());
    }
  }
}
