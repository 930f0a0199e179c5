package io.cellgate.workload.verify;

import io.cellgate.workload.verify.history.Step;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Chooses lists. They come in groups that span shards, so that readers meet the transactions that
 * they could split. A few groups are far busier than the rest, and a group is retired after a
 * number of appends, so that lists stay short. Thread-safe.
 */
final class KeySpace {
  static final int GROUP_SIZE = 8;

  private static final int APPENDS_PER_GROUP = 128;

  /** Operations that already hold a retired group still append to it. */
  private static final int MAX_ELEMENT_NUMBER = 999;

  /** The lists from {@code GROUP_SIZE * id} on. */
  static final class Group {
    private final long id;
    private final AtomicInteger appendCount = new AtomicInteger();

    private Group(long id) {
      this.id = id;
    }

    long getId() {
      return id;
    }

    /** Returns whether most of the lists probably do not exist yet. */
    boolean isNew() {
      return appendCount.get() < GROUP_SIZE / 2;
    }

    /** Returns appends of new elements to {@code keyCount} different lists. */
    List<Step.Row> createAppends(int keyCount, RandomGenerator random) {
      return drawKeys(id, keyCount, random).stream().map(this::createAppend).toList();
    }

    Step.Row createAppend(long key) {
      int number = appendCount.incrementAndGet();
      if (number > MAX_ELEMENT_NUMBER) {
        throw new IllegalStateException("group " + id + " has " + number + " appends");
      }
      return new Step.Row(key, Step.Row.formatElement(number));
    }

    boolean isFull() {
      return appendCount.get() >= APPENDS_PER_GROUP;
    }
  }

  private final Group[] activeGroups;
  private long groupCount;

  KeySpace(int activeGroupCount) {
    activeGroups = new Group[activeGroupCount];
    Arrays.setAll(activeGroups, _ -> createGroup());
  }

  synchronized Group createGroup() {
    return new Group(groupCount++);
  }

  synchronized Group drawActiveGroup(RandomGenerator random) {
    int index = (int) (Math.pow(random.nextDouble(), 2) * activeGroups.length);
    if (activeGroups[index].isFull()) {
      activeGroups[index] = createGroup();
    }
    return activeGroups[index];
  }

  /** Returns mostly an active group. Retired ones show damage to rows that have left memory. */
  synchronized long drawGroupToRead(RandomGenerator random) {
    return switch (random.nextInt(20)) {
      case 0 -> random.nextLong(groupCount);
      case 1 -> groupCount - 1 - random.nextInt(activeGroups.length);
      default -> drawActiveGroup(random).id;
    };
  }

  synchronized long getGroupCount() {
    return groupCount;
  }

  /** Returns {@code keyCount} different keys of a group, in random order. */
  static List<Long> drawKeys(long groupId, int keyCount, RandomGenerator random) {
    return random
        .longs(groupId * GROUP_SIZE, (groupId + 1) * GROUP_SIZE)
        .distinct()
        .limit(keyCount)
        .boxed()
        .toList();
  }

  static List<Long> listKeys(long firstGroupId, long groupCount) {
    return LongStream.range(firstGroupId * GROUP_SIZE, (firstGroupId + groupCount) * GROUP_SIZE)
        .boxed()
        .toList();
  }
}
