package io.cellgate.node.service;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** A set that evicts its oldest key beyond {@code maxKeyCount}. */
public final class RecentKeySet {
  private final SequencedSet<Object> keys = new LinkedHashSet<>();
  private final int maxKeyCount;

  RecentKeySet(int maxKeyCount) {
    this.maxKeyCount = maxKeyCount;
  }

  public void addKey(Object key) {
    keys.add(key);
    if (keys.size() > maxKeyCount) {
      keys.removeFirst();
    }
  }

  public boolean containsKey(Object key) {
    return keys.contains(key);
  }

  public boolean removeKey(Object key) {
    return keys.remove(key);
  }
}
