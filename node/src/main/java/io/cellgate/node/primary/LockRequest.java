package io.cellgate.node.primary;

import io.cellgate.core.shard.LockMode;

/**
 * An access to one key that other transactions' locks can block. In mode GAP it only checks for an
 * uncommitted write.
 *
 * @param inserts whether it may create the key, which any range lock forbids
 */
record LockRequest(byte[] key, LockMode mode, boolean inserts) {
  LockRequest(byte[] key, LockMode mode) {
    this(key, mode, false);
  }

  boolean conflictsWithKeyLock(LockMode heldMode) {
    return mode == LockMode.EXCLUSIVE || heldMode == LockMode.EXCLUSIVE;
  }

  boolean conflictsWithRangeLock(LockMode heldMode) {
    return inserts
        || (mode != LockMode.GAP && heldMode != LockMode.GAP && conflictsWithKeyLock(heldMode));
  }
}
