package io.cellgate.node.state;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.TransactionId;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A RESOLVE or a fence, as a shard remembers it.
 *
 * @param commitPosition or {@link PrimaryRequest.Resolve#ABORTED}
 * @param participants null if the outcome was stored in format 1, which lacks them
 */
public record LoggedOutcome(TransactionId id, long commitPosition, @Nullable BitSet participants) {
  static LoggedOutcome create(TransactionId id, long commitPosition, List<Integer> shards) {
    BitSet participants = new BitSet(0);
    shards.forEach(participants::set);
    return new LoggedOutcome(id, commitPosition, participants);
  }

  static LoggedOutcome decode(TransactionId id, ByteReader value) {
    return new LoggedOutcome(
        id, value.readLong(), value.getRemaining() == 0 ? null : BitSet.valueOf(value.readBytes()));
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter(2 * Long.BYTES).writeLong(commitPosition);
    if (participants != null) {
      writer.writeBytes(participants.toByteArray());
    }
    return writer.toByteArray();
  }

  Outcome toReply() {
    return isCommitted() ? new Outcome(Outcome.State.COMMITTED, commitPosition) : Outcome.ABORTED;
  }

  public boolean isCommitted() {
    return commitPosition != PrimaryRequest.Resolve.ABORTED;
  }

  public boolean isBelow(long watermark) {
    return Math.max(id.position(), commitPosition) < watermark;
  }

  /** Returns the participants, or all {@code shardCount} shards if they are unknown. */
  public IntStream getPossibleParticipants(int shardCount) {
    return participants == null ? IntStream.range(0, shardCount) : participants.stream();
  }
}
