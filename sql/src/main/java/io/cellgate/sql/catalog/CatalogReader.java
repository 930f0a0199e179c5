package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.ShardView;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the catalog from one shard, unless it is no newer than a known one. */
public final class CatalogReader {
  static final int MAX_PAGE_BYTES = 256 * 1024;

  /** Every connection of a router can have a page of this size in flight. */
  private static final int SMALL_PAGE_BYTES = 16 * 1024;

  private final ShardSession session;
  private final Catalog known;
  private final Callback<Result> callback;
  private final ShardRequest request;
  private final CatalogObjects objects = new CatalogObjects();

  /**
   * @param newest the shard's catalog, or the known one if that is no older
   * @param hasLostChanges whether the shard lacks changes of the known catalog that it once had
   */
  record Result(Catalog newest, boolean hasLostChanges) {}

  private CatalogReader(
      ShardSession session, int shard, boolean lock, Catalog known, Callback<Result> callback) {
    this.session = session;
    this.known = known;
    this.callback = callback;
    this.request = createRequest(shard, lock, known.getGeneration(), MAX_PAGE_BYTES);
  }

  /** Returns the position of a cut that every shard has checked against {@code options}. */
  public static void findCutPosition(Cluster cluster, CutOptions options, Callback<Long> callback) {
    ShardSession cut = cluster.openCut(options);
    readGenerations(
        cut,
        cluster.getShardCount(),
        Sessions.closeBefore(
            cut, Callback.of(_ -> callback.onSuccess(cut.getPosition()), callback::onFailure)));
  }

  /** Returns a point read that takes a session's snapshot, on a usable shard if there is one. */
  public static ShardRequest createSnapshotRequest(
      Cluster cluster, EventLoop loop, boolean primary) {
    List<Integer> shards = CatalogCache.chooseShards(cluster, loop, primary, 1);
    return createRequest(shards.isEmpty() ? 0 : shards.getFirst(), false, Long.MAX_VALUE, 0);
  }

  /** Reads only the generation of each of {@code shardCount} shards. */
  static void readGenerations(ShardSession session, int shardCount, Callback<List<Long>> callback) {
    session.execute(
        IntStream.range(0, shardCount)
            .mapToObj(shard -> createRequest(shard, false, Long.MAX_VALUE, 0))
            .toList(),
        Callback.of(
            pages ->
                callback.onSuccess(
                    pages.stream()
                        .map(page -> new ByteReader(page.output()).readVarLong())
                        .toList()),
            callback::onFailure));
  }

  private static ShardRequest createRequest(
      int shard, boolean lock, long knownGeneration, int pageBytes) {
    return CatalogPrograms.Kind.READ.createRequest(
        shard,
        new ByteWriter()
            .writeBoolean(lock)
            .writeVarLong(knownGeneration)
            .writeVarInt(pageBytes)
            .toByteArray());
  }

  /** Reads the whole catalog as {@code session} sees it. */
  public static void readCatalog(ShardSession session, int shard, Callback<Catalog> callback) {
    readCatalog(session, shard, Catalog.createInitial(), callback);
  }

  /** Like the above, but costs one point read if {@code known}, which is no newer, is equal. */
  public static void readCatalog(
      ShardSession session, int shard, Catalog known, Callback<Catalog> callback) {
    readStoredCatalog(
        session,
        shard,
        false,
        known,
        Callback.of(stored -> callback.onSuccess(stored.newest()), callback::onFailure));
  }

  /** If {@code lock} is set, no other DDL commits until {@code session} ends. */
  static void readStoredCatalog(
      ShardSession session, int shard, boolean lock, Catalog known, Callback<Result> callback) {
    CatalogReader reader = new CatalogReader(session, shard, lock, known, callback);
    reader.requestPage(reader.request);
  }

  /**
   * Like {@link #readStoredCatalog} without a lock, if one small page is enough. Otherwise it keeps
   * nothing, and passes the shard's generation to {@code onLargeCatalog} instead.
   */
  static void readSmallCatalog(
      ShardSession session,
      int shard,
      Catalog known,
      Callback<Result> callback,
      LongConsumer onLargeCatalog) {
    Consumer<Page> onPage =
        page -> {
          if (page.continuation() == null) {
            new CatalogReader(session, shard, false, known, callback).acceptPage(page);
          } else {
            onLargeCatalog.accept(new ByteReader(page.output()).readVarLong());
          }
        };
    session.execute(
        List.of(createRequest(shard, false, known.getGeneration(), SMALL_PAGE_BYTES)),
        Callback.of(pages -> onPage.accept(pages.getFirst()), callback::onFailure));
  }

  private void requestPage(ShardRequest pageRequest) {
    session.execute(
        List.of(pageRequest),
        Callback.of(pages -> acceptPage(pages.getFirst()), callback::onFailure));
  }

  private void acceptPage(Page page) {
    ByteReader reader = new ByteReader(page.output());
    long generation = reader.readVarLong();
    try {
      objects.addEntries(reader, known);
    } catch (DatabaseException unknownFormat) {
      callback.onFailure(unknownFormat);
      return;
    }
    byte[] continuation = page.continuation();
    if (continuation != null) {
      requestPage(request.withContinuation(continuation));
    } else if (generation > known.getGeneration()) {
      callback.onSuccess(
          new Result(new Catalog(generation, session.getPosition(), objects), false));
    } else {
      boolean includesKnown = session.getPosition() >= known.getPosition();
      callback.onSuccess(new Result(known, includesKnown && generation < known.getGeneration()));
    }
  }

  /** The shard program. A page holds the generation, then keys and values. */
  static byte @Nullable [] readEntries(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    long generation =
        CatalogKeys.decodeNumber(
            reader.readBoolean()
                ? view.getForUpdate(CatalogKeys.GENERATION_KEY)
                : view.get(CatalogKeys.GENERATION_KEY));
    output.writeVarLong(generation);
    if (generation <= reader.readVarLong()) {
      return null;
    }
    return writeObjects(view, continuation, reader.readVarInt(), output);
  }

  /** Outputs keys and values from {@code continuation} on, and returns the next key or null. */
  static byte @Nullable [] writeObjects(
      KeyValueReader view, byte @Nullable [] continuation, int pageBytes, ByteWriter output) {
    KeyRange range =
        continuation == null
            ? CatalogKeys.OBJECT_RANGE
            : new KeyRange(continuation, CatalogKeys.OBJECT_RANGE.end());
    boolean hidesStagedKeys = RestorePrograms.isLoading(view);
    try (Cursor cursor = view.scan(range, false)) {
      cursor.stopAtTombstones();
      for (int keyCount = 0; cursor.advance(); keyCount++) {
        if (keyCount >= ShardProgram.MAX_KEYS_PER_PAGE || output.getSize() > pageBytes) {
          return cursor.getKey();
        }
        if (cursor.isTombstone()) {
          keyCount += Cursor.TOMBSTONE_COST - 1;
        } else if (hidesStagedKeys && RestoredCatalog.isStagedKey(cursor.getKey())) {
          keyCount += cursor.getValue().length / Cursor.VALUE_BYTES_PER_COST;
        } else {
          output.writeBytes(cursor.getKey()).writeBytes(cursor.getValue());
        }
      }
    }
    return null;
  }
}
