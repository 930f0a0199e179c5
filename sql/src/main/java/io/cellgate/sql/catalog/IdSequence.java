package io.cellgate.sql.catalog;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Serves one table's requests for AUTO_INCREMENT values from this router's {@link IdRange}. If that
 * does not suffice it runs one transaction at a time, while the other requests wait. Thread-safe.
 */
final class IdSequence {
  private final CatalogCache catalogs;

  /** Each waiting request belongs to one connection, which bounds the list. */
  private final List<Request> waiting = new ArrayList<>();

  private IdRange range = new IdRange(-1, 0);

  /** The table version at which the counter was last read, or -1 if it must be read again. */
  private long checkedVersion = -1;

  /** The position at which the counter was last read. */
  private long checkPosition;

  /** Counts invalidations, so that a read in flight does not hide a later one. */
  private long invalidationCount;

  /** A generated value that a shard refused, or 0. */
  private long refusedId;

  private boolean isBusy;

  /**
   * A request for {@code count} consecutive values, or to claim the positive {@code explicitIds}.
   *
   * @param user identifies the statement
   */
  record Request(
      StatementIds user,
      Cluster cluster,
      EventLoop loop,
      CatalogTable table,
      int count,
      List<Long> explicitIds,
      Callback<Long> callback) {
    long getHighestExplicitId() {
      return explicitIds.isEmpty() ? 0 : Collections.max(explicitIds);
    }

    long getMaxValue() {
      TableDefinition definition = table.definition();
      SqlType type = definition.getColumnType(definition.findAutoIncrementColumn());
      return Long.MAX_VALUE
          >>> Math.max(0, Long.SIZE - type.getBitCount() - (type.unsigned() ? 1 : 0));
    }
  }

  IdSequence(CatalogCache catalogs) {
    this.catalogs = catalogs;
  }

  void serve(Request request) {
    chooseAction(request).run();
  }

  /** Claims the request's explicit values and returns true, if that needs no transaction. */
  synchronized boolean tryClaim(Request request) {
    long highestId = request.getHighestExplicitId();
    if (!isCheckedFor(request)) {
      return false;
    }
    request.user().recordCheckPosition(checkPosition);
    if (!range.isBelowCounter(highestId) || !findUnfencedIds(request).isEmpty()) {
      return false;
    }
    range.claimValues(request.user(), highestId, request.explicitIds().size());
    return true;
  }

  synchronized void releaseValues(Object user, long highestUsed) {
    range.releaseValues(user, highestUsed);
  }

  synchronized long getHighestUsedByOthers(Object user) {
    return range.getHighestUsedByOthers(user);
  }

  /** Makes the next request read the counter. {@code id} is a refused value, or 0. */
  synchronized void invalidate(long id) {
    checkedVersion = -1;
    invalidationCount++;
    refusedId = Math.max(refusedId, id);
  }

  /** Makes the next request read the counter, unless it was read after {@code position}. */
  synchronized void invalidateCheck(long position) {
    if (checkPosition <= position && checkedVersion >= 0) {
      invalidate(0);
    }
  }

  synchronized long getHighestUsed(IdCounter counter) {
    return range.getHighestUsed(counter);
  }

  private boolean isCheckedFor(Request request) {
    return checkedVersion >= request.table().version() && !request.user().needsCounterRead;
  }

  /** Returns what to do next for {@code request}, which must run outside the monitor. */
  private synchronized Runnable chooseAction(Request request) {
    int count = request.count();
    boolean isChecked = isCheckedFor(request);
    if (count == 0 && tryClaim(request)) {
      return () -> request.callback().onSuccess(0L);
    }
    if (count > 0 && isChecked && range.isExhausted(count, request.getMaxValue())) {
      return () ->
          request
              .callback()
              .onFailure(StatementIds.createExhaustedError(request.table().definition()));
    }
    if (count > 0 && isChecked && range.hasValues(count, request.getMaxValue())) {
      request.user().recordCheckPosition(checkPosition);
      long firstId = range.takeValues(request.user(), count);
      return () -> request.callback().onSuccess(firstId);
    }
    if (isBusy) {
      waiting.add(request);
      return () -> {};
    }
    isBusy = true;
    return count == 0 && isChecked && range.isBelowCounter(request.getHighestExplicitId())
        ? chooseFence(request)
        : chooseReservation(request, isChecked);
  }

  private Runnable chooseReservation(Request request, boolean isChecked) {
    long highestId = request.getHighestExplicitId();
    long maxValue = request.getMaxValue();
    boolean onlyReads =
        request.count() == 0
            ? highestId == 0
            : !isChecked && range.hasValues(request.count(), maxValue);
    IdCounter.Reservation reservation =
        onlyReads
            ? IdCounter.Reservation.NONE
            : new IdCounter.Reservation(
                request.count() == 0 ? highestId : request.table().autoIncrementStart() - 1,
                range.chooseRangeSize(request.count(), maxValue, request.loop().nanoTime()),
                maxValue,
                request.count() == 0);
    long seenInvalidationCount = invalidationCount;
    return () ->
        new IdTransactions(request.cluster(), request.loop(), catalogs, request.table())
            .reserveRange(
                reservation,
                continueAfter(
                    request,
                    counter ->
                        addReservation(request, reservation, counter, seenInvalidationCount)));
  }

  private void addReservation(
      Request request,
      IdCounter.Reservation reservation,
      IdCounter counter,
      long seenInvalidationCount) {
    boolean mayBeRestored = checkPosition < counter.processStartPosition();
    checkPosition = counter.readPosition();
    request.user().needsCounterRead = false;
    if (counter.resetVersion() != range.resetVersion || mayBeRestored) {
      range = new IdRange(counter.resetVersion(), request.cluster().getShardCount());
      refusedId = 0;
    }
    if (counter.fence() < refusedId) {
      // The fence does not tell where the explicit values end.
      range.discardValues();
    }
    refusedId = 0;
    range.addReservation(counter, reservation.computeEnd(counter.highestReserved()));
    range.skipThrough(request.table().autoIncrementStart() - 1);
    if (seenInvalidationCount == invalidationCount) {
      checkedVersion = Math.max(checkedVersion, request.table().version());
    }
  }

  private Runnable chooseFence(Request request) {
    Map<Integer, Long> idsByShard = findUnfencedIds(request);
    long fence =
        range.chooseFence(
            Collections.max(idsByShard.values()), request.getMaxValue(), request.loop().nanoTime());
    Set<Integer> shards = new TreeSet<>(idsByShard.keySet());
    shards.add(
        IdCounter.getShard(request.table().definition().id(), request.cluster().getShardCount()));
    return () ->
        new IdTransactions(request.cluster(), request.loop(), catalogs, request.table())
            .raiseFences(shards, fence, continueAfter(request, _ -> range.addFence(shards, fence)));
  }

  /** Returns, by shard, the highest explicit value that another router could generate for it. */
  private Map<Integer, Long> findUnfencedIds(Request request) {
    TableDefinition table = request.table().definition();
    int column = table.findAutoIncrementColumn();
    int shardCount = request.cluster().getShardCount();
    Map<Integer, Long> idsByShard = new TreeMap<>();
    for (long id : request.explicitIds()) {
      if (!range.isOwned(id)) {
        // A value that is the shard key can be generated for only one shard.
        boolean isShardKey = column == table.shardKeyColumn();
        int firstShard =
            isShardKey ? ShardHash.getShard(table.getColumnType(column), id, shardCount) : 0;
        for (int shard = firstShard; shard < (isShardKey ? firstShard + 1 : shardCount); shard++) {
          if (!range.isFenced(id, shard)) {
            idsByShard.merge(shard, id, Math::max);
          }
        }
      }
    }
    return idsByShard;
  }

  /** Returns a callback that records a transaction's result, and then serves all requests. */
  private <T> Callback<T> continueAfter(Request request, Consumer<T> recordResult) {
    return Callback.of(
        result -> {
          List<Request> waiters;
          Runnable action;
          synchronized (this) {
            recordResult.accept(result);
            waiters = finishTransaction();
            action = chooseAction(request);
          }
          waiters.forEach(waiter -> waiter.loop().execute(() -> serve(waiter)));
          action.run();
        },
        error -> {
          for (Request waiter : finishTransaction()) {
            // The transaction guarded only the table version of its own request.
            boolean needsOwnAttempt =
                error.hasCode(ClusterError.SCHEMA_CHANGED)
                    && waiter.table().version() > request.table().version();
            waiter
                .loop()
                .execute(
                    needsOwnAttempt
                        ? () -> serve(waiter)
                        : () -> waiter.callback().onFailure(error));
          }
          request.callback().onFailure(error);
        });
  }

  private synchronized List<Request> finishTransaction() {
    List<Request> waiters = List.copyOf(waiting);
    waiting.clear();
    isBusy = false;
    return waiters;
  }
}
