package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.catalog.TableGuard;
import io.cellgate.sql.schema.GlobalEntry;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link GlobalEntry}s of one span, and outputs for each the hash of its row's shard key,
 * and for a single key the primary key too. It stops with a continuation at {@link #MAX_ENTRIES}.
 *
 * @param isSingleKey whether the arguments are one key, as the router's cache expects, or a range
 * @param locking null for a read of the snapshot. Otherwise the entries themselves are locked, so
 *     that their rows cannot move to another shard before the statement has locked those.
 */
public record GlobalLookupProgram(TableGuard guard, boolean isSingleKey, @Nullable Locking locking)
    implements ShardProgram {
  /** So many rows are on most shards, which the router then asks without reading further. */
  public static final int MAX_ENTRIES = 512;

  private static final byte[] NO_BYTES = {};

  /** Reads one entry of a page's output. */
  public static GlobalEntry.RowLocation readLocation(ByteReader output) {
    return new GlobalEntry.RowLocation(output.readLong(), output.readBytes());
  }

  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    guard.require(view);
    if (isSingleKey) {
      startEntry(view, arguments);
      byte[] value =
          locking == null ? view.get(arguments) : view.getLockingReader().get(arguments, locking);
      if (value != null) {
        writeEntry(view, arguments, value, output);
      }
      return null;
    }
    KeyRange range = KeyRange.readFrom(new ByteReader(arguments));
    try (Cursor cursor =
        locking == null
            ? view.scan(range, false)
            : view.getLockingReader().scan(range, false, locking)) {
      cursor.stopAtTombstones();
      for (int cost = 0;
          cursor.advance();
          cost += cursor.isTombstone() ? Cursor.TOMBSTONE_COST : 1) {
        if (cost >= MAX_ENTRIES) {
          return NO_BYTES;
        }
        if (!cursor.isTombstone()) {
          startEntry(view, cursor.getKey());
          writeEntry(view, cursor.getKey(), cursor.getValue(), output);
        }
      }
    }
    return null;
  }

  /** Lets {@link UnlockProgram} release the entry if the statement does not use its row. */
  private void startEntry(ShardView view, byte[] key) {
    if (locking != null) {
      view.getLockingReader().setScanKey(key);
    }
  }

  private void writeEntry(ShardView view, byte[] key, byte[] value, ByteWriter output) {
    if (locking == null || view.getLockingReader().lockRow(key, locking)) {
      GlobalEntry.RowLocation location = GlobalEntry.RowLocation.decode(value);
      output
          .writeLong(location.shardHash())
          .writeBytes(isSingleKey ? location.primaryKey() : NO_BYTES);
    }
  }

  public byte[] encode() {
    ByteWriter writer = ProgramDecoder.Kind.GLOBAL_LOOKUP.startProgram();
    guard.writeTo(writer);
    Optionals.write(writer.writeBoolean(isSingleKey), locking, Locking::writeTo);
    return writer.toByteArray();
  }

  static GlobalLookupProgram readFrom(ByteReader reader) {
    return new GlobalLookupProgram(
        TableGuard.readFrom(reader),
        reader.readBoolean(),
        Optionals.read(reader, Locking::readFrom));
  }
}
