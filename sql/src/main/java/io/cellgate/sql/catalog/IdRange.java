package io.cellgate.sql.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The AUTO_INCREMENT values of one table that this router owns, and what it knows of the table's
 * {@link IdCounter}. Its {@link IdSequence} synchronizes access.
 */
final class IdRange {
  private static final long MIN_RANGE_SIZE = 128;
  private static final long MAX_RANGE_SIZE = 65536;

  /** A range or fence that is used up sooner than this makes the next one larger. */
  private static final long GROWTH_NANOS = SECONDS.toNanos(10);

  /** One range is at most 1/1024 of a column's values, so that restarts cannot exhaust them. */
  private static final int RANGE_FRACTION_BITS = 10;

  /** Bounds the values that fences skip, per explicit value. */
  private static final int FENCE_LEAD_PER_CLAIM = 16;

  final long resetVersion;

  /** No other router generates a value above {@code start} up to {@code end}. */
  private long start;

  private long end;

  /** Later generated values exceed this. An explicit value can raise it above {@code end}. */
  private long used;

  private long knownCounter;

  /** By shard, a lower bound of its fence. */
  private final long[] knownFences;

  /** The statement that last changed {@code used}, and the value before its first change. */
  private @Nullable Object lastUser;

  private long usedBeforeLastUser;

  private long rangeSize = MIN_RANGE_SIZE;
  private long reservedAtNanos;
  private long fencedAtNanos;
  private long claimCountSinceFence;

  IdRange(long resetVersion, int shardCount) {
    this.resetVersion = resetVersion;
    this.knownFences = new long[shardCount];
  }

  /** Returns whether neither this range nor a new reservation can supply {@code count} values. */
  boolean isExhausted(int count, long maxValue) {
    return used >= maxValue || (isBelowCounter(maxValue) && !hasValues(count, maxValue));
  }

  /** Returns whether the next {@code count} values, or all up to {@code maxValue}, are owned. */
  boolean hasValues(int count, long maxValue) {
    return end - used >= count || (end >= maxValue && end > used);
  }

  /** Returns the first of {@code count} values. */
  long takeValues(Object user, int count) {
    long first = used + 1;
    advance(user, used + Math.min(count, end - used));
    return first;
  }

  /** Returns whether all later reservations, of any router, will start above {@code id}. */
  boolean isBelowCounter(long id) {
    return id <= knownCounter;
  }

  boolean isOwned(long id) {
    return id > start && id <= end;
  }

  boolean isFenced(long id, int shard) {
    return id <= knownFences[shard];
  }

  void claimValues(Object user, long highestId, int count) {
    advance(user, highestId);
    claimCountSinceFence += count;
  }

  /**
   * Takes back what {@code user} took above {@code highestUsed}, unless another has followed it.
   */
  void releaseValues(Object user, long highestUsed) {
    if (user.equals(lastUser)) {
      used = Math.min(used, Math.max(usedBeforeLastUser, highestUsed));
    }
  }

  /** Returns a value above which only {@code user} has taken or claimed any. */
  long getHighestUsedByOthers(Object user) {
    return user.equals(lastUser) ? usedBeforeLastUser : Long.MAX_VALUE;
  }

  /** Makes later values exceed {@code id}, whatever is released. */
  void skipThrough(long id) {
    used = Math.max(used, id);
    usedBeforeLastUser = Math.max(usedBeforeLastUser, id);
  }

  void discardValues() {
    skipThrough(end);
  }

  /**
   * Records that the counter was {@code counter}, and that this router raised it to {@code newEnd}.
   */
  void addReservation(IdCounter counter, long newEnd) {
    if (newEnd > counter.highestReserved()) {
      // If no other router reserved in between, the rest of the old range joins the new one.
      if (counter.highestReserved() != end) {
        start = counter.highestReserved();
        skipThrough(start);
      }
      end = newEnd;
    }
    knownCounter = Math.max(knownCounter, newEnd);
    skipThrough(counter.fence());
  }

  void addFence(Set<Integer> shards, long fence) {
    shards.forEach(shard -> knownFences[shard] = Math.max(knownFences[shard], fence));
    skipThrough(fence);
  }

  long chooseRangeSize(int count, long maxValue, long nowNanos) {
    boolean isBusy = end > 0 && nowNanos - reservedAtNanos < GROWTH_NANOS;
    reservedAtNanos = nowNanos;
    rangeSize = isBusy ? Math.min(2 * rangeSize, MAX_RANGE_SIZE) : MIN_RANGE_SIZE;
    return Math.max(count, Math.min(rangeSize, maxValue >> RANGE_FRACTION_BITS));
  }

  /** A load through several routers fences ahead of its values, so that few statements wait. */
  long chooseFence(long id, long maxValue, long nowNanos) {
    boolean isBusy = fencedAtNanos != 0 && nowNanos - fencedAtNanos < GROWTH_NANOS;
    long maxLead = Math.min(MAX_RANGE_SIZE, maxValue >> RANGE_FRACTION_BITS);
    long lead = isBusy ? Math.min(FENCE_LEAD_PER_CLAIM * (claimCountSinceFence - 1), maxLead) : 0;
    fencedAtNanos = nowNanos;
    claimCountSinceFence = 0;
    return id + Math.clamp(lead, 0, (id <= start ? start : knownCounter) - id);
  }

  /** Returns a value at or above all that were used when the counter was {@code counter}. */
  long getHighestUsed(IdCounter counter) {
    if (counter.resetVersion() != resetVersion) {
      return counter.highestReserved();
    }
    long highestReserved = Math.max(counter.highestReserved(), knownCounter);
    return highestReserved <= end ? Math.max(used, counter.fence()) : highestReserved;
  }

  private void advance(Object user, long id) {
    if (!user.equals(lastUser)) {
      lastUser = user;
      usedBeforeLastUser = used;
    }
    used = Math.max(used, id);
  }
}
