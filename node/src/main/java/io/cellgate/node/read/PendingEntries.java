package io.cellgate.node.read;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.Command;
import io.cellgate.node.state.Fragments;
import io.cellgate.node.state.Intent;
import io.cellgate.node.state.Suspension;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.ShardConfiguration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a cut that a replica holds but has not applied. Whether or not they commit, a key
 * that none of them writes has the same value in that cut, so its read need not wait. See
 * journal/one-round-trip-writes.md.
 */
final class PendingEntries {
  /** Each read decodes them, so a busier or lagging replica lets it wait instead. */
  private static final int MAX_ENTRIES = 32;

  private static final int MAX_PAYLOAD_BYTES = 16 << 10;
  private static final Intent ANY_WRITE = new Intent(List.of(), 0, Intent.UNDECIDED, 0);

  private final List<Intent> intents = new ArrayList<>();

  private PendingEntries() {}

  /** Returns those at or below {@code position}, or null if they are unknown or not all simple. */
  static @Nullable PendingEntries find(NodeContext context, long position) {
    List<LogEntry> entries =
        context
            .log()
            .findPendingEntries(context.state().getApplied().index(), position, MAX_ENTRIES);
    if (entries == null) {
      return null;
    }
    PendingEntries pending = new PendingEntries();
    long payloadBytes = 0;
    for (LogEntry entry : entries) {
      payloadBytes += entry.payload().length;
      if (payloadBytes > MAX_PAYLOAD_BYTES || !pending.tryAdd(entry)) {
        return null;
      }
    }
    return pending;
  }

  /** Returns {@code reader}, made to throw {@link Suspension} if an entry could change a result. */
  KeyValueReader guardReader(KeyValueReader reader) {
    return new KeyValueReader() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        for (Intent intent : intents) {
          if (intent.findWrite(key) != null) {
            throw new Suspension.OnIntent(intent);
          }
        }
        return reader.get(key);
      }

      @Override
      public Cursor scan(KeyRange range, boolean descending) {
        throw createSuspension();
      }
    };
  }

  /** Returns the suspension of a read that a write to any key could affect. */
  static Suspension createSuspension() {
    return new Suspension.OnIntent(ANY_WRITE);
  }

  private boolean tryAdd(LogEntry entry) {
    byte[] payload = entry.payload();
    if (payload.length == 0 || ShardConfiguration.isEntry(payload)) {
      return true;
    }
    return !Fragments.isFragment(payload)
        && switch (Command.readFrom(new ByteReader(payload))) {
          case Command.Commit commit -> tryAdd(commit.writeSet(), entry.position());
          case Command.Prepare prepare -> tryAdd(prepare.writeSet(), entry.position());
          // The PREPARE of a RESOLVE is either pending too, or applied and still in doubt.
          case Command.Resolve _, Command.ExpireOutcomes _, Command.RecordCut _ -> true;
          default -> false;
        };
  }

  private boolean tryAdd(Command.WriteSet writeSet, long position) {
    intents.add(new Intent(writeSet.writes(), position, Intent.UNDECIDED, 0));
    return writeSet.discardedRanges().isEmpty();
  }
}
