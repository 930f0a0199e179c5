package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.catalog.TableGuard;
import io.cellgate.sql.type.ValueBudget;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Locks, reads and changes keys for a write that the router computes, and outputs what it has read.
 * The router has assumed that each locked key is absent, each parent present and each range empty.
 * Otherwise it changes nothing and returns {@link WriteResult#COMMIT_DEFERRED}. So it does after
 * reading a page's bytes, and its output then ends before the remaining steps.
 */
public record EntryProgram(GuardedTable table) implements ShardProgram {
  /** Bounds a read that needs only one entry. The router's own writes can have deleted some. */
  private static final int EXISTENCE_ENTRY_COUNT = 32;

  private static final byte[] NO_BYTES = {};

  private enum StepKind {
    LOCK,
    PARENT,
    RANGE,
    WRITE,
    /** Since version 8. */
    PARENT_VALUE
  }

  /** One element of a request. All reads precede the writes. */
  public sealed interface Step {}

  /** A key whose value the router does not know yet. It outputs the value. */
  public record KeyLock(byte[] key, boolean isExclusive) implements Step {}

  /**
   * A shared lock on the entry of a parent row. It outputs whether that exists, and then its value
   * if {@code needsValue}.
   */
  public record ParentLock(byte[] key, boolean needsValue) implements Step {
    /** Reads the output: null for an absent entry, and an empty value unless {@code needsValue}. */
    public byte @Nullable [] readResult(ByteReader output) {
      if (!output.readBoolean()) {
        return null;
      }
      return needsValue ? output.readBytes() : NO_BYTES;
    }
  }

  /**
   * A locking read of index entries. It outputs a {@link RangePage}, with empty values unless
   * {@code needsValues}.
   */
  public record RangeRead(KeyRange range, boolean needsAll, boolean needsValues) implements Step {}

  /** {@code value} is null for a deletion. */
  public record KeyWrite(byte[] key, byte @Nullable [] value) implements Step {}

  /**
   * The first entries of a range. {@code nextKey} is where the rest starts, or null if there is
   * none.
   */
  public record RangePage(List<Map.Entry<byte[], byte[]>> entries, byte @Nullable [] nextKey) {
    private void writeTo(ByteWriter writer) {
      writer
          .writeList(
              entries,
              (entry, output) -> output.writeBytes(entry.getKey()).writeBytes(entry.getValue()))
          .writeNullableBytes(nextKey);
    }

    public static RangePage readFrom(ByteReader reader) {
      return new RangePage(
          reader.readList(input -> Map.entry(input.readBytes(), input.readBytes())),
          reader.readNullableBytes());
    }
  }

  /**
   * Encodes one request.
   *
   * @param lowestGeneratedId 0 if no row for this shard has a generated id
   * @param guards of the other tables that {@code steps} touch
   */
  public static byte[] encodeArguments(
      long idCheckPosition,
      long lowestGeneratedId,
      Collection<TableGuard> guards,
      List<Step> steps) {
    return new ByteWriter()
        .writeLong(idCheckPosition)
        .writeVarLong(lowestGeneratedId)
        .writeList(guards, TableGuard::writeTo)
        .writeList(steps, EntryProgram::writeStep)
        .toByteArray();
  }

  private static void writeStep(Step step, ByteWriter writer) {
    switch (step) {
      case KeyLock lock ->
          writer.writeEnum(StepKind.LOCK).writeBytes(lock.key).writeBoolean(lock.isExclusive);
      case ParentLock lock ->
          writer
              .writeEnum(lock.needsValue ? StepKind.PARENT_VALUE : StepKind.PARENT)
              .writeBytes(lock.key);
      case RangeRead read -> {
        read.range.writeTo(writer.writeEnum(StepKind.RANGE));
        writer.writeBoolean(read.needsAll).writeBoolean(read.needsValues);
      }
      case KeyWrite write ->
          writer.writeEnum(StepKind.WRITE).writeBytes(write.key).writeNullableBytes(write.value);
    }
  }

  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    table.guard().require(view);
    view.getLockingReader().ignorePreviousHolders();
    LocalShard store = new LocalShard(table.definition(), view);
    ByteReader reader = new ByteReader(arguments);
    store.requireCheckedRange(reader.readLong());
    long lowestGeneratedId = reader.readVarLong();
    if (lowestGeneratedId > 0) {
      store.requireUnfencedId(lowestGeneratedId);
    }
    reader.readList(TableGuard::readFrom).forEach(guard -> guard.require(view));

    StepKind[] kinds = StepKind.values();
    RangeScanner scanner = new RangeScanner(view);
    boolean assumptionsHold = true;
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      StepKind kind = reader.readEnum(kinds);
      if (kind != StepKind.WRITE && store.isPageFull()) {
        return WriteResult.COMMIT_DEFERRED;
      }
      switch (kind) {
        case LOCK -> {
          byte[] value = store.lockKey(reader.readBytes(), reader.readBoolean());
          ValueBudget.chargeValue(value);
          output.writeNullableBytes(value);
          assumptionsHold &= value == null;
        }
        case PARENT, PARENT_VALUE -> {
          byte[] value = store.lockExistingKey(reader.readBytes());
          ValueBudget.chargeValue(value);
          output.writeBoolean(value != null);
          if (value != null && kind == StepKind.PARENT_VALUE) {
            output.writeBytes(value);
          }
          assumptionsHold &= value != null;
        }
        case RANGE -> {
          RangePage page =
              scanner.readPage(
                  new RangeRead(
                      KeyRange.readFrom(reader), reader.readBoolean(), reader.readBoolean()));
          page.writeTo(output);
          assumptionsHold &= page.entries.isEmpty() && page.nextKey == null;
        }
        case WRITE -> {
          if (!assumptionsHold) {
            return WriteResult.COMMIT_DEFERRED;
          }
          writeKey(store, reader.readBytes(), reader.readNullableBytes());
        }
      }
    }
    return assumptionsHold ? null : WriteResult.COMMIT_DEFERRED;
  }

  private static void writeKey(LocalShard store, byte[] key, byte @Nullable [] value) {
    if (value == null) {
      store.delete(key);
    } else {
      store.put(key, value);
    }
  }

  public byte[] encode() {
    ByteWriter writer = ProgramDecoder.Kind.WRITE_ENTRIES.startProgram();
    table.writeTo(writer);
    return writer.toByteArray();
  }

  static EntryProgram readFrom(ByteReader reader) {
    return new EntryProgram(GuardedTable.readFrom(reader));
  }

  /**
   * The ranges of one request share the budget of a page, but each advances by at least one key.
   */
  private static final class RangeScanner {
    private final ShardView view;
    private int cost;

    RangeScanner(ShardView view) {
      this.view = view;
    }

    RangePage readPage(RangeRead read) {
      List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
      try (Cursor cursor = view.getLockingReader().scan(read.range, false, Locking.SHARED)) {
        cursor.stopAtTombstones();
        while (cursor.advance()) {
          cost +=
              cursor.isTombstone()
                  ? Cursor.TOMBSTONE_COST
                  : 1 + cursor.getValue().length / Cursor.VALUE_BYTES_PER_COST;
          if (!cursor.isTombstone()
              && view.getLockingReader().lockRow(cursor.getKey(), Locking.SHARED)) {
            entries.add(
                Map.entry(cursor.getKey(), read.needsValues ? cursor.getValue() : NO_BYTES));
          }
          if (cost >= MAX_KEYS_PER_PAGE
              || (!read.needsAll && entries.size() == EXISTENCE_ENTRY_COUNT)) {
            return new RangePage(entries, KeyRange.getSuccessor(cursor.getKey()));
          }
        }
      }
      return new RangePage(entries, null);
    }
  }
}
