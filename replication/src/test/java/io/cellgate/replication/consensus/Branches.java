package io.cellgate.replication.consensus;

import io.cellgate.replication.ClosedPosition;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.consensus.RaftMessage.Append;
import io.cellgate.replication.consensus.RaftMessage.Proof;
import io.cellgate.replication.log.TermStarts;
import java.util.List;

/** Two logs that replica 1 created in term 1. They differ only in the payload of entry 2. */
final class Branches {
  static final LogEntry COMMON = LogEntry.createNext(EntryId.NONE, "1", 1, 10, new byte[0]);
  static final List<LogEntry> FIRST = createLog((byte) 1);
  static final List<LogEntry> SECOND = createLog((byte) 2);

  private Branches() {}

  private static List<LogEntry> createLog(byte payload) {
    LogEntry write = LogEntry.createNext(COMMON.getId(), "1", 1, 20, new byte[] {payload});
    return List.of(COMMON, write, LogEntry.createNext(write.getId(), "1", 1, 30, new byte[0]));
  }

  static Append createAppend(long term, List<LogEntry> log) {
    return createAppend(term, EntryId.NONE, log, 0, 0, null);
  }

  static Append createAppend(
      long term,
      EntryId previous,
      List<LogEntry> entries,
      long commitIndex,
      long conditionalIndex,
      Proof proof) {
    TermStarts starts = new TermStarts(List.of(COMMON.getId()));
    return new Append(
        term,
        0,
        0,
        previous,
        starts,
        commitIndex,
        conditionalIndex,
        ClosedPosition.NONE,
        proof,
        entries);
  }
}
