package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.LockMode;
import io.cellgate.node.state.RangeLock;
import io.cellgate.transport.protocol.LockWaitGroup;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Key and range locks, for one primary term. Every wait is for one key: a scan checks each key that
 * it passes, and then locks the range behind it. The oldest waiting transaction is granted first:
 * it is the likeliest to hold other locks, and one order on all shards makes fewer deadlocks. One
 * that others wait for counts as older. See journal/locking.md and journal/lock-convoys.md.
 */
final class LockTable {
  static final int MAX_RELEASES_PER_STEP = 512;

  /** A transaction that blocks others passes only the waiters that are at most this much older. */
  private static final long BLOCKER_PRIORITY_NANOS = SECONDS.toNanos(5);

  private static final class Waiter {
    final LockOwner owner;
    final LockRequest request;

    /** One that already has a weaker lock on the key goes first, since the rest wait for it. */
    final boolean isHolder;

    final long sequence;
    final Runnable onGranted;

    /** The lower goes first. It changes only while this waiter is in no queue. */
    long priority;

    Waiter(
        LockOwner owner, LockRequest request, boolean isHolder, long sequence, Runnable onGranted) {
      this.owner = owner;
      this.request = request;
      this.isHolder = isHolder;
      this.sequence = sequence;
      this.onGranted = onGranted;
      this.priority = owner.id.position() - (owner.blocksOthers ? BLOCKER_PRIORITY_NANOS : 0);
    }
  }

  /** The requests of one kind for one key conflict with the same holders. */
  private record RequestKind(LockMode mode, boolean inserts, boolean checksGap) {
    RequestKind(LockRequest request) {
      this(request.mode(), request.inserts(), request.checksGap());
    }
  }

  /** {@code lastKey} is where the next listing resumes. */
  record WaitListing(List<LockWaitGroup> groups, byte[] lastKey) {}

  private static final int MAX_EXAMINED_QUEUES = 256;

  private static final LockOwner NO_OWNER = new LockOwner(new TransactionId(0, 0), null);

  private static final Comparator<Waiter> GRANT_ORDER =
      Comparator.<Waiter, Boolean>comparing(waiter -> !waiter.isHolder)
          .thenComparingLong(waiter -> waiter.priority)
          .thenComparing(waiter -> waiter.owner.id)
          .thenComparingLong(waiter -> waiter.sequence);

  /** Ordered, so that a scan finds the uncommitted inserts in its range. */
  private final NavigableMap<byte[], LockOwner> exclusiveHolders =
      new TreeMap<>(KeyRange.KEY_ORDER);

  private final Map<byte[], Set<LockOwner>> sharedHolders = new TreeMap<>(KeyRange.KEY_ORDER);
  private final RangeLockIndex ranges = new RangeLockIndex();
  private final NavigableMap<byte[], NavigableSet<Waiter>> queues =
      new TreeMap<>(KeyRange.KEY_ORDER);
  private final Consumer<Runnable> scheduleStep;
  private long lastSequence;
  private long listedEdgeCount;

  LockTable(Consumer<Runnable> scheduleStep) {
    this.scheduleStep = scheduleStep;
  }

  /** Returns the holders that block {@code request}, or else a waiter that goes before it. */
  List<LockOwner> findBlockers(LockRequest request, LockOwner owner) {
    List<LockOwner> holders = findConflictingHolders(request, owner);
    NavigableSet<Waiter> queue = queues.get(request.key());
    if (!holders.isEmpty() || queue == null || isHolder(request.key(), owner)) {
      return holders;
    }
    for (Waiter waiter : queue.headSet(new Waiter(owner, request, false, 0, () -> {}))) {
      if (request.conflictsWithWaiter(waiter.request)) {
        return List.of(waiter.owner);
      }
    }
    return holders;
  }

  /**
   * Returns up to {@code maxCount} wait-for edges of a queued request. No waiter passes the first
   * of its queue.
   */
  List<LockOwner> findAwaitedOwners(LockRequest request, LockOwner owner, int maxCount) {
    List<LockOwner> holders = findConflictingHolders(request, owner, maxCount);
    listedEdgeCount += holders.size();
    NavigableSet<Waiter> queue = queues.get(request.key());
    return !holders.isEmpty() || queue == null || queue.first().owner.equals(owner)
        ? holders
        : List.of(queue.first().owner);
  }

  /** Returns whether {@code holder} has a key lock or a row's range lock that blocks a request. */
  boolean isConflictingHolder(LockRequest request, LockOwner holder) {
    byte[] key = request.key();
    return hasExclusiveLock(key, holder)
        || (request.conflictsWithKeyLock(LockMode.SHARED) && holder.hasOnlySharedLock(key))
        || (request.conflictsWithRangeLock(LockMode.SHARED) && hasRangeLock(key, holder));
  }

  /**
   * Returns the waits for open transactions, from the first key above {@code previousKey} on, and
   * then those below it. It stops after the key with which it has {@code maxEntryCount} entries.
   */
  WaitListing listWaits(
      byte[] previousKey, int maxEntryCount, ToLongFunction<LockOwner> getWaitNanos) {
    List<LockWaitGroup> groups = new ArrayList<>();
    byte[] lastKey = previousKey;
    long entryCount = 0;
    for (var part :
        List.of(queues.tailMap(previousKey, false), queues.headMap(previousKey, true))) {
      for (var queue : part.entrySet()) {
        if (entryCount >= maxEntryCount) {
          break;
        }
        lastKey = queue.getKey();
        for (LockWaitGroup group : groupWaiters(queue.getValue(), getWaitNanos)) {
          entryCount += group.getEntryCount();
          listedEdgeCount += group.holders().size();
          if (!group.holders().isEmpty() && !group.waiters().isEmpty()) {
            groups.add(group);
          }
        }
      }
    }
    return new WaitListing(groups, lastKey);
  }

  /** A waiter that no open transaction blocks waits for those that block the first of its queue. */
  private Collection<LockWaitGroup> groupWaiters(
      NavigableSet<Waiter> queue, ToLongFunction<LockOwner> getWaitNanos) {
    Map<RequestKind, LockWaitGroup> groups = new LinkedHashMap<>();
    for (Waiter waiter : queue) {
      LockWaitGroup group =
          groups.computeIfAbsent(new RequestKind(waiter.request), _ -> createGroup(waiter));
      if (group.holders().isEmpty() && !waiter.isHolder) {
        group = groups.values().iterator().next();
      }
      if (waiter.owner.connection != null) {
        group
            .waiters()
            .add(new LockWaitGroup.Waiter(waiter.owner.id, getWaitNanos.applyAsLong(waiter.owner)));
      }
    }
    return groups.values();
  }

  private LockWaitGroup createGroup(Waiter waiter) {
    return new LockWaitGroup(
        findConflictingHolders(waiter.request, NO_OWNER).stream()
            .filter(holder -> holder.connection != null)
            .map(holder -> holder.id)
            .toList(),
        new ArrayList<>());
  }

  List<LockOwner> findConflictingHolders(LockRequest request, LockOwner owner) {
    return findConflictingHolders(request, owner, Integer.MAX_VALUE);
  }

  private List<LockOwner> findConflictingHolders(
      LockRequest request, LockOwner owner, int maxCount) {
    List<LockOwner> holders = new ArrayList<>(0);
    LockOwner exclusiveHolder = exclusiveHolders.get(request.key());
    if (exclusiveHolder != null && isOtherActiveOwner(exclusiveHolder, owner)) {
      holders.add(exclusiveHolder);
    }
    if (request.conflictsWithKeyLock(LockMode.SHARED)) {
      for (LockOwner holder : sharedHolders.getOrDefault(request.key(), Set.of())) {
        if (holders.size() == maxCount) {
          break;
        }
        if (isOtherActiveOwner(holder, owner)) {
          holders.add(holder);
        }
      }
    }
    if (holders.size() < maxCount && !ranges.isEmpty()) {
      ranges.visitHolders(
          request.key(),
          request::conflictsWithRangeLock,
          (holder, _) -> {
            if (isOtherActiveOwner(holder, owner)) {
              holders.add(holder);
            }
            return holders.size() < maxCount;
          });
    }
    return holders;
  }

  private static boolean isOtherActiveOwner(LockOwner holder, LockOwner owner) {
    return !holder.equals(owner) && !holder.isReleased && !holder.isReservationOf(owner);
  }

  private boolean isHolder(byte[] key, LockOwner owner) {
    LockOwner exclusiveHolder = exclusiveHolders.get(key);
    return hasKeyLock(key, owner)
        || ranges.isHeld(owner, new RangeLock(KeyRange.ofKey(key), LockMode.GAP))
        || (exclusiveHolder != null && exclusiveHolder.isReservationOf(owner));
  }

  /** Returns whether {@code holder} blocks the first waiter of one of a bounded number of keys. */
  boolean isAwaited(LockOwner holder) {
    return queues.values().stream()
        .limit(MAX_EXAMINED_QUEUES)
        .anyMatch(queue ->
            !queue.first().owner.equals(holder)
                && isConflictingHolder(queue.first().request, holder));
  }

  /** Returns whether a range lock of {@code owner} covers the row {@code key}, not only its gap. */
  boolean hasRangeLock(byte[] key, LockOwner owner) {
    return ranges.isHeld(owner, new RangeLock(KeyRange.ofKey(key), LockMode.SHARED));
  }

  boolean hasKeyLock(byte[] key, LockOwner owner) {
    return hasExclusiveLock(key, owner) || owner.hasOnlySharedLock(key);
  }

  boolean hasExclusiveLock(byte[] key, LockOwner owner) {
    return owner.equals(exclusiveHolders.get(key));
  }

  /** Returns the first key of a scan of {@code range} that another owner may be writing. */
  byte @Nullable [] findExclusiveKey(KeyRange range, boolean descending, LockOwner owner) {
    for (var lock : range.selectFrom(exclusiveHolders, descending).entrySet()) {
      if (isOtherActiveOwner(lock.getValue(), owner)) {
        return lock.getKey();
      }
    }
    return null;
  }

  /** Returns the first key of a scan of {@code range} at which a gap lock must queue. */
  byte @Nullable [] findBlockedGapKey(KeyRange range, boolean descending, LockOwner owner) {
    byte[] exclusiveKey = findExclusiveKey(range, descending, owner);
    if (!queues.isEmpty()) {
      KeyRange part = exclusiveKey == null ? range : range.getPartThrough(exclusiveKey, descending);
      for (byte[] key : part.selectFrom(queues, descending).keySet()) {
        if (!findBlockers(new LockRequest(key, LockMode.GAP), owner).isEmpty()) {
          return key;
        }
      }
    }
    return exclusiveKey;
  }

  /** Gives {@code owner} a lock that nothing blocks. Returns whether it had none on the key. */
  boolean grant(byte[] key, LockMode mode, LockOwner owner) {
    boolean isNew;
    if (mode == LockMode.EXCLUSIVE) {
      boolean isUpgrade = removeSharedLock(key, owner);
      isNew = !owner.equals(exclusiveHolders.put(key, owner)) && !isUpgrade;
    } else {
      isNew = !hasKeyLock(key, owner);
      if (isNew) {
        sharedHolders.computeIfAbsent(key, _ -> new LinkedHashSet<>(2)).add(owner);
        owner.addSharedKey(key);
      }
    }
    if (isNew) {
      owner.keys.add(key);
      owner.keyBytes += key.length;
    }
    return isNew;
  }

  /**
   * Gives {@code owner} a lock on a range in which nothing blocks it. Returns whether it is new to
   * {@code owner}.
   */
  boolean grant(RangeLock lock, LockOwner owner) {
    boolean isNew = !lock.range().isEmpty() && !ranges.isHeld(owner, lock);
    if (isNew) {
      ranges.add(owner, lock);
      owner.ranges.add(lock);
      owner.keyBytes += lock.getKeyBytes();
    }
    return isNew;
  }

  /**
   * Queues a blocked request for a key lock, which is at least shared. {@code onGranted} must only
   * schedule work.
   */
  Cancellable enqueue(LockRequest request, LockOwner owner, Runnable onGranted) {
    byte[] key = request.key();
    Waiter waiter = new Waiter(owner, request, isHolder(key, owner), ++lastSequence, onGranted);
    NavigableSet<Waiter> queue = queues.computeIfAbsent(key, _ -> new TreeSet<>(GRANT_ORDER));
    queue.add(waiter);
    return () -> {
      if (queue.remove(waiter)) {
        grantWaiters(key);
      }
    };
  }

  /**
   * Records that another transaction waits for {@code owner}, and moves its {@code queued} request,
   * if any, forward. One that only other waiters block stays, so that no wait ends by this.
   */
  void prioritizeBlocker(LockOwner owner, @Nullable LockRequest queued) {
    if (owner.blocksOthers) {
      return;
    }
    NavigableSet<Waiter> queue = queued == null ? null : queues.get(queued.key());
    if (queued != null && queue != null && !findConflictingHolders(queued, owner, 1).isEmpty()) {
      Waiter waiter = queue.ceiling(new Waiter(owner, queued, false, 0, () -> {}));
      if (waiter != null && waiter.owner.equals(owner)) {
        queue.remove(waiter);
        waiter.priority -= BLOCKER_PRIORITY_NANOS;
        queue.add(waiter);
      }
    }
    owner.blocksOthers = true;
  }

  /** Releases the locks of {@code owner}. Beyond the first few hundred, later tasks do so. */
  void releaseAll(LockOwner owner) {
    owner.isReleased = true;
    for (int count = 0; count < MAX_RELEASES_PER_STEP; count++) {
      if (!owner.ranges.isEmpty()) {
        KeyRange range = owner.ranges.removeLast().range();
        ranges.remove(owner, range);
        grantWaiters(range);
      } else if (!owner.keys.isEmpty()) {
        removeKeyLock(owner.keys.removeLast(), owner);
      } else {
        return;
      }
    }
    scheduleStep.accept(() -> releaseAll(owner));
  }

  /** Ends the {@link RowReservation} that holds {@code key}, unless it is that of {@code owner}. */
  void cancelOtherReservation(byte[] key, LockOwner owner) {
    LockOwner holder = exclusiveHolders.get(key);
    if (holder != null && holder.isReservation && isOtherActiveOwner(holder, owner)) {
      releaseAll(holder);
    }
  }

  /** Ends the {@link RowReservation} that holds {@code key}, if it is that of {@code id}. */
  void cancelOwnReservation(byte[] key, TransactionId id) {
    LockOwner holder = exclusiveHolders.get(key);
    if (holder != null && holder.isReservation && holder.id.equals(id)) {
      releaseAll(holder);
    }
  }

  /** Releases the key locks of {@code owner} on {@code keys}, which are among its most recent. */
  void releaseKeys(LockOwner owner, Set<ByteKey> keys) {
    int startIndex = owner.keys.size();
    for (int missingCount = keys.size(); missingCount > 0; ) {
      missingCount -= keys.contains(new ByteKey(owner.keys.get(--startIndex))) ? 1 : 0;
    }
    owner
        .keys
        .subList(startIndex, owner.keys.size())
        .removeIf(key -> keys.contains(new ByteKey(key)));
    for (ByteKey key : keys) {
      owner.keyBytes -= key.bytes().length;
      removeKeyLock(key.bytes(), owner);
    }
  }

  /** Releases the parts in {@code range} of the owner's range locks from {@code startIndex} on. */
  void releaseRanges(LockOwner owner, int startIndex, KeyRange range) {
    List<RangeLock> recent = owner.ranges.subList(startIndex, owner.ranges.size());
    if (recent.isEmpty()) {
      return;
    }
    List<RangeLock> released = List.copyOf(recent);
    recent.clear();
    for (RangeLock lock : released) {
      ranges.remove(owner, lock.range());
      owner.keyBytes -= lock.getKeyBytes();
    }
    owner.ranges.forEach(lock -> ranges.add(owner, lock));
    for (RangeLock lock : released) {
      lock.range().subtract(range).forEach(part -> grant(new RangeLock(part, lock.mode()), owner));
    }
    grantWaiters(range);
  }

  /** Forgets {@code lock}, which a key lock of {@code owner} covers, if it is its newest range. */
  void removeRangeIfLast(LockOwner owner, RangeLock lock) {
    if (!owner.ranges.isEmpty() && owner.ranges.getLast().equals(lock)) {
      owner.ranges.removeLast();
      ranges.remove(owner, lock.range());
      owner.keyBytes -= lock.getKeyBytes();
    }
  }

  long getListedEdgeCount() {
    return listedEdgeCount;
  }

  int getCount() {
    return exclusiveHolders.size() + sharedHolders.size() + ranges.getSegmentCount();
  }

  private void removeKeyLock(byte[] key, LockOwner owner) {
    if (!removeSharedLock(key, owner)) {
      exclusiveHolders.remove(key, owner);
    }
    grantWaiters(key);
  }

  private boolean removeSharedLock(byte[] key, LockOwner owner) {
    if (!owner.removeSharedKey(key)) {
      return false;
    }
    sharedHolders.computeIfPresent(
        key, (_, holders) -> holders.remove(owner) && holders.isEmpty() ? null : holders);
    return true;
  }

  private void grantWaiters(KeyRange range) {
    List.copyOf(range.selectFrom(queues).keySet()).forEach(this::grantWaiters);
  }

  private void grantWaiters(byte[] key) {
    NavigableSet<Waiter> queue = queues.get(key);
    if (queue == null) {
      return;
    }
    boolean isBlocked = false;
    for (Iterator<Waiter> waiters = queue.iterator(); waiters.hasNext(); ) {
      Waiter waiter = waiters.next();
      if (isBlocked && !waiter.isHolder) {
        break;
      }
      if (findConflictingHolders(waiter.request, waiter.owner, 1).isEmpty()) {
        waiters.remove();
        grant(key, waiter.request.mode(), waiter.owner);
        waiter.onGranted.run();
      } else {
        isBlocked = true;
      }
    }
    if (queue.isEmpty()) {
      queues.remove(key);
    }
  }
}
