package io.cellgate.core.shard;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads current rows, and waits for uncommitted changes and inserts. The snapshot moves forward to
 * cover what it returns.
 *
 * <p>REPEATABLE READ and SERIALIZABLE lock everything that is visited, absent keys included. READ
 * COMMITTED locks only what is passed to {@link #lockRow}.
 */
public interface LockingReader {
  byte @Nullable [] get(byte[] key, Locking locking);

  /** Only the part of {@code range} that the cursor passes is locked. */
  Cursor scan(KeyRange range, boolean descending, Locking locking);

  /**
   * Like {@link #scan(KeyRange, boolean, Locking)}, for {@link
   * Locking.WaitPolicy#WAIT_IF_MATCHING}.
   *
   * @param mayMatch false only for a stored row that cannot satisfy the statement's conditions
   */
  default Cursor scan(
      KeyRange range, boolean descending, Locking locking, Predicate<byte[]> mayMatch) {
    return scan(range, descending, locking);
  }

  /**
   * Must be called for each row from {@link #get} or {@link #scan} that satisfies the statement's
   * conditions, before it is used. Returns false if SKIP LOCKED leaves the row out.
   */
  boolean lockRow(byte[] key, Locking locking);

  /**
   * Declares that this call only checks constraints and writes. At READ COMMITTED its locks then do
   * not move the snapshot past what their previous holders have committed to other keys.
   */
  default void ignorePreviousHolders() {}

  /** Assigns the row locks that follow to {@code scanKey}, for {@link #unlockSurplus}. */
  void setScanKey(byte[] scanKey);

  /**
   * Releases the running statement's locks on {@code range}, and the row locks that only scan keys
   * in {@code range} have used.
   */
  void unlockSurplus(KeyRange range);
}
