package io.cellgate.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The recent versions of one key, oldest first. A hot key has thousands, so reads bisect. */
public final class VersionChain {
  final byte[] key;
  final int hash;

  /** Where {@link ChainIndex} holds this chain, once it has sorted it. */
  ChainIndex.@Nullable Leaf leaf;

  private Version[] versions;
  private int start;
  private int end = 1;

  VersionChain(Version firstVersion, int hash) {
    this.key = firstVersion.write().key();
    this.hash = hash;
    this.versions = new Version[] {firstVersion};
  }

  void add(Version version) {
    if (end == versions.length) {
      versions = Arrays.copyOfRange(versions, start, start + 2 * (end - start));
      end -= start;
      start = 0;
    }
    versions[end++] = version;
  }

  /** Drops the oldest version and returns whether any is left. */
  boolean removeOldest() {
    // Overwritten so that the chain does not keep the dropped value alive.
    versions[start++] = versions[end - 1];
    return start < end;
  }

  public Version getNewest() {
    return versions[end - 1];
  }

  /** Returns the newest version at or below {@code position}, or null if all are above it. */
  public @Nullable Version findAt(long position) {
    int index = findIndexAbove(position);
    return index == start ? null : versions[index - 1];
  }

  /** Returns the oldest version above {@code position}, or null if there is none. */
  public @Nullable Version findAbove(long position) {
    int index = findIndexAbove(position);
    return index == end ? null : versions[index];
  }

  private int findIndexAbove(long position) {
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (versions[middle].commitPosition() <= position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
