package io.cellgate.node.primary;

import io.cellgate.core.shard.LockMode;

/**
 * An access to one key that other transactions' locks can block. In mode GAP it only checks for an
 * uncommitted write.
 *
 * @param inserts whether it may create the key, which any range lock forbids
 * @param checksGap whether the key is absent or an index entry, so that no range lock on it
 *     conflicts; {@code mode} is then the lock that its row would need
 */
record LockRequest(byte[] key, LockMode mode, boolean inserts, boolean checksGap) {
  LockRequest(byte[] key, LockMode mode, boolean inserts) {
    this(key, mode, inserts, mode == LockMode.GAP);
  }

  LockRequest(byte[] key, LockMode mode) {
    this(key, mode, false);
  }

  boolean conflictsWithKeyLock(LockMode heldMode) {
    return mode == LockMode.EXCLUSIVE || heldMode == LockMode.EXCLUSIVE;
  }

  boolean conflictsWithRangeLock(LockMode heldMode) {
    return inserts || (!checksGap && heldMode != LockMode.GAP && conflictsWithKeyLock(heldMode));
  }

  /** A gap lock must not overtake an insert, which a series of them could block forever. */
  boolean conflictsWithWaiter(LockRequest waiting) {
    return mode == LockMode.GAP ? waiting.inserts : conflictsWithKeyLock(waiting.mode);
  }
}
