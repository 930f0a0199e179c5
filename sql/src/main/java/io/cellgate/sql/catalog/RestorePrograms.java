package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The shard programs of backups and restores, which copy stored entries without decoding them. An
 * entry is encoded as its key and its nullable value.
 *
 * <p>Every shard has a marker while a restore runs. It refuses DDL and schema jobs, and it holds
 * the {@link Step} of the last write, so that a delayed request cannot undo a later one. Routers
 * refuse other writes, because the restored catalog is read-only until the last step.
 */
public final class RestorePrograms {
  /** The keys of all rows and index entries. */
  public static final KeyRange TABLE_KEYS =
      new KeyRange(new byte[] {0x01}, KeyRange.ALL_KEYS.end());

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

    private static Step readFrom(ByteReader reader) {
      return new Step(reader.readLong(), reader.readLong());
    }
  }

  /**
   * A shard before a restore began. The shards' states differ only after a forced recovery.
   *
   * @param hasDataLoss whether it has had a forced recovery since it got its marker
   * @param isEmpty whether it has no visible table or account
   * @param progress what an earlier restore has published
   */
  public record ShardState(
      boolean hasMarker, boolean hasDataLoss, boolean isEmpty, byte @Nullable [] progress) {
    public static ShardState decode(byte[] output) {
      ByteReader reader = new ByteReader(output);
      return new ShardState(
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readNullableBytes());
    }
  }

  /** {@code recoveryEpoch} is that of the shard when the restore began. */
  private record Marker(Step step, long recoveryEpoch) {
    static @Nullable Marker decode(byte @Nullable [] value) {
      if (value == null) {
        return null;
      }
      ByteReader reader = CatalogKeys.openValue(value);
      return new Marker(Step.readFrom(reader), reader.readLong());
    }

    static void storeStep(ShardView view, Step step) {
      view.put(
          CatalogKeys.RESTORE_KEY,
          CatalogKeys.startValue()
              .writeLong(step.restoreId)
              .writeLong(step.number)
              .writeLong(view.getRecoveryEpoch())
              .toByteArray());
    }

    void requireNoDataLoss(ShardView view) {
      if (recoveryEpoch != view.getRecoveryEpoch()) {
        throw createDataLossError();
      }
    }
  }

  private RestorePrograms() {}

  /** Returns a request whose pages have the entries of {@code range}, in key order. */
  public static ShardRequest createScanRequest(int shard, KeyRange range) {
    ByteWriter arguments = new ByteWriter();
    range.writeTo(arguments);
    return CatalogPrograms.Kind.SCAN_ENTRIES.createRequest(shard, arguments.toByteArray());
  }

  /** Returns a request whose output {@link #decodeRepairedEpoch} takes. */
  public static ShardRequest createRepairedEpochRequest(int shard) {
    return createScanRequest(shard, KeyRange.ofKey(CatalogKeys.REPAIRED_EPOCH_KEY));
  }

  /** Returns the shard's last recovery epoch that {@link CatalogRepair} has handled. */
  public static long decodeRepairedEpoch(byte[] output) {
    if (output.length == 0) {
      return 0;
    }
    ByteReader reader = new ByteReader(output);
    reader.skip(reader.readVarInt());
    return CatalogKeys.decodeNumber(reader.readNullableBytes());
  }

  /** Returns a request whose output {@link #findOriginId(ByteReader)} takes. */
  public static ShardRequest createNextTableIdRequest(int shard) {
    return createScanRequest(shard, KeyRange.ofKey(getNextTableIdKey()));
  }

  /**
   * Returns the keys of the catalog and of all tables that it ever had, given the output of {@link
   * #createNextTableIdRequest}. A cut can also hold ingested files of later tables.
   */
  public static KeyRange decodeUsedKeys(byte[] output) {
    CatalogObjects objects = new CatalogObjects();
    ByteReader reader = new ByteReader(output);
    if (reader.getRemaining() > 0) {
      objects.addEntry(
          reader.readBytes(), requireNonNull(reader.readNullableBytes()), Catalog.createInitial());
    }
    return new KeyRange(KeyRange.ALL_KEYS.start(), Keys.getTablePrefix(objects.nextTableId));
  }

  /** Returns the first {@link #findOriginId(byte[], byte[])} of the encoded {@code entries}. */
  public static Optional<Long> findOriginId(ByteReader entries) {
    Optional<Long> originId = Optional.empty();
    while (originId.isEmpty() && entries.getRemaining() > 0) {
      originId = findOriginId(entries.readBytes(), entries.readNullableBytes());
    }
    return originId;
  }

  /**
   * Returns {@link CatalogObjects#originId} if the entry shows that its cluster has had a table.
   */
  public static Optional<Long> findOriginId(byte[] key, byte @Nullable [] value) {
    if (value == null || !Arrays.equals(key, getNextTableIdKey())) {
      return Optional.empty();
    }
    CatalogObjects objects = new CatalogObjects();
    objects.addEntry(key, value, Catalog.createInitial());
    return objects.nextTableId > 1 ? Optional.of(objects.originId) : Optional.empty();
  }

  private static byte[] getNextTableIdKey() {
    return CatalogKeys.startObjectKey(CatalogKeys.NEXT_TABLE_ID).toByteArray();
  }

  /** Returns a request whose output {@link #decodeIsLoading} takes. */
  public static ShardRequest createMarkerRequest(int shard) {
    return createScanRequest(
        shard,
        new KeyRange(CatalogKeys.RESTORE_KEY, KeyRange.ofKey(RestoredCatalog.PROGRESS_KEY).end()));
  }

  /** Returns the result of {@link #isLoading}. */
  public static boolean decodeIsLoading(byte[] output) {
    List<byte[]> keys = new ArrayList<>();
    ByteReader reader = new ByteReader(output);
    while (reader.getRemaining() > 0) {
      keys.add(reader.readBytes());
      reader.readNullableBytes();
    }
    return isLoadingStep(keys);
  }

  /**
   * Returns whether a transaction that stores values in exactly {@code keys} on a shard starts a
   * step that writes invisible entries. Every other step also stores the generation or progress.
   */
  public static boolean isLoadingStep(List<byte[]> keys) {
    return keys.size() == 1 && Arrays.equals(keys.getFirst(), CatalogKeys.RESTORE_KEY);
  }

  /**
   * Returns a request that sets the marker, and outputs a {@link ShardState}. Without {@code
   * onlyEnds}, it fails unless the shard has an interrupted restore, or never had a table.
   */
  public static ShardRequest createBeginRequest(int shard, Step step, boolean onlyEnds) {
    // The last argument asks a node of release 1750bcff for the whole state.
    return CatalogPrograms.Kind.BEGIN_RESTORE.createRequest(
        shard, step.startArguments().writeBoolean(onlyEnds).writeBoolean(true).toByteArray());
  }

  /**
   * Returns a request that deletes some loaded entries from {@code startKey} on. Its output is the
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

  /** See {@link ShardView#ingestFile}. The step must have begun, and no table be visible yet. */
  public static ShardRequest createFileRequest(int shard, Step step, KeyRange range, byte[] file) {
    return CatalogPrograms.Kind.INGEST_RESTORED_FILE.createRequest(
        shard, LoadPrograms.appendFile(step.startArguments(), range, file));
  }

  /** Returns the key on shard 0 under which a worker of a restore reports to the others. */
  public static byte[] getWorkerKey(int workerNumber) {
    return new ByteWriter()
        .writeRaw(CatalogKeys.WORKER_RANGE.start())
        .writeInt(workerNumber)
        .toByteArray();
  }

  /** Returns a request that outputs the entries of all {@link #getWorkerKey worker keys}. */
  public static ShardRequest createWorkersRequest() {
    return createScanRequest(0, CatalogKeys.WORKER_RANGE);
  }

  /** Returns a request whose output {@link #decodeKeys} turns into the {@code keys} that exist. */
  public static ShardRequest createFindRequest(int shard, List<byte[]> keys) {
    return CatalogPrograms.Kind.FIND_ENTRIES.createRequest(
        shard, encodeKeys(new ByteWriter(), keys).toByteArray());
  }

  public static List<byte[]> decodeKeys(byte[] output) {
    return new ByteReader(output).readList(ByteReader::readBytes);
  }

  private static ByteWriter encodeKeys(ByteWriter writer, List<byte[]> keys) {
    return writer.writeList(keys, (key, element) -> element.writeBytes(key));
  }

  static byte @Nullable [] findEntries(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    encodeKeys(
        output, decodeKeys(arguments).stream().filter(key -> view.get(key) != null).toList());
    return null;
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

  public static DatabaseException createDataLossError() {
    return ClusterError.INTERRUPTED.toException(
        "a forced recovery of this cluster may have discarded restored entries; restore into a new cluster");
  }

  public static DatabaseException createTakeoverError() {
    return ClusterError.INTERRUPTED.toException(
        "another restore has taken over the cluster, or this one has ended");
  }

  static DatabaseException createReadOnlyError() {
    return SqlError.READ_ONLY_SERVER.toException(
        "The cluster is read-only until 'cellgate restore' has ended; if that was killed, run it again, or run 'cellgate restore --end'");
  }

  /** Returns whether a restore has begun on the shard, and has made nothing visible yet. */
  static boolean isLoading(KeyValueReader view) {
    return view.get(CatalogKeys.RESTORE_KEY) != null
        && view.get(RestoredCatalog.PROGRESS_KEY) == null;
  }

  static ShardProgram refuseDuringRestore(ShardProgram program) {
    return (view, arguments, continuation, output) -> {
      if (view.get(CatalogKeys.RESTORE_KEY) != null) {
        throw createReadOnlyError();
      }
      return program.execute(view, arguments, continuation, output);
    };
  }

  static byte @Nullable [] scanEntries(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    KeyRange whole = KeyRange.readFrom(new ByteReader(arguments));
    KeyRange range = continuation == null ? whole : new KeyRange(continuation, whole.end());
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

  static byte @Nullable [] beginRestore(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    // DDL takes this lock too. The write moves a waiting DDL's snapshot above the marker.
    byte[] generation = view.getForUpdate(CatalogKeys.GENERATION_KEY);
    view.put(
        CatalogKeys.GENERATION_KEY, CatalogKeys.encodeNumber(CatalogKeys.decodeNumber(generation)));
    byte[] progress = view.getForUpdate(RestoredCatalog.PROGRESS_KEY);
    byte[] nextTableId = view.get(getNextTableIdKey());
    ByteReader reader = new ByteReader(arguments);
    Step step = Step.readFrom(reader);
    Marker marker = Marker.decode(view.getForUpdate(CatalogKeys.RESTORE_KEY));
    boolean onlyEnds = reader.readBoolean();
    boolean isEmpty =
        progress == null
            && CatalogKeys.decodeNumber(nextTableId) <= 1
            && (marker != null || !hasAccounts(view));
    if (!onlyEnds && progress != null) {
      requireNonNull(marker).requireNoDataLoss(view);
    } else if (!onlyEnds && !isEmpty) {
      throw ClusterError.UNSUPPORTED.toException(
          "the cluster is not empty: a restore needs one that has no accounts and has never had a table");
    }
    Marker.storeStep(view, step);
    output
        .writeBoolean(marker != null)
        .writeBoolean(marker != null && marker.recoveryEpoch != view.getRecoveryEpoch())
        .writeBoolean(isEmpty)
        .writeNullableBytes(progress);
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
        if (!cursor.isTombstone()
            && (!RestoredCatalog.isCatalogKey(cursor.getKey())
                || RestoredCatalog.isStagedKey(cursor.getKey())
                || CatalogKeys.WORKER_RANGE.contains(cursor.getKey()))) {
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

  static byte @Nullable [] ingestFile(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = enterStep(view, arguments);
    if (!isLoading(view)) {
      throw ClusterError.INTERNAL.toException("The restore has visible tables already");
    }
    LoadPrograms.ingestAppendedFile(view, reader, TABLE_KEYS);
    return null;
  }

  static byte @Nullable [] endStep(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    Step.readFrom(reader);
    List<KeyRange> ranges = reader.readList(KeyRange::readFrom);
    boolean isLast = reader.readBoolean();
    if (isLast && view.getForUpdate(CatalogKeys.RESTORE_KEY) == null) {
      // An earlier attempt with an unknown outcome has committed.
      return null;
    }
    enterStep(view, arguments);
    ranges.forEach(view::discardRange);
    if (isLast) {
      view.delete(CatalogKeys.RESTORE_KEY);
      view.delete(RestoredCatalog.PROGRESS_KEY);
      allowWrites(view);
    }
    return null;
  }

  private static void allowWrites(ShardView view) {
    if (view.getForUpdate(CatalogKeys.READ_ONLY_KEY) != null) {
      view.delete(CatalogKeys.READ_ONLY_KEY);
      releaseTableLocks(view);
      long generation = CatalogKeys.decodeNumber(view.getForUpdate(CatalogKeys.GENERATION_KEY));
      view.put(CatalogKeys.GENERATION_KEY, CatalogKeys.encodeNumber(generation + 1));
    }
  }

  /**
   * Their owners are connections of the source cluster. A lock that hides uncommitted rows only
   * expires, so that the next statement on its table discards those.
   */
  private static void releaseTableLocks(ShardView view) {
    byte[] prefix = CatalogKeys.startObjectKey(CatalogKeys.TABLE_LOCK).toByteArray();
    try (Cursor cursor = view.scan(KeyRange.ofPrefix(prefix), false)) {
      while (cursor.advance()) {
        TableLock lock = TableLock.readFrom(CatalogKeys.openValue(cursor.getValue()));
        if (lock.isLoading()) {
          ByteWriter value = CatalogKeys.startValue();
          new TableLock(lock.tableId(), lock.ownerId(), 0, true).writeTo(value);
          view.put(cursor.getKey(), value.toByteArray());
        } else {
          view.delete(cursor.getKey());
        }
      }
    }
  }

  /** Raises the marker to the step that starts {@code arguments}, and returns their remainder. */
  private static ByteReader enterStep(ShardView view, byte[] arguments) {
    ByteReader reader = new ByteReader(arguments);
    Step step = Step.readFrom(reader);
    Marker marker = Marker.decode(view.get(CatalogKeys.RESTORE_KEY));
    if (marker != null && marker.step.equals(step)) {
      // The transactions of one step run concurrently, and all end before the next step starts.
      marker = Marker.decode(view.getLockingReader().get(CatalogKeys.RESTORE_KEY, Locking.SHARED));
    }
    if (marker == null
        || marker.step.restoreId != step.restoreId
        || marker.step.number > step.number) {
      throw createTakeoverError();
    }
    marker.requireNoDataLoss(view);
    if (!marker.step.equals(step)) {
      Marker.storeStep(view, step);
    }
    return reader;
  }
}
