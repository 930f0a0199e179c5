package io.cellgate.sql.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.ShardView;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Hands out AUTO_INCREMENT values from ranges that this router reserves in a counter on one shard.
 * Values are unique across routers and ascending within one. Thread-safe.
 */
public final class AutoIncrementAllocator {
  private static final long MIN_RANGE_SIZE = 128;
  private static final long MAX_RANGE_SIZE = 65536;

  /** A range that is used up sooner than this doubles the size of the next. */
  private static final long RANGE_GROWTH_NANOS = SECONDS.toNanos(10);

  /** One range is at most 1/1024 of a column's values, so that restarts cannot exhaust them. */
  private static final int RANGE_FRACTION_BITS = 10;

  private final CatalogCache catalogs;
  private final Map<Long, Sequence> sequences = new ConcurrentHashMap<>();

  /** A request for {@code count} consecutive values above {@code floor}. */
  private record Request(
      Cluster cluster,
      EventLoop loop,
      CatalogTable table,
      long floor,
      int count,
      Callback<Long> callback) {}

  public AutoIncrementAllocator(CatalogCache catalogs) {
    this.catalogs = catalogs;
  }

  /** Returns the first of {@code count} consecutive values. */
  public void allocate(
      Cluster cluster, EventLoop loop, TableDefinition table, int count, Callback<Long> callback) {
    submitRequest(cluster, loop, table, 0, count, callback);
  }

  /**
   * Makes this router's later values, and all ranges reserved later, exceed {@code explicitValue}.
   */
  public void advancePast(
      Cluster cluster,
      EventLoop loop,
      TableDefinition table,
      long explicitValue,
      Callback<Long> callback) {
    submitRequest(cluster, loop, table, explicitValue, 0, callback);
  }

  /** Gives up this router's range, so that its next values exceed every explicit value so far. */
  public void discardRange(TableDefinition table) {
    Sequence sequence = sequences.get(table.id());
    if (sequence != null) {
      sequence.discardRange();
    }
  }

  private void submitRequest(
      Cluster cluster,
      EventLoop loop,
      TableDefinition definition,
      long floor,
      int count,
      Callback<Long> callback) {
    CatalogTable table = catalogs.getCatalog().findTableById(definition.id());
    if (table == null) {
      callback.onFailure(
          ClusterError.SCHEMA_CHANGED.toException(
              "Table '" + definition.name() + "' was dropped or truncated"));
      return;
    }
    if (!sequences.containsKey(definition.id())) {
      sequences.keySet().removeIf(tableId -> catalogs.getCatalog().findTableById(tableId) == null);
    }
    sequences
        .computeIfAbsent(definition.id(), _ -> new Sequence())
        .serve(
            new Request(
                cluster,
                loop,
                table,
                Math.max(floor, table.autoIncrementStart() - 1),
                count,
                callback));
  }

  /**
   * The shard program. It reserves values above the counter and a floor, and outputs the bounds.
   */
  static byte @Nullable [] reserveRange(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    TableGuard.readFrom(reader).require(view);
    byte[] key = CatalogKeys.getCounterKey(reader.readLong());
    long start = Math.max(CatalogKeys.decodeNumber(view.getForUpdate(key)), reader.readLong());
    long end = start + Math.min(reader.readLong(), Long.MAX_VALUE - start);
    view.put(key, CatalogKeys.encodeNumber(end));
    output.writeLong(start).writeLong(end);
    return null;
  }

  private static long getMaxValue(TableDefinition table) {
    return table.columns().stream()
        .filter(ColumnDefinition::autoIncrement)
        .map(ColumnDefinition::type)
        .mapToLong(type ->
            Long.MAX_VALUE
                >>> Math.max(0, Long.SIZE - type.getBitCount() - (type.unsigned() ? 1 : 0)))
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** One table's range on this router. At most one reservation is in flight. */
  private static final class Sequence {
    private static final long UNAVAILABLE = -1;

    /** Each waiting request belongs to one connection, which bounds the list. */
    private final List<Request> waiting = new ArrayList<>();

    /** This router owns the values above {@code used} up to {@code reserved}. */
    private long used;

    private long reserved;
    private long rangeSize = MIN_RANGE_SIZE;
    private long reservedAtNanos;
    private boolean reserving;

    void serve(Request request) {
      long previous;
      long size = 0;
      synchronized (this) {
        previous = takeValues(request);
        if (previous == UNAVAILABLE) {
          if (reserving) {
            waiting.add(request);
            return;
          }
          reserving = true;
          size = chooseRangeSize(request);
        }
      }
      if (previous == UNAVAILABLE) {
        sendReservation(request, size);
      } else {
        completeRequest(request, previous);
      }
    }

    synchronized void discardRange() {
      used = reserved;
    }

    /** Returns the value before those taken. */
    private long takeValues(Request request) {
      long previous = Math.max(used, request.floor());
      if (reserved - previous < request.count()) {
        return UNAVAILABLE;
      }
      used = previous + request.count();
      return previous;
    }

    private long chooseRangeSize(Request request) {
      long now = request.loop().nanoTime();
      boolean busy = reserved > 0 && now - reservedAtNanos < RANGE_GROWTH_NANOS;
      reservedAtNanos = now;
      rangeSize = busy ? Math.min(2 * rangeSize, MAX_RANGE_SIZE) : MIN_RANGE_SIZE;
      return Math.max(
          request.count(),
          Math.min(rangeSize, getMaxValue(request.table().definition()) >> RANGE_FRACTION_BITS));
    }

    private void sendReservation(Request request, long size) {
      long tableId = request.table().definition().id();
      ByteWriter arguments = new ByteWriter();
      request.table().getGuard().writeTo(arguments);
      arguments.writeLong(tableId).writeLong(request.floor()).writeLong(size);
      Sessions.executeAndCommit(
          request
              .cluster()
              .beginTransaction(new TransactionOptions(0, Sessions.LOCK_WAIT_TIMEOUT_NANOS)),
          CatalogPrograms.Kind.RESERVE_IDS.createRequest(
              Math.floorMod(tableId, request.cluster().getShardCount()), arguments.toByteArray()),
          Callback.of(
              output -> completeRequest(request, addRange(request, new ByteReader(output))),
              error -> failRequests(request, error)));
    }

    private synchronized long addRange(Request request, ByteReader bounds) {
      long start = bounds.readLong();
      // If no other router reserved in between, the rest of the old range joins the new one.
      used = start == reserved ? used : start;
      reserved = bounds.readLong();
      finishReservation().forEach(waiter -> waiter.loop().execute(() -> serve(waiter)));
      return takeValues(request);
    }

    private void failRequests(Request request, DatabaseException cause) {
      // The INSERT itself has not started, so its outcome is known.
      DatabaseException error =
          cause.hasCode(ClusterError.OUTCOME_UNKNOWN)
              ? ClusterError.NO_PRIMARY.toException(
                  "No primary confirmed the AUTO_INCREMENT reservation; nothing was written")
              : cause;
      finishReservation()
          .forEach(waiter -> waiter.loop().execute(() -> waiter.callback().onFailure(error)));
      request.callback().onFailure(error);
    }

    private synchronized List<Request> finishReservation() {
      List<Request> waiters = List.copyOf(waiting);
      waiting.clear();
      reserving = false;
      return waiters;
    }

    private static void completeRequest(Request request, long previous) {
      TableDefinition table = request.table().definition();
      if (request.count() > 0
          && (previous == UNAVAILABLE || getMaxValue(table) - previous < request.count())) {
        request
            .callback()
            .onFailure(
                SqlError.AUTO_INCREMENT_EXHAUSTED.toException(
                    "The AUTO_INCREMENT values of table '" + table.name() + "' are exhausted"));
      } else {
        request.callback().onSuccess(previous + 1);
      }
    }
  }
}
