package io.cellgate.node.state;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.storage.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Intents by key, so that an undecided write blocks its own rows and not its shard. */
public final class IntentIndex {
  /** A larger intent is searched in place, since indexing its keys would stall the event loop. */
  static final int MAX_INDEXED_WRITES = 2048;

  /** A search for one key visits up to this many writes, which is cheaper than indexing them. */
  private static final int MAX_UNINDEXED_WRITES = 24;

  /** One key's write within an intent. */
  public record Entry(Intent intent, Write write) {}

  /** In log order within a key, so the first entry has the lowest position. */
  private final NavigableMap<byte[], Deque<Entry>> entriesByKey = new TreeMap<>(KeyRange.KEY_ORDER);

  private final List<Intent> largeIntents = new ArrayList<>();

  /**
   * In log order, and newer than all in {@link #entriesByKey}. Reads at the site cut never search a
   * replica's intents, so most are removed before their keys are indexed.
   */
  private final SequencedSet<Intent> unindexed = new LinkedHashSet<>();

  private int unindexedWriteCount;

  public void add(Intent intent) {
    if (isLarge(intent)) {
      largeIntents.add(intent);
    } else {
      unindexed.add(intent);
      unindexedWriteCount += intent.getWrites().size();
    }
  }

  private static boolean isLarge(Intent intent) {
    return intent.getWrites().size() > MAX_INDEXED_WRITES;
  }

  /** Removes {@code intent}, which is the oldest on each of its keys, and notifies its waiters. */
  public void remove(Intent intent) {
    if (isLarge(intent)) {
      largeIntents.remove(intent);
    } else if (unindexed.remove(intent)) {
      unindexedWriteCount -= intent.getWrites().size();
    } else {
      for (Write write : intent.getWrites()) {
        entriesByKey.computeIfPresent(
            write.key(),
            (_, entries) -> {
              entries.removeFirst();
              return entries.isEmpty() ? null : entries;
            });
      }
    }
    intent.notifyWaiters();
  }

  private NavigableMap<byte[], Deque<Entry>> getEntriesByKey() {
    while (!unindexed.isEmpty()) {
      Intent intent = unindexed.removeFirst();
      for (Write write : intent.getWrites()) {
        entriesByKey
            .computeIfAbsent(write.key(), _ -> new ArrayDeque<>(1))
            .addLast(new Entry(intent, write));
      }
    }
    unindexedWriteCount = 0;
    return entriesByKey;
  }

  /** Returns the indexed entries of {@code key}. At most a few intents stay unindexed. */
  private @Nullable Deque<Entry> findIndexedEntries(byte[] key) {
    return (Math.max(unindexed.size(), unindexedWriteCount) > MAX_UNINDEXED_WRITES
            ? getEntriesByKey()
            : entriesByKey)
        .get(key);
  }

  /** Returns the oldest intent on {@code key} that is not large, or null. */
  private @Nullable Intent findOldest(byte[] key) {
    Deque<Entry> entries = findIndexedEntries(key);
    if (entries != null) {
      return entries.getFirst().intent();
    }
    for (Intent intent : unindexed) {
      if (intent.findWrite(key) != null) {
        return intent;
      }
    }
    return null;
  }

  /** Returns an intent on {@code key} at or below {@code position}, or null. */
  public @Nullable Intent findBlocking(byte[] key, long position) {
    Intent oldest = findOldest(key);
    if (oldest != null && oldest.getPosition() <= position) {
      return oldest;
    }
    for (Intent intent : largeIntents) {
      if (intent.getPosition() <= position && intent.findWrite(key) != null) {
        return intent;
      }
    }
    return null;
  }

  /** Returns the first entry at or below {@code position} that a scan of {@code range} meets. */
  @Nullable Entry findBlocking(KeyRange range, boolean descending, long position) {
    return findBlocking(range, descending, intent -> intent.getPosition() <= position);
  }

  private @Nullable Entry findBlocking(
      KeyRange range, boolean descending, Predicate<Intent> isBlocking) {
    Entry first = null;
    for (Deque<Entry> entries : range.selectFrom(getEntriesByKey(), descending).values()) {
      if (isBlocking.test(entries.getFirst().intent())) {
        first = entries.getFirst();
        break;
      }
    }
    for (Intent intent : largeIntents) {
      KeyRange remaining =
          first == null ? range : range.getPartThrough(first.write().key(), descending);
      Write write = isBlocking.test(intent) ? intent.findFirstWrite(remaining, descending) : null;
      if (write != null) {
        first = new Entry(intent, write);
      }
    }
    return first;
  }

  /** Throws {@link Suspension} if {@code key} has an intent at or below {@code position}. */
  public void check(byte[] key, long position) {
    Intent intent = findBlocking(key, position);
    if (intent != null) {
      throw new Suspension.OnIntent(intent);
    }
  }

  /** Throws {@link Suspension} if {@code range} has an intent at or below {@code position}. */
  public void check(KeyRange range, long position) {
    Entry blocking = findBlocking(range, false, position);
    if (blocking != null) {
      throw new Suspension.OnIntent(blocking.intent());
    }
  }

  /** Returns {@code cursor}, made to throw {@link Suspension} once it reaches such an intent. */
  public Cursor guard(Cursor cursor, KeyRange range, boolean descending, long position) {
    return guard(cursor, range, descending, intent -> intent.getPosition() <= position);
  }

  /**
   * Like the other overload, for the oldest intent on each key if {@code isBlocking} accepts it.
   */
  public Cursor guard(
      Cursor cursor, KeyRange range, boolean descending, Predicate<Intent> isBlocking) {
    Entry blocking = findBlocking(range, descending, isBlocking);
    if (blocking == null) {
      return cursor;
    }
    return new ForwardingCursor(cursor) {
      @Override
      public boolean advance() {
        if (!super.advance()
            || range.getPartThrough(getKey(), descending).contains(blocking.write().key())) {
          throw new Suspension.OnIntent(blocking.intent());
        }
        return true;
      }
    };
  }

  /** Returns the write to {@code key} with the highest position, decided or not, or null. */
  public @Nullable Entry findLastWrite(byte[] key) {
    Deque<Entry> entries = getEntriesByKey().get(key);
    Entry last = entries == null ? null : entries.getLast();
    for (Intent intent : largeIntents) {
      Write write = intent.findWrite(key);
      if (write != null && (last == null || intent.getPosition() > last.intent().getPosition())) {
        last = new Entry(intent, write);
      }
    }
    return last;
  }

  /** Returns the newest write to {@code key} whose commit position is known, or null. */
  public @Nullable Entry findNewestDecided(byte[] key) {
    Entry newest = findNewestSmall(key);
    for (Intent intent : largeIntents) {
      // The commit positions of one key rise in log order.
      long newestPosition = newest == null ? Intent.UNDECIDED : newest.intent().getCommitPosition();
      Write write = intent.getCommitPosition() > newestPosition ? intent.findWrite(key) : null;
      if (write != null) {
        newest = new Entry(intent, write);
      }
    }
    return newest;
  }

  /** Returns, lazily and in the order of a scan, that write of each key in {@code range}. */
  public Stream<Entry> findNewestDecided(KeyRange range, boolean descending) {
    return Stream.iterate(
        findFirstDecided(range, descending),
        Objects::nonNull,
        entry -> findFirstDecided(range.getPartAfter(entry.write().key(), descending), descending));
  }

  private @Nullable Entry findFirstDecided(KeyRange range, boolean descending) {
    byte[] firstKey = null;
    for (byte[] key : range.selectFrom(getEntriesByKey(), descending).keySet()) {
      if (findNewestSmall(key) != null) {
        firstKey = key;
        break;
      }
    }
    for (Intent intent : largeIntents) {
      KeyRange remaining = firstKey == null ? range : range.getPartThrough(firstKey, descending);
      Write write = intent.findFirstWrite(remaining, descending);
      if (write != null && intent.getCommitPosition() != Intent.UNDECIDED) {
        firstKey = write.key();
      }
    }
    return firstKey == null ? null : findNewestDecided(firstKey);
  }

  /** Like {@link #findNewestDecided(byte[])}, among the intents that are not large. */
  private @Nullable Entry findNewestSmall(byte[] key) {
    Deque<Entry> entries = findIndexedEntries(key);
    for (Intent intent : unindexed.reversed()) {
      Write write = intent.getCommitPosition() == Intent.UNDECIDED ? null : intent.findWrite(key);
      if (write != null) {
        return new Entry(intent, write);
      }
    }
    if (entries != null) {
      for (Entry entry : entries.reversed()) {
        if (entry.intent().getCommitPosition() != Intent.UNDECIDED) {
          return entry;
        }
      }
    }
    return null;
  }
}
