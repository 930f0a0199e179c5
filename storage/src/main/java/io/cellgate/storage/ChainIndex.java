package io.cellgate.storage;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.shard.KeyRange;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Version chains by key and in key order. The order is kept in sorted leaves under a tree, where a
 * search costs mostly cache misses. So a new chain enters it only when a scan needs that,
 * consecutive keys reuse their leaf, and a removal starts at the chain's leaf. See
 * journal/query-execution.md and journal/node-cpu.md.
 */
final class ChainIndex {
  private static final int LEAF_CAPACITY = 32;

  /** Bounds the work of the next scan, to about 0.5 ms. */
  private static final int MAX_UNSORTED_CHAINS = 1024;

  private static final byte[] LOWEST_KEY = new byte[0];

  /** The keys from {@code start} up to the next leaf's. Only the first leaf can be empty. */
  static final class Leaf {
    private final byte[] start;
    private final byte[][] keys = new byte[LEAF_CAPACITY][];
    private final VersionChain[] chains = new VersionChain[LEAF_CAPACITY];
    private int size;
    private @Nullable Leaf previous;
    private @Nullable Leaf next;

    private Leaf(byte[] start) {
      this.start = start;
    }

    private boolean covers(byte[] key) {
      return Arrays.compareUnsigned(start, key) <= 0
          && (next == null || Arrays.compareUnsigned(key, next.start) < 0);
    }

    /** Returns what {@link Arrays#binarySearch} does. */
    private int searchKey(byte[] key) {
      return Arrays.binarySearch(keys, 0, size, key, KeyRange.KEY_ORDER);
    }

    private void copyEntries(int fromIndex, Leaf target, int targetIndex) {
      System.arraycopy(keys, fromIndex, target.keys, targetIndex, size - fromIndex);
      System.arraycopy(chains, fromIndex, target.chains, targetIndex, size - fromIndex);
    }

    private void truncateTo(int newSize) {
      Arrays.fill(keys, newSize, size, null);
      Arrays.fill(chains, newSize, size, null);
      size = newSize;
    }

    private void linkTo(@Nullable Leaf successor) {
      next = successor;
      if (successor != null) {
        successor.previous = this;
      }
    }
  }

  private final NavigableMap<byte[], Leaf> leavesByStart = new TreeMap<>(KeyRange.KEY_ORDER);
  private final ChainTable chainsByKey = new ChainTable();

  /** The chains that have no leaf, oldest first. */
  private final Deque<VersionChain> unsorted = new ArrayDeque<>();

  private final Leaf firstLeaf = new Leaf(LOWEST_KEY);
  private Leaf lastUsedLeaf = firstLeaf;

  /** The chains that only the tree has, because {@link #chainsByKey} was full. */
  private int unhashedCount;

  ChainIndex() {
    leavesByStart.put(LOWEST_KEY, firstLeaf);
  }

  @Nullable VersionChain findChain(byte[] key) {
    return findChain(key, ChainTable.computeHash(key));
  }

  private @Nullable VersionChain findChain(byte[] key, int hash) {
    VersionChain chain = chainsByKey.find(key, hash);
    if (chain != null || unhashedCount == 0) {
      return chain;
    }
    Leaf leaf = findLeaf(key);
    int index = leaf.searchKey(key);
    return index < 0 ? null : leaf.chains[index];
  }

  /** Appends {@code version} to the chain of its key, and returns that chain. */
  VersionChain addVersion(Version version) {
    int hash = ChainTable.computeHash(version.write().key());
    VersionChain chain = findChain(version.write().key(), hash);
    if (chain != null) {
      chain.add(version);
      return chain;
    }
    chain = new VersionChain(version, hash);
    if (chainsByKey.tryAdd(chain)) {
      unsorted.addLast(chain);
      sortChains(MAX_UNSORTED_CHAINS);
    } else {
      unhashedCount++;
      insertChain(chain);
    }
    return chain;
  }

  /** Sorts the oldest unsorted chains, until {@code remainingCount} are left. */
  private void sortChains(int remainingCount) {
    while (unsorted.size() > remainingCount) {
      insertChain(unsorted.removeFirst());
    }
  }

  private void insertChain(VersionChain chain) {
    Leaf leaf = findLeaf(chain.key);
    if (leaf.size == LEAF_CAPACITY) {
      splitLeaf(leaf);
      leaf = findLeaf(chain.key);
    }
    int index = ~leaf.searchKey(chain.key);
    leaf.copyEntries(index, leaf, index + 1);
    leaf.size++;
    leaf.keys[index] = chain.key;
    leaf.chains[index] = chain;
    chain.leaf = leaf;
  }

  /** Drops the oldest version of {@code chain}, and the chain with its last version. */
  void removeOldestVersion(VersionChain chain) {
    if (chain.removeOldest()) {
      return;
    }
    unhashedCount -= chainsByKey.remove(chain) ? 0 : 1;
    Leaf leaf = chain.leaf;
    if (leaf == null) {
      // Versions leave in log order, so the chains before it are the few with further versions.
      while (!chain.equals(unsorted.getFirst())) {
        sortChains(unsorted.size() - 1);
      }
      unsorted.removeFirst();
      return;
    }
    int index = Arrays.asList(leaf.chains).indexOf(chain);
    leaf.copyEntries(index + 1, leaf, index);
    leaf.truncateTo(leaf.size - 1);
    if (leaf.size == 0 && leaf.previous != null) {
      leavesByStart.remove(leaf.start);
      leaf.previous.linkTo(leaf.next);
      lastUsedLeaf = leaf.previous;
    }
  }

  /** The index must not change while the result is in use. */
  Iterator<VersionChain> iterateChains(KeyRange range, boolean descending) {
    if (range.isEmpty()) {
      return Collections.emptyIterator();
    }
    sortChains(0);
    Position start = findCeiling(range.start());
    Position end = findCeiling(range.end());
    return descending ? new ChainIterator(end, start, true) : new ChainIterator(start, end, false);
  }

  Iterator<VersionChain> iterateAllChains() {
    sortChains(0);
    Leaf lastLeaf = leavesByStart.lastEntry().getValue();
    return new ChainIterator(
        new Position(firstLeaf, 0), new Position(lastLeaf, lastLeaf.size), false);
  }

  private Leaf findLeaf(byte[] key) {
    if (!lastUsedLeaf.covers(key)) {
      lastUsedLeaf = requireNonNull(leavesByStart.floorEntry(key)).getValue();
    }
    return lastUsedLeaf;
  }

  private Position findCeiling(byte[] key) {
    Leaf leaf = findLeaf(key);
    int index = leaf.searchKey(key);
    return new Position(leaf, index < 0 ? ~index : index);
  }

  private void splitLeaf(Leaf lower) {
    int middle = LEAF_CAPACITY / 2;
    Leaf upper = new Leaf(lower.keys[middle]);
    lower.copyEntries(middle, upper, 0);
    upper.size = lower.size - middle;
    lower.truncateTo(middle);
    for (int index = 0; index < upper.size; index++) {
      upper.chains[index].leaf = upper;
    }
    upper.linkTo(lower.next);
    lower.linkTo(upper);
    leavesByStart.put(upper.start, upper);
  }

  /** The gap before entry {@code index}, which is at most the size of {@code leaf}. */
  private record Position(Leaf leaf, int index) {}

  private static final class ChainIterator implements Iterator<VersionChain> {
    private final Position last;
    private final boolean descending;
    private Leaf leaf;
    private int index;

    ChainIterator(Position first, Position last, boolean descending) {
      this.leaf = first.leaf;
      this.index = first.index;
      this.last = last;
      this.descending = descending;
    }

    @Override
    public boolean hasNext() {
      while (!leaf.equals(last.leaf)) {
        if (index != (descending ? 0 : leaf.size)) {
          return true;
        }
        leaf = requireNonNull(descending ? leaf.previous : leaf.next);
        index = descending ? leaf.size : 0;
      }
      return index != last.index;
    }

    @Override
    public VersionChain next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return leaf.chains[descending ? --index : index++];
    }
  }
}
