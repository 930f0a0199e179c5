package io.cellgate.backup.stream;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.node.read.LogPage;
import io.cellgate.node.state.Command;
import io.cellgate.node.state.Fragments;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/** Turns one shard's committed log entries into {@link ShardChange}s. It does no I/O. */
final class LogDecoder {
  /** {@code resumeIndex} precedes the first entry of the command that has the writes. */
  private record Logged(ShardChange change, long resumeIndex) {}

  /** {@code resumeIndex} precedes the first entry of the new term, which has {@code position}. */
  private record TermChange(long previousPosition, long position, long resumeIndex) {}

  private final int shard;
  private final HistoryCheck historyCheck;
  private final Fragments fragments = new Fragments();

  /** The PREPAREs without a RESOLVE, at their own positions, which ascend. */
  private final LinkedHashMap<TransactionId, Logged> prepared = new LinkedHashMap<>();

  private final List<Logged> committed = new ArrayList<>();
  private long committedBytes;
  private long takenPosition;
  private long closedPosition;
  private EntryId last;

  /** Those above {@code takenPosition}, oldest first. */
  private final Deque<TermChange> termChanges = new ArrayDeque<>();

  /** The position of the last entry read if a replica has applied a later term, or 0. */
  private long unreadTermPosition;

  /** {@code commandEndIndex <= readIndex}; they differ inside a fragmented command. */
  private long commandEndIndex;

  private long readIndex;

  LogDecoder(int shard, StreamCursor cursor) {
    this.shard = shard;
    historyCheck = new HistoryCheck(shard);
    takenPosition = cursor.position();
    last = cursor.shards().get(shard).last();
    readIndex = cursor.shards().get(shard).resumeIndex();
    commandEndIndex = readIndex;
  }

  long getReadIndex() {
    return readIndex;
  }

  long getBufferedBytes() {
    return committedBytes;
  }

  /** Returns the position of the last entry read from the cursor's term if that has ended, or 0. */
  long getEndedTermPosition() {
    return termChanges.isEmpty() ? unreadTermPosition : termChanges.getFirst().previousPosition;
  }

  /**
   * Returns the position at which the first term after the cursor's began, or 0 if none was read.
   */
  long getNextTermPosition() {
    return termChanges.isEmpty() ? 0 : termChanges.getFirst().position;
  }

  /**
   * Returns the position at which the shard's newest term began: 0 if that is the cursor's term,
   * and {@link Long#MAX_VALUE} if the log was not read that far.
   */
  long getNewestTermPosition() {
    if (unreadTermPosition > 0) {
      return Long.MAX_VALUE;
    }
    return termChanges.isEmpty() ? 0 : termChanges.getLast().position;
  }

  /** Returns whether the log was read through the last entry that the stream has seen. */
  boolean isHistoryConfirmed() {
    return readIndex >= last.index();
  }

  /**
   * Takes the answer to a request for the entries above {@link #getReadIndex}. {@code
   * clockPosition} is at or above the clock of its replica.
   */
  void addPage(LogPage page, long clockPosition) {
    historyCheck.requireSameHistory(last, page, clockPosition);
    EntryId previous = page.previous();
    if (previous == null) {
      return;
    }
    for (LogEntry entry : page.entries()) {
      if (entry.term() > previous.term() && entry.position() > takenPosition) {
        termChanges.add(new TermChange(previous.position(), entry.position(), commandEndIndex));
      }
      addEntry(entry);
      previous = entry.getId();
    }
    unreadTermPosition = page.applied().term() > previous.term() ? previous.position() : 0;
    if (readIndex == page.applied().index()) {
      closedPosition = Math.max(closedPosition, page.closedPosition());
    }
  }

  private void addEntry(LogEntry entry) {
    if (entry.index() == last.index() && !entry.getId().equals(last)) {
      throw StreamLostException.createForkError(shard, entry.index());
    }
    boolean isNew = entry.index() > last.index();
    if (isNew) {
      last = entry.getId();
    }
    readIndex = entry.index();
    closedPosition = Math.max(closedPosition, entry.position());
    List<byte[]> payloads = fragments.add(entry.payload());
    if (payloads == null) {
      return;
    }
    if (entry.payload().length > 0 && !ShardConfiguration.isEntry(entry.payload())) {
      Command command = decodeCommand(payloads, isNew);
      boolean hasWrites = command instanceof Command.Commit || command instanceof Command.Prepare;
      if (isNew && hasWrites && entry.position() <= takenPosition) {
        // Restored disks have undone a closed position that was in no entry.
        throw StreamLostException.createForkError(shard, entry.index());
      }
      addCommand(command, entry.position(), isNew);
    }
    commandEndIndex = readIndex;
  }

  /**
   * The cursor is between two commands of the history that the stream has seen. After a fork it can
   * be inside a fragmented command, whose remainder precedes the comparison at {@code last}.
   */
  private Command decodeCommand(List<byte[]> payloads, boolean isNew) {
    try {
      return Command.readFrom(new ByteReader(Fragments.join(payloads)));
    } catch (RuntimeException error) {
      if (isNew) {
        throw error;
      }
      StreamLostException fork = StreamLostException.createForkError(shard, readIndex);
      fork.addSuppressed(error);
      throw fork;
    }
  }

  private void addCommand(Command command, long position, boolean isNew) {
    switch (command) {
      case Command.Commit commit ->
          addCommit(createLogged(commit.id(), commit.writeSet(), position), position);
      case Command.Prepare prepare ->
          prepared.put(prepare.id(), createLogged(prepare.id(), prepare.writeSet(), position));
      case Command.Resolve(TransactionId id, long commitPosition) -> {
        Logged prepare = prepared.remove(id);
        // The cursor passes a PREPARE that has committed above it only if that has no writes.
        boolean hasOnlyLocked = prepare == null && !isNew;
        if (commitPosition != PrimaryRequest.Resolve.ABORTED
            && commitPosition > takenPosition
            && !hasOnlyLocked) {
          addCommit(
              requireNonNull(prepare, "the PREPARE precedes the stream's cursor"), commitPosition);
        }
      }
      // Readers end at the transaction that makes ingested entries visible.
      case Command.IngestFile _ -> {}
      case Command.Fence _, Command.ExpireOutcomes _, Command.Watermark _, Command.RecordCut _ -> {}
    }
  }

  private Logged createLogged(TransactionId id, Command.WriteSet writeSet, long position) {
    return new Logged(
        new ShardChange(
            position,
            id,
            shard,
            writeSet.writes(),
            writeSet.discardedRanges(),
            writeSet.beforeImages()),
        commandEndIndex);
  }

  private void addCommit(Logged logged, long position) {
    ShardChange change = logged.change;
    if (position > takenPosition
        && !(change.writes().isEmpty() && change.discardedRanges().isEmpty())) {
      committed.add(
          new Logged(
              new ShardChange(
                  position,
                  change.id(),
                  shard,
                  change.writes(),
                  change.discardedRanges(),
                  change.beforeImages()),
              logged.resumeIndex));
      committedBytes += change.getMemoryBytes();
    }
  }

  /** Returns the highest position through which every change of the shard is known. */
  long getResolvedPosition() {
    if (!isHistoryConfirmed()) {
      return takenPosition;
    }
    return Math.max(
        takenPosition,
        prepared.isEmpty()
            ? closedPosition
            : prepared.firstEntry().getValue().change.position() - 1);
  }

  /** Removes the changes through {@code position}, which is at most the resolved position. */
  List<ShardChange> takeChanges(long position) {
    List<ShardChange> changes =
        committed.stream()
            .map(Logged::change)
            .filter(change -> change.position() <= position)
            .toList();
    committed.removeIf(logged -> logged.change.position() <= position);
    committedBytes -= changes.stream().mapToLong(ShardChange::getMemoryBytes).sum();
    termChanges.removeIf(change -> change.position <= position);
    takenPosition = position;
    return changes;
  }

  /** Returns where to resume after the changes and terms that were taken. */
  StreamCursor.Shard getCursor() {
    long termIndex = termChanges.isEmpty() ? commandEndIndex : termChanges.getFirst().resumeIndex;
    return new StreamCursor.Shard(
        Stream.concat(prepared.values().stream(), committed.stream())
            .mapToLong(Logged::resumeIndex)
            .reduce(termIndex, Math::min),
        last);
  }
}
