package io.cellgate.node.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.LogGap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What shows, after all nodes were restored from disks of different times, that another shard has
 * lost its part of a transaction: this shard's last commit with each other shard, and its own last
 * gaps. See journal/bugs/X-restore-backups-of-different-times.md.
 */
public final class SharedCommits {
  /** A primary appends more often, unless its clock jumps, as after a restore of other shards. */
  private static final long MIN_GAP_IN_TERM_NANOS = SECONDS.toNanos(1);

  /** Positions stop with the cluster, so the gap of a restore can be as short as an election's. */
  private static final int MAX_GAP_COUNT = 8;

  /** Every PREPARE of the transaction is above {@code idPosition}, and not above its commit. */
  public record Commit(long idPosition, long commitPosition) {
    Commit(LoggedOutcome outcome) {
      this(outcome.id().position(), outcome.commitPosition());
    }

    /** Returns whether a participant with {@code gap} certainly has no PREPARE of it. */
    boolean isWithin(LogGap gap) {
      return idPosition > gap.startPosition() && commitPosition < gap.endPosition();
    }
  }

  /** Of the outcomes that {@link OutcomeTable} has deleted. */
  private final Map<Integer, Commit> lastCommitsByShard = new TreeMap<>();

  private final List<LogGap> gaps = new ArrayList<>();

  SharedCommits(KeyValueReader engine) {
    byte[] storedGaps = engine.get(MetadataKey.LAST_GAPS.getKey());
    ByteReader gapReader = new ByteReader(storedGaps == null ? new byte[0] : storedGaps);
    while (gapReader.getRemaining() > 0) {
      gaps.add(LogGap.readFrom(gapReader));
    }
    byte[] storedCommits = engine.get(MetadataKey.SHARED_COMMITS.getKey());
    ByteReader reader = new ByteReader(storedCommits == null ? new byte[0] : storedCommits);
    while (reader.getRemaining() > 0) {
      lastCommitsByShard.put(reader.readVarInt(), new Commit(reader.readLong(), reader.readLong()));
    }
  }

  /** Returns the last gaps that end above {@code position}. None is that of a forced recovery. */
  public List<LogGap> listGapsAbove(long position) {
    return gaps.stream().filter(gap -> gap.endPosition() > position).toList();
  }

  /** Adds to {@code metadata} the write that stores a gap between the two entries, if any. */
  void recordGap(EntryId previous, LogEntry next, List<Write> metadata) {
    if ((next.term() != previous.term()
            || next.position() - previous.position() >= MIN_GAP_IN_TERM_NANOS)
        && RecoveryEpoch.fromTerm(previous.term()) == RecoveryEpoch.fromTerm(next.term())
        && previous.index() > 0) {
      gaps.add(new LogGap(previous.position(), next.position()));
      if (gaps.size() > MAX_GAP_COUNT) {
        gaps.removeFirst();
      }
      ByteWriter value = new ByteWriter();
      gaps.forEach(gap -> gap.writeTo(value));
      metadata.add(new Write(MetadataKey.LAST_GAPS.getKey(), value.toByteArray()));
    }
  }

  /** Adds to {@code metadata} the write that stores what the {@code deleted} outcomes show. */
  void recordOutcomes(List<LoggedOutcome> deleted, List<Write> metadata) {
    if (deleted.stream().noneMatch(LoggedOutcome::isCommitted)) {
      return;
    }
    deleted.forEach(outcome -> mergeOutcome(lastCommitsByShard, outcome));
    ByteWriter value = new ByteWriter();
    lastCommitsByShard.forEach((shard, commit) ->
        value.writeVarInt(shard).writeLong(commit.idPosition()).writeLong(commit.commitPosition()));
    metadata.add(new Write(MetadataKey.SHARED_COMMITS.getKey(), value.toByteArray()));
  }

  private static void mergeOutcome(Map<Integer, Commit> commitsByShard, LoggedOutcome outcome) {
    BitSet participants = outcome.participants();
    if (outcome.isCommitted() && participants != null) {
      Commit commit = new Commit(outcome);
      participants.stream()
          .forEach(shard ->
              commitsByShard.merge(
                  shard,
                  commit,
                  (old, _) -> old.idPosition() > commit.idPosition() ? old : commit));
    }
  }

  /** Returns a commit of this shard that {@code shard} has lost in {@code gap}, or null. */
  @Nullable Commit findLostCommit(int shard, LogGap gap, Iterable<LoggedOutcome> logged) {
    for (LoggedOutcome outcome : logged) {
      BitSet participants = outcome.participants();
      if (outcome.isCommitted()
          && participants != null
          && participants.get(shard)
          && new Commit(outcome).isWithin(gap)) {
        return new Commit(outcome);
      }
    }
    Commit last = lastCommitsByShard.get(shard);
    return last != null && last.isWithin(gap) ? last : null;
  }
}
