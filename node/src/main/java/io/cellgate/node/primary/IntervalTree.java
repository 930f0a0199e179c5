package io.cellgate.node.primary;

import static io.cellgate.core.shard.KeyRange.KEY_ORDER;

import io.cellgate.core.shard.KeyRange;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the ranges that contain a key, and stores each once. It is a treap ordered by start. */
final class IntervalTree<V> {
  /** A range with its value. Entries with equal starts keep the order of their insertion. */
  static final class Entry<V> {
    final KeyRange range;
    final V value;
    private final long sequence;
    private final int priority;
    private @Nullable Entry<V> left;
    private @Nullable Entry<V> right;

    /** The highest end in this subtree. */
    private byte[] maxEnd;

    private Entry(KeyRange range, V value, long sequence, int priority) {
      this.range = range;
      this.value = value;
      this.sequence = sequence;
      this.priority = priority;
      this.maxEnd = range.end();
    }

    private boolean precedes(Entry<V> other) {
      int order = KEY_ORDER.compare(range.start(), other.range.start());
      return order != 0 ? order < 0 : sequence < other.sequence;
    }

    private Entry<V> setChildren(@Nullable Entry<V> newLeft, @Nullable Entry<V> newRight) {
      left = newLeft;
      right = newRight;
      maxEnd = getMaxEnd(newLeft, getMaxEnd(newRight, range.end()));
      return this;
    }

    private byte[] getMaxEnd(@Nullable Entry<V> child, byte[] end) {
      return child != null && KEY_ORDER.compare(child.maxEnd, end) > 0 ? child.maxEnd : end;
    }
  }

  private final SplittableRandom priorities = new SplittableRandom(0);
  private @Nullable Entry<V> root;
  private long lastSequence;
  private int size;

  Entry<V> add(KeyRange range, V value) {
    Entry<V> entry = new Entry<>(range, value, ++lastSequence, priorities.nextInt());
    root = insertEntry(root, entry);
    size++;
    return entry;
  }

  /** {@code entry} must be in this tree. */
  void remove(Entry<V> entry) {
    root = removeEntry(root, entry);
    size--;
  }

  int getSize() {
    return size;
  }

  /**
   * Passes the value of each range that contains {@code key} to {@code visitor}, in order, until
   * that returns false. Returns false if it did.
   */
  boolean visitContaining(byte[] key, Predicate<V> visitor) {
    return visitContaining(root, key, visitor);
  }

  private boolean visitContaining(@Nullable Entry<V> subtree, byte[] key, Predicate<V> visitor) {
    if (subtree == null || KEY_ORDER.compare(subtree.maxEnd, key) <= 0) {
      return true;
    }
    if (!visitContaining(subtree.left, key, visitor)) {
      return false;
    }
    return KEY_ORDER.compare(subtree.range.start(), key) > 0
        || ((!subtree.range.contains(key) || visitor.test(subtree.value))
            && visitContaining(subtree.right, key, visitor));
  }

  private Entry<V> insertEntry(@Nullable Entry<V> subtree, Entry<V> entry) {
    if (subtree == null) {
      return entry;
    }
    if (entry.precedes(subtree)) {
      Entry<V> child = insertEntry(subtree.left, entry);
      return child.priority > subtree.priority
          ? child.setChildren(child.left, subtree.setChildren(child.right, subtree.right))
          : subtree.setChildren(child, subtree.right);
    }
    Entry<V> child = insertEntry(subtree.right, entry);
    return child.priority > subtree.priority
        ? child.setChildren(subtree.setChildren(subtree.left, child.left), child.right)
        : subtree.setChildren(subtree.left, child);
  }

  private @Nullable Entry<V> removeEntry(@Nullable Entry<V> subtree, Entry<V> entry) {
    if (subtree == null) {
      throw new IllegalArgumentException("entry " + entry.sequence + " is not in the tree");
    }
    if (subtree.equals(entry)) {
      return joinSubtrees(entry.left, entry.right);
    }
    return entry.precedes(subtree)
        ? subtree.setChildren(removeEntry(subtree.left, entry), subtree.right)
        : subtree.setChildren(subtree.left, removeEntry(subtree.right, entry));
  }

  private @Nullable Entry<V> joinSubtrees(@Nullable Entry<V> lower, @Nullable Entry<V> upper) {
    if (lower == null || upper == null) {
      return lower == null ? upper : lower;
    }
    return lower.priority > upper.priority
        ? lower.setChildren(lower.left, joinSubtrees(lower.right, upper))
        : upper.setChildren(joinSubtrees(lower, upper.left), upper.right);
  }
}
