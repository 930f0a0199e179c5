package io.cellgate.storage;

import io.cellgate.core.codec.ByteKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Version chains by key, with linear probing. Most reads find no chain, which costs them one cache
 * miss here.
 */
final class ChainTable {
  private static final int MIN_CAPACITY = 16;

  /** Bounds the time of a resize. The consecutive keys of a bulk write gain nothing here. */
  static final int MAX_SIZE = 8192;

  /** A slot is empty if its hash is 0. */
  private int[] hashes = new int[MIN_CAPACITY];

  private VersionChain[] chains = new VersionChain[MIN_CAPACITY];
  private int size;

  /** Returns a hash of {@code key} that is never 0. */
  static int computeHash(byte[] key) {
    return ByteKey.computeHash(key) | Integer.MIN_VALUE;
  }

  @Nullable VersionChain find(byte[] key, int hash) {
    int mask = hashes.length - 1;
    for (int slot = hash & mask; hashes[slot] != 0; slot = (slot + 1) & mask) {
      if (hashes[slot] == hash && Arrays.equals(chains[slot].key, key)) {
        return chains[slot];
      }
    }
    return null;
  }

  /** Adds {@code chain}, whose key has none yet, unless the table is full. */
  boolean tryAdd(VersionChain chain) {
    if (size == MAX_SIZE) {
      return false;
    }
    if (++size > hashes.length / 2) {
      resize(2 * hashes.length);
    }
    insert(chain, chain.hash);
    return true;
  }

  /** Returns whether the table had {@code chain}. */
  boolean remove(VersionChain chain) {
    int mask = hashes.length - 1;
    int gap = chain.hash & mask;
    while (!chain.equals(chains[gap])) {
      if (hashes[gap] == 0) {
        return false;
      }
      gap = (gap + 1) & mask;
    }
    // Each later entry moves into the gap, unless its own slot lies between the two.
    for (int slot = (gap + 1) & mask; hashes[slot] != 0; slot = (slot + 1) & mask) {
      if (((slot - hashes[slot]) & mask) >= ((slot - gap) & mask)) {
        hashes[gap] = hashes[slot];
        chains[gap] = chains[slot];
        gap = slot;
      }
    }
    hashes[gap] = 0;
    Arrays.fill(chains, gap, gap + 1, null);
    if (--size < hashes.length / 16 && hashes.length > MIN_CAPACITY) {
      resize(hashes.length / 2);
    }
    return true;
  }

  private void insert(VersionChain chain, int hash) {
    int mask = hashes.length - 1;
    int slot = hash & mask;
    while (hashes[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    hashes[slot] = hash;
    chains[slot] = chain;
  }

  private void resize(int capacity) {
    int[] oldHashes = hashes;
    VersionChain[] oldChains = chains;
    hashes = new int[capacity];
    chains = new VersionChain[capacity];
    for (int slot = 0; slot < oldHashes.length; slot++) {
      if (oldHashes[slot] != 0) {
        insert(oldChains[slot], oldHashes[slot]);
      }
    }
  }
}
