package io.cellgate.node.read;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Page;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.ShardState;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.LogTail;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link ReplicaRequest.ReadLog}.
 *
 * @param applied the replica's last applied entry
 * @param closedPosition no entry after {@code applied} has a write at or below it
 * @param startIndex every PREPARE through it is resolved, and it is not inside a fragmented
 *     command; -1 if the replica knows no such index
 * @param previous the entry with the requested index, or null if the replica lacks it
 */
public record LogPage(
    boolean isPrimary,
    EntryId applied,
    long closedPosition,
    long startIndex,
    long retainedIndex,
    @Nullable EntryId previous,
    List<LogEntry> entries) {

  /** Answers {@code request} from the log of a replica that is readable. */
  public static Reply createReply(
      NodeContext context, ReplicaRequest.ReadLog request, boolean isPrimary) {
    ShardState state = context.state();
    LogTail tail = context.log().getTail();
    EntryId applied = state.getApplied();
    long afterIndex = request.afterIndex();
    LogTail.Slice slice = null;
    if (afterIndex == applied.index()) {
      slice = new LogTail.Slice(applied, List.of());
    } else if (afterIndex >= tail.getRetainedIndex()
        && afterIndex < applied.index()
        && applied.index() <= context.log().getLastAppended().index()) {
      slice = tail.findEntries(afterIndex, applied.index());
    }
    long resolvedPosition = state.getResolvedPosition();
    ByteWriter writer = new ByteWriter();
    new LogPage(
            isPrimary,
            applied,
            state.getClosedPosition(),
            resolvedPosition < state.getVersions().getFloorPosition()
                ? -1
                : state.getVersions().findLogIndex(resolvedPosition),
            tail.getRetainedIndex(),
            slice == null ? null : slice.previous(),
            slice == null ? List.of() : slice.entries())
        .writeTo(writer);
    return new Reply.Rows(new Page(writer.toByteArray(), null));
  }

  private void writeTo(ByteWriter writer) {
    applied.writeTo(writer.writeBoolean(isPrimary));
    writer.writeLong(closedPosition).writeLong(startIndex).writeLong(retainedIndex);
    writer.writeBoolean(previous != null);
    if (previous != null) {
      previous.writeTo(writer);
    }
    writer.writeList(entries, LogEntry::writeTo);
  }

  public static LogPage readFrom(ByteReader reader) {
    return new LogPage(
        reader.readBoolean(),
        EntryId.readFrom(reader),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readBoolean() ? EntryId.readFrom(reader) : null,
        reader.readList(LogEntry::readFrom));
  }
}
