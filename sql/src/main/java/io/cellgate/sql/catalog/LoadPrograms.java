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
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The shard programs of a {@link TableLoad}. They need cluster version 9. */
public final class LoadPrograms {
  private LoadPrograms() {}

  /** Returns a request that outputs {@link ShardView#getTableFileOptions}. */
  public static ShardRequest createFileOptionsRequest(int shard) {
    return CatalogPrograms.Kind.READ_FILE_OPTIONS.createRequest(shard, new byte[0]);
  }

  /** Returns whether a transaction with this write makes rows visible that are in no change. */
  public static boolean isPublication(byte[] key, byte @Nullable [] value) {
    return value == null && CatalogKeys.LOADED_RANGE.contains(key);
  }

  static ByteWriter startArguments(CatalogTable table) {
    ByteWriter arguments = new ByteWriter();
    table.getGuard().writeTo(arguments);
    return arguments.writeLong(table.definition().id());
  }

  /** Returns {@code arguments}, {@code range} and {@code file}, which is copied only once. */
  static byte[] appendFile(ByteWriter arguments, KeyRange range, byte[] file) {
    range.writeTo(arguments);
    byte[] joined = Arrays.copyOf(arguments.getBuffer(), arguments.getSize() + file.length);
    System.arraycopy(file, 0, joined, arguments.getSize(), file.length);
    return joined;
  }

  /** Ingests what {@link #appendFile} has written, which must be within {@code allowed}. */
  static void ingestAppendedFile(ShardView view, ByteReader reader, KeyRange allowed) {
    KeyRange range = KeyRange.readFrom(reader);
    if (!range.subtract(allowed).isEmpty()) {
      throw ClusterError.INTERNAL.toException("A table file has keys outside the loaded range");
    }
    view.ingestFile(range, reader.readRaw(reader.getRemaining()));
  }

  /** Guards the table's version, which the publication raises, and returns the table's id. */
  private static long requireTable(ShardView view, ByteReader arguments) {
    TableGuard.readFrom(arguments).require(view);
    return arguments.readLong();
  }

  static byte @Nullable [] readFileOptions(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    view.getTableFileOptions().writeTo(output);
    return null;
  }

  /** Its lock waits for uncommitted inserts, and lasts until the table has its new id. */
  static byte @Nullable [] lockEmptyTable(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    byte[] prefix = Keys.getIndexPrefix(requireTable(view, reader), IndexDefinition.PRIMARY_ID);
    try (Cursor cursor =
        view.getLockingReader().scan(KeyRange.ofPrefix(prefix), false, Locking.SHARED)) {
      cursor.stopAtTombstones();
      for (int cost = 0; cursor.advance(); cost += Cursor.TOMBSTONE_COST) {
        if (!cursor.isTombstone() || cost >= ShardProgram.MAX_KEYS_PER_PAGE) {
          throw ClusterError.UNSUPPORTED.toException(
              "table '%s' %s; an import needs an empty table, so TRUNCATE it first"
                  .formatted(
                      reader.readString(),
                      cursor.isTombstone() ? "has many deleted rows" : "has rows"));
        }
      }
    }
    return null;
  }

  static byte @Nullable [] ingestFile(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    long tableId = requireTable(view, reader);
    ingestAppendedFile(view, reader, KeyRange.ofPrefix(Keys.getTablePrefix(tableId)));
    return null;
  }

  static byte @Nullable [] markLoaded(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    long tableId = requireTable(view, new ByteReader(arguments));
    view.put(CatalogKeys.getLoadedKey(tableId), CatalogKeys.startValue().toByteArray());
    return null;
  }

  static byte @Nullable [] readLoaded(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    long tableId = requireTable(view, new ByteReader(arguments));
    output.writeBoolean(view.get(CatalogKeys.getLoadedKey(tableId)) != null);
    return null;
  }

  /**
   * A forced recovery may have discarded files that were acknowledged. Its repair raises the
   * table's version, and until then the shard's epoch shows it.
   */
  static byte @Nullable [] publishLoaded(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    byte[] key = CatalogKeys.getLoadedKey(requireTable(view, new ByteReader(arguments)));
    if (CatalogRepair.hasDataLoss(view)) {
      throw TableLoad.createChangedError();
    }
    if (view.getForUpdate(key) == null) {
      throw ClusterError.INTERNAL.toException("A shard lacks rows of the import");
    }
    view.delete(key);
    return null;
  }
}
