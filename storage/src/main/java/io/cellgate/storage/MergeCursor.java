package io.cellgate.storage;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A base cursor with newer writes laid over it. Both inputs have the same key order. */
public final class MergeCursor implements Cursor {
  /** The overlay's keys without a row that one {@link #advance} passes, if it is bounded. */
  static final int MAX_SKIPPED_KEYS = 32;

  /** An overlay write with this value, by identity, changes nothing. The cursor can stop at it. */
  static final byte[] UNCHANGED = new byte[0];

  private final Cursor base;
  private final Supplier<@Nullable Write> overlay;
  private final int direction;
  private boolean baseConsumed = true;
  private boolean baseHasEntry;
  private boolean stopsAtTombstones;
  private @Nullable Write nextWrite;
  private @Nullable Write currentWrite;

  private MergeCursor(
      Cursor base, Write firstWrite, Supplier<@Nullable Write> overlay, boolean descending) {
    this.nextWrite = firstWrite;
    this.base = base;
    this.overlay = overlay;
    this.direction = descending ? -1 : 1;
  }

  /** Lays the writes that {@code overlay} returns, up to its first null, over {@code base}. */
  static Cursor merge(Cursor base, Supplier<@Nullable Write> overlay, boolean descending) {
    Write firstWrite = overlay.get();
    return firstWrite == null ? base : new MergeCursor(base, firstWrite, overlay, descending);
  }

  /** Lays the part of {@code writes} that is in {@code range} over {@code base}. */
  public static Cursor merge(
      Cursor base, NavigableMap<byte[], Write> writes, KeyRange range, boolean descending) {
    return merge(base, range.selectFrom(writes, descending).values(), descending);
  }

  /** Lays {@code writes}, which are in the order of the scan, over {@code base}. */
  public static Cursor merge(Cursor base, Iterable<Write> writes, boolean descending) {
    Iterator<Write> remaining = writes.iterator();
    return merge(base, () -> remaining.hasNext() ? remaining.next() : null, descending);
  }

  /**
   * Lays {@code overlays}, which share no key, over {@code base}. One cursor for each would cost a
   * stack frame and a comparison for each overlay in every step.
   */
  public static Cursor mergeAll(Cursor base, List<List<Write>> overlays, boolean descending) {
    record Head(Write write, Iterator<Write> remaining) {}
    Comparator<Head> order = Comparator.comparing(head -> head.write().key(), KeyRange.KEY_ORDER);
    PriorityQueue<Head> heads = new PriorityQueue<>(descending ? order.reversed() : order);
    Consumer<Iterator<Write>> addHead =
        remaining -> {
          if (remaining.hasNext()) {
            heads.add(new Head(remaining.next(), remaining));
          }
        };
    overlays.forEach(writes -> addHead.accept(writes.iterator()));
    Supplier<@Nullable Write> overlay =
        () -> {
          Head head = heads.poll();
          if (head == null) {
            return null;
          }
          addHead.accept(head.remaining());
          return head.write();
        };
    return merge(base, overlay, descending);
  }

  @Override
  public boolean advance() {
    for (int skippedCount = 1; ; skippedCount++) {
      if (baseConsumed) {
        baseHasEntry = base.advance();
        baseConsumed = false;
      }
      Write write = nextWrite;
      int order =
          write == null
              ? -1
              : baseHasEntry ? direction * Arrays.compareUnsigned(base.getKey(), write.key()) : 1;
      if (write == null || order < 0) {
        currentWrite = null;
        baseConsumed = baseHasEntry;
        return baseHasEntry;
      }
      baseConsumed = order == 0;
      currentWrite = write;
      nextWrite = overlay.get();
      boolean isUnchanged = isUnchanged(write);
      if (isUnchanged && order == 0) {
        currentWrite = null;
        return true;
      }
      boolean isSkipExhausted =
          isUnchanged || skippedCount >= MAX_SKIPPED_KEYS || (order == 0 && base.isTombstone());
      if (!isTombstone() || (stopsAtTombstones && isSkipExhausted)) {
        return true;
      }
    }
  }

  @Override
  public void stopAtTombstones() {
    stopsAtTombstones = true;
    base.stopAtTombstones();
  }

  @Override
  public boolean isTombstone() {
    Write write = currentWrite;
    return write == null ? base.isTombstone() : write.value() == null || isUnchanged(write);
  }

  @SuppressWarnings("ReferenceEquality") // An empty value is a row.
  private static boolean isUnchanged(Write write) {
    return write.value() == UNCHANGED;
  }

  @Override
  public byte[] getKey() {
    return currentWrite == null ? base.getKey() : currentWrite.key();
  }

  @Override
  public byte[] getValue() {
    return currentWrite == null ? base.getValue() : requireNonNull(currentWrite.value());
  }

  @Override
  public void close() {
    base.close();
  }
}
