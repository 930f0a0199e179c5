package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shard programs of backups and restores, which copy stored entries without decoding them. An
 * entry is encoded as its key and its nullable value.
 *
 * <p>Every shard has a marker while a restore runs. It refuses DDL and schema jobs, and it holds
 * the {@link Step} of the last write, so that a delayed request cannot undo a later one.
 */
public final class RestorePrograms {
  private static final int SCAN_PAGE_BYTES = 1 << 20;
  private static final int CLEAR_PAGE_KEYS = 1024;

  /** Writes with equal {@code number} have disjoint keys, so they can repeat in any order. */
  public record Step(long restoreId, long number) {
    public Step getNext() {
      return new Step(restoreId, number + 1);
    }

    private ByteWriter startArguments() {
      return new ByteWriter().writeLong(restoreId).writeLong(number);
    }

    private byte[] encodeMarker() {
      return CatalogKeys.startValue().writeLong(restoreId).writeLong(number).toByteArray();
    }

    private static Step readFrom(ByteReader reader) {
      return new Step(reader.readLong(), reader.readLong());
    }
  }

  private RestorePrograms() {}

  /** Returns a request whose pages have all entries of {@code shard}, in key order. */
  public static ShardRequest createScanRequest(int shard) {
    return CatalogPrograms.Kind.SCAN_ENTRIES.createRequest(shard, new byte[0]);
  }

  /** Returns a request that sets the marker, and fails unless the shard never had a table. */
  public static ShardRequest createBeginRequest(int shard, Step step) {
    return CatalogPrograms.Kind.BEGIN_RESTORE.createRequest(
        shard, step.startArguments().toByteArray());
  }

  /**
   * Returns a request that deletes some table entries from {@code startKey} on. Its output is the
   * next start key, or empty after the last entry.
   */
  public static ShardRequest createClearRequest(int shard, Step step, byte[] startKey) {
    return CatalogPrograms.Kind.CLEAR_ENTRIES.createRequest(
        shard, step.startArguments().writeBytes(startKey).toByteArray());
  }

  public static ShardRequest createWriteRequest(int shard, Step step, ByteWriter entries) {
    return CatalogPrograms.Kind.RESTORE_ENTRIES.createRequest(
        shard,
        step.startArguments().writeRaw(entries.getBuffer(), 0, entries.getSize()).toByteArray());
  }

  /** Returns a request that frees {@code ranges}, and removes the marker if {@code isLast}. */
  public static ShardRequest createEndStepRequest(
      int shard, Step step, List<KeyRange> ranges, boolean isLast) {
    return CatalogPrograms.Kind.END_RESTORE_STEP.createRequest(
        shard,
        step.startArguments()
            .writeList(ranges, KeyRange::writeTo)
            .writeBoolean(isLast)
            .toByteArray());
  }

  static ShardProgram refuseDuringRestore(ShardProgram program) {
    return (view, arguments, continuation, output) -> {
      if (view.get(CatalogKeys.RESTORE_KEY) != null) {
        throw ClusterError.UNSUPPORTED.toException(
            "The schema and accounts cannot change until 'cellgate restore' has ended; if it was killed, run it again");
      }
      return program.execute(view, arguments, continuation, output);
    };
  }

  static byte @Nullable [] scanEntries(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    KeyRange range =
        continuation == null
            ? KeyRange.ALL_KEYS
            : new KeyRange(continuation, KeyRange.ALL_KEYS.end());
    try (Cursor cursor = view.scan(range, false)) {
      while (cursor.advance()) {
        if (output.getSize() >= SCAN_PAGE_BYTES) {
          return cursor.getKey();
        }
        output.writeBytes(cursor.getKey()).writeNullableBytes(cursor.getValue());
      }
    }
    return null;
  }

  /** Outputs the nullable value of {@link RestoredCatalog#PROGRESS_KEY}. */
  static byte @Nullable [] beginRestore(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    // DDL takes this lock too. The write moves a waiting DDL's snapshot above the marker.
    byte[] generation = view.getForUpdate(CatalogKeys.GENERATION_KEY);
    view.put(
        CatalogKeys.GENERATION_KEY, CatalogKeys.encodeNumber(CatalogKeys.decodeNumber(generation)));
    byte[] progress = view.getForUpdate(RestoredCatalog.PROGRESS_KEY);
    byte[] nextTableId =
        view.get(CatalogKeys.startObjectKey(CatalogKeys.NEXT_TABLE_ID).toByteArray());
    if (progress == null && (CatalogKeys.decodeNumber(nextTableId) > 1 || hasAccounts(view))) {
      throw ClusterError.UNSUPPORTED.toException(
          "the cluster is not empty: a restore needs one that has no accounts and has never had a table");
    }
    view.put(CatalogKeys.RESTORE_KEY, Step.readFrom(new ByteReader(arguments)).encodeMarker());
    output.writeNullableBytes(progress);
    return null;
  }

  private static boolean hasAccounts(ShardView view) {
    byte[] prefix = CatalogKeys.startObjectKey(CatalogKeys.ACCOUNT).toByteArray();
    try (Cursor cursor = view.scan(KeyRange.ofPrefix(prefix), false)) {
      return cursor.advance();
    }
  }

  static byte @Nullable [] clearEntries(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = enterStep(view, arguments);
    try (Cursor cursor =
        view.scan(new KeyRange(reader.readBytes(), KeyRange.ALL_KEYS.end()), false)) {
      cursor.stopAtTombstones();
      for (int keyCount = 0; cursor.advance(); keyCount++) {
        if (keyCount == CLEAR_PAGE_KEYS) {
          output.writeRaw(cursor.getKey());
          break;
        }
        if (!cursor.isTombstone()) {
          view.delete(cursor.getKey());
        }
      }
    }
    return null;
  }

  static byte @Nullable [] writeEntries(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = enterStep(view, arguments);
    while (reader.getRemaining() > 0) {
      byte[] key = reader.readBytes();
      byte[] value = reader.readNullableBytes();
      if (value == null) {
        view.delete(key);
      } else {
        view.put(
            key,
            RestoredCatalog.isCounterResetKey(key) ? IdCounter.adoptReset(view, value) : value);
      }
    }
    return null;
  }

  static byte @Nullable [] endStep(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = enterStep(view, arguments);
    reader.readList(KeyRange::readFrom).forEach(view::discardRange);
    if (reader.readBoolean()) {
      view.delete(CatalogKeys.RESTORE_KEY);
      view.delete(RestoredCatalog.PROGRESS_KEY);
    }
    return null;
  }

  /** Raises the marker to the step that starts {@code arguments}, and returns their remainder. */
  private static ByteReader enterStep(ShardView view, byte[] arguments) {
    ByteReader reader = new ByteReader(arguments);
    Step step = Step.readFrom(reader);
    byte[] marker = view.get(CatalogKeys.RESTORE_KEY);
    if (Arrays.equals(marker, step.encodeMarker())) {
      // The transactions of one step run concurrently, and all end before the next step starts.
      marker = view.getLockingReader().get(CatalogKeys.RESTORE_KEY, Locking.SHARED);
    }
    Step stored = marker == null ? null : Step.readFrom(CatalogKeys.openValue(marker));
    if (stored == null || stored.restoreId != step.restoreId || stored.number > step.number) {
      throw ClusterError.INTERRUPTED.toException(
          "another restore has taken over the cluster, or this one has ended");
    }
    if (!stored.equals(step)) {
      view.put(CatalogKeys.RESTORE_KEY, step.encodeMarker());
    }
    return reader;
  }
}
