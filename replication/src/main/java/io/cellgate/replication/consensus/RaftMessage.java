package io.cellgate.replication.consensus;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.ClosedPosition;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.log.TermStarts;
import io.cellgate.transport.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between the replicas of a shard. Any of them may be lost, delayed or repeated. */
public sealed interface RaftMessage extends Message {
  /** The wire tags. */
  enum Type {
    APPEND,
    ACKNOWLEDGEMENT,
    REJECTION,
    NEWER_TERM,
    VOTE_REQUEST,
    VOTE_RESPONSE,
    TIMEOUT_NOW,
    PROGRESS_REQUEST,
    FORK_REPORT,
    DISCARD_BRANCH,
    LEASE_RELEASE,
    LOG_REQUEST,
    LOG_RESPONSE,
    GAP_ACKNOWLEDGEMENT,
    SKIP_OFFER,
    GAP_REQUEST,
    GAP_RESPONSE
  }

  static RaftMessage readFrom(ByteReader reader) {
    Type type = reader.readEnum(Type.values());
    long term = reader.readVarLong();
    return switch (type) {
      case APPEND -> Append.readFrom(term, reader);
      case ACKNOWLEDGEMENT -> Acknowledgement.readFrom(term, 0, reader);
      case GAP_ACKNOWLEDGEMENT -> Acknowledgement.readFrom(term, reader.readVarLong(), reader);
      case SKIP_OFFER -> SkipOffer.readFrom(term, reader);
      case GAP_REQUEST ->
          new GapRequest(
              term, EntryId.readFrom(reader), EntryId.readFrom(reader), reader.readBoolean());
      case GAP_RESPONSE ->
          new GapResponse(term, EntryId.readFrom(reader), reader.readList(LogEntry::readFrom));
      case REJECTION ->
          new Rejection(term, reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
      case NEWER_TERM -> new NewerTerm(term);
      case VOTE_REQUEST ->
          new VoteRequest(
              term,
              reader.readEnum(VoteKind.values()),
              reader.readLong(),
              EntryId.readFrom(reader));
      case VOTE_RESPONSE -> VoteResponse.readFrom(term, reader);
      case TIMEOUT_NOW -> new TimeoutNow(term, EntryId.readFrom(reader));
      case FORK_REPORT -> ForkReport.readFrom(term, reader);
      case DISCARD_BRANCH -> new DiscardBranch(term);
      case LEASE_RELEASE -> new LeaseRelease(term, EntryId.readFrom(reader));
      case LOG_REQUEST -> new LogRequest(term, EntryId.readFrom(reader));
      case LOG_RESPONSE ->
          new LogResponse(
              term,
              EntryId.readFrom(reader),
              reader.readVarLong(),
              TermStarts.readFrom(reader),
              reader.readList(LogEntry::readFrom));
      case PROGRESS_REQUEST -> new ProgressRequest(term, reader.readLong(), reader.readBoolean());
    };
  }

  private static ByteWriter writeHeader(ByteWriter writer, Type type, long term) {
    return writer.writeEnum(type).writeVarLong(term);
  }

  /** A proof time of one run of a follower's process. */
  record Stamp(long incarnation, long time) {
    void writeTo(ByteWriter writer) {
      writer.writeLong(incarnation).writeLong(time);
    }

    static Stamp readFrom(ByteReader reader) {
      return new Stamp(reader.readLong(), reader.readLong());
    }
  }

  /** States that the primary created the entry {@code index} after it received {@code stamp}. */
  record Proof(Stamp stamp, long index) {}

  /**
   * Entries, or with none a heartbeat or commit notification. Its commit indexes and proof hold
   * only for the log that ends with its last entry, or with {@code previous} if it has none.
   *
   * @param epoch counts the primary's rewinds for this follower, to identify outdated rejections
   * @param termStarts the primary's, until the recipient has synced an entry of {@code term}
   * @param conditionalCommitIndex entries of this term through this index are committed as soon as
   *     the recipient, if verified, has synced them
   */
  record Append(
      long term,
      int epoch,
      long sendTime,
      EntryId previous,
      TermStarts termStarts,
      long commitIndex,
      long conditionalCommitIndex,
      ClosedPosition closed,
      @Nullable Proof proof,
      List<LogEntry> entries)
      implements RaftMessage {
    long getLastIndex() {
      return previous.index() + entries.size();
    }

    /** Returns whether the last entry is not an empty one. */
    public boolean endsWithWrite() {
      return !entries.isEmpty() && entries.getLast().payload().length > 0;
    }

    /** {@code index} is that of {@code previous} or of one of {@code entries}. */
    EntryId getId(long index) {
      int offset = (int) (index - previous.index());
      return offset == 0 ? previous : entries.get(offset - 1).getId();
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writeHeader(writer, Type.APPEND, term).writeVarInt(epoch).writeLong(sendTime);
      previous.writeTo(writer);
      termStarts.writeTo(writer);
      writer.writeVarLong(commitIndex).writeVarLong(conditionalCommitIndex);
      writer.writeVarLong(closed.index()).writeLong(closed.position());
      writer.writeBoolean(proof != null);
      if (proof != null) {
        proof.stamp().writeTo(writer);
        writer.writeVarLong(proof.index());
      }
      writer.writeList(entries, LogEntry::writeTo);
    }

    static Append readFrom(long term, ByteReader reader) {
      return new Append(
          term,
          reader.readVarInt(),
          reader.readLong(),
          EntryId.readFrom(reader),
          TermStarts.readFrom(reader),
          reader.readVarLong(),
          reader.readVarLong(),
          new ClosedPosition(reader.readVarLong(), reader.readLong()),
          reader.readBoolean() ? new Proof(Stamp.readFrom(reader), reader.readVarLong()) : null,
          reader.readList(LogEntry::readFrom));
    }
  }

  /**
   * A follower's progress.
   *
   * @param matchIndex the follower has synced the primary's log through this index
   * @param last the follower's last entry. If it is of {@code term}, nothing here counts unless the
   *     primary's log has it
   * @param leaseTime the latest {@link Append#sendTime} received; it starts a lease
   * @param eligible whether the follower is willing to become primary
   * @param reachedVoterCount how many voters the follower reaches, itself included
   * @param skippedIndex the end of the gap in the follower's log, or 0 if it has none
   */
  record Acknowledgement(
      long term,
      long matchIndex,
      EntryId last,
      long leaseTime,
      Stamp stamp,
      RecoveryState recoveryState,
      boolean eligible,
      int reachedVoterCount,
      long skippedIndex)
      implements RaftMessage {
    /** Creates the acknowledgement of a log with no gap. */
    Acknowledgement(
        long term,
        long matchIndex,
        EntryId last,
        long leaseTime,
        Stamp stamp,
        RecoveryState recoveryState,
        boolean eligible,
        int reachedVoterCount) {
      this(term, matchIndex, last, leaseTime, stamp, recoveryState, eligible, reachedVoterCount, 0);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      if (skippedIndex == 0) {
        writeHeader(writer, Type.ACKNOWLEDGEMENT, term);
      } else {
        writeHeader(writer, Type.GAP_ACKNOWLEDGEMENT, term).writeVarLong(skippedIndex);
      }
      last.writeTo(writer.writeVarLong(matchIndex));
      stamp.writeTo(writer.writeLong(leaseTime));
      writer.writeEnum(recoveryState).writeBoolean(eligible).writeVarInt(reachedVoterCount);
    }

    static Acknowledgement readFrom(long term, long skippedIndex, ByteReader reader) {
      return new Acknowledgement(
          term,
          reader.readVarLong(),
          EntryId.readFrom(reader),
          reader.readLong(),
          Stamp.readFrom(reader),
          reader.readEnum(RecoveryState.values()),
          reader.readBoolean(),
          reader.readVarInt(),
          skippedIndex);
    }
  }

  /** The follower lacks an append's previous entry. The hint is its last entry that may match. */
  record Rejection(long term, int epoch, long hintTerm, long hintIndex) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writeHeader(writer, Type.REJECTION, term).writeVarInt(epoch);
      writer.writeVarLong(hintTerm).writeVarLong(hintIndex);
    }
  }

  /**
   * The follower has other entries of {@code forkedTerm} than the primary, and accepts no append.
   *
   * @param termStart the follower's first entry of {@code forkedTerm}, or {@link EntryId#NONE}
   * @param revertedId the replica that is known to have created both branches, or empty
   */
  record ForkReport(
      long term, long forkedTerm, EntryId termStart, String revertedId, RecoveryState recoveryState)
      implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      termStart.writeTo(writeHeader(writer, Type.FORK_REPORT, term).writeVarLong(forkedTerm));
      writer.writeString(revertedId).writeEnum(recoveryState);
    }

    static ForkReport readFrom(long term, ByteReader reader) {
      return new ForkReport(
          term,
          reader.readVarLong(),
          EntryId.readFrom(reader),
          reader.readString(),
          reader.readEnum(RecoveryState.values()));
    }
  }

  /** Answers a {@link ForkReport}: the follower's branch was never committed. */
  record DiscardBranch(long term) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writeHeader(writer, Type.DISCARD_BRANCH, term);
    }
  }

  /** Tells a primary that its term is over. */
  record NewerTerm(long term) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writeHeader(writer, Type.NEWER_TERM, term);
    }
  }

  /** The stages and causes of an election. */
  enum VoteKind {
    /** Asks whether a vote would be granted, and changes no term. */
    PRE_VOTE,
    VOTE,
    /** A vote after the primary of the previous term has given up its lease. */
    TRANSFER
  }

  /** Asks for a vote in {@code term}. */
  record VoteRequest(long term, VoteKind kind, long incarnation, EntryId last)
      implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      last.writeTo(
          writeHeader(writer, Type.VOTE_REQUEST, term).writeEnum(kind).writeLong(incarnation));
    }
  }

  /**
   * Answers {@code request}. All other fields are the voter's.
   *
   * @param committed the last entry that the voter knows to be committed
   * @param last the voter's last entry, which a candidate whose log ends in the same term must have
   * @param promiseNanos how much longer an earlier primary can rely on the voter for its lease
   */
  record VoteResponse(
      long term,
      VoteRequest request,
      boolean granted,
      RecoveryState recoveryState,
      long incarnation,
      EntryId committed,
      TermStarts termStarts,
      EntryId last,
      long promiseNanos)
      implements RaftMessage {
    /** Omits the voter's history, which a denial does not need. */
    VoteResponse(
        long term,
        VoteRequest request,
        boolean granted,
        RecoveryState recoveryState,
        long incarnation) {
      this(
          term,
          request,
          granted,
          recoveryState,
          incarnation,
          EntryId.NONE,
          TermStarts.NONE,
          EntryId.NONE,
          0);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      request.writeTo(writeHeader(writer, Type.VOTE_RESPONSE, term));
      writer.writeBoolean(granted).writeEnum(recoveryState).writeLong(incarnation);
      committed.writeTo(writer);
      termStarts.writeTo(writer);
      last.writeTo(writer);
      writer.writeVarLong(promiseNanos);
    }

    static VoteResponse readFrom(long term, ByteReader reader) {
      return new VoteResponse(
          term,
          (VoteRequest) RaftMessage.readFrom(reader),
          reader.readBoolean(),
          reader.readEnum(RecoveryState.values()),
          reader.readLong(),
          EntryId.readFrom(reader),
          TermStarts.readFrom(reader),
          EntryId.readFrom(reader),
          reader.readVarLong());
    }
  }

  /**
   * The primary of {@code term} has stepped down at {@code last}; the recipient is to succeed it.
   */
  record TimeoutNow(long term, EntryId last) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      last.writeTo(writeHeader(writer, Type.TIMEOUT_NOW, term));
    }
  }

  /**
   * The primary of {@code term} has stepped down, and all earlier leases had ended. It served no
   * position above the clock that arrives with this message, unless it was reverted.
   *
   * @param last the last entry of its log
   */
  record LeaseRelease(long term, EntryId last) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      last.writeTo(writeHeader(writer, Type.LEASE_RELEASE, term));
    }
  }

  /** Asks the primary to close {@code position}, and if {@code needsEntry}, for a new entry. */
  record ProgressRequest(long term, long position, boolean needsEntry) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writeHeader(writer, Type.PROGRESS_REQUEST, term).writeLong(position).writeBoolean(needsEntry);
    }
  }

  /**
   * An emptied or unverified replica that knows no primary asks for the entries after {@code last},
   * which is its last entry that the source may have.
   */
  record LogRequest(long term, EntryId last) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      last.writeTo(writeHeader(writer, Type.LOG_REQUEST, term));
    }
  }

  /**
   * Permits a voter to continue its log after {@code skipped}. That entry is committed, and a
   * majority of the other voters store the whole history through it. Since cluster version 8.
   *
   * @param configuration the last one at or below {@code skipped}, or null if there has been none
   * @param needsCopy whether the primary has purged the entries that the voter lacks
   */
  record SkipOffer(
      long term,
      EntryId skipped,
      @Nullable ShardConfiguration configuration,
      TermStarts termStarts,
      boolean needsCopy)
      implements RaftMessage {
    /** Returns a heartbeat that states what this offer does about the primary's log. */
    Append toHeartbeat() {
      return new Append(
          term,
          0,
          Long.MIN_VALUE,
          skipped,
          termStarts,
          skipped.index(),
          0,
          ClosedPosition.NONE,
          null,
          List.of());
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writeHeader(writer, Type.SKIP_OFFER, term)
          .writeNullableBytes(configuration == null ? null : configuration.encode());
      skipped.writeTo(writer);
      termStarts.writeTo(writer);
      writer.writeBoolean(needsCopy);
    }

    static SkipOffer readFrom(long term, ByteReader reader) {
      byte[] configuration = reader.readNullableBytes();
      return new SkipOffer(
          term,
          EntryId.readFrom(reader),
          configuration == null ? null : ShardConfiguration.decode(configuration),
          TermStarts.readFrom(reader),
          reader.readBoolean());
    }
  }

  /**
   * Asks for the entries of a gap, and acknowledges those through {@code previous}.
   *
   * @param rewinds whether to send the later ones again
   */
  record GapRequest(long term, EntryId previous, EntryId last, boolean rewinds)
      implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      previous.writeTo(writeHeader(writer, Type.GAP_REQUEST, term));
      last.writeTo(writer);
      writer.writeBoolean(rewinds);
    }
  }

  /** Some of the entries that a {@link GapRequest} asks for. There is at least one. */
  record GapResponse(long term, EntryId previous, List<LogEntry> entries) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      previous.writeTo(writeHeader(writer, Type.GAP_RESPONSE, term));
      writer.writeList(entries, LogEntry::writeTo);
    }
  }

  /**
   * Answers a {@link LogRequest}. It commits nothing, and is not acknowledged.
   *
   * @param previous the requested entry, or else the source's last one that the requester may have
   * @param committedTerm the term of the last entry that the source knows to be committed
   */
  record LogResponse(
      long term,
      EntryId previous,
      long committedTerm,
      TermStarts termStarts,
      List<LogEntry> entries)
      implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      previous.writeTo(writeHeader(writer, Type.LOG_RESPONSE, term));
      termStarts.writeTo(writer.writeVarLong(committedTerm));
      writer.writeList(entries, LogEntry::writeTo);
    }
  }
}
