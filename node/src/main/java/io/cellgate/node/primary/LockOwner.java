package io.cellgate.node.primary;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.node.state.Intent;
import io.cellgate.node.state.RangeLock;
import io.cellgate.transport.Connection;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The holder of a set of locks: an open transaction, and later its PREPARE. */
final class LockOwner {
  final TransactionId id;

  /** In the order of acquisition, like {@link #ranges}. */
  final List<byte[]> keys = new ArrayList<>();

  /** Those of {@link #keys} that are not locked exclusively, or null if there never was one. */
  private @Nullable Set<ByteKey> sharedKeys;

  final List<RangeLock> ranges = new ArrayList<>(0);

  /** The size of {@link #keys}, and of the bounds of {@link #ranges}. */
  long keyBytes;

  /** The connection to the owner's router, or null once the owner can wait for nothing more. */
  @Nullable Connection connection;

  /** The writes of the owner's PREPARE, whose waiters are notified when it is resolved. */
  @Nullable Intent prepare;

  /** Whether the owner has ended. Its locks block nobody, although their removal takes steps. */
  boolean isReleased;

  /** Whether this is a {@link RowReservation}, which yields to the transaction of the same id. */
  boolean isReservation;

  /** Whether a deadlock probe has shown that another transaction waits for the owner. */
  boolean blocksOthers;

  LockOwner(TransactionId id, @Nullable Connection connection) {
    this.id = id;
    this.connection = connection;
  }

  boolean isReservationOf(LockOwner other) {
    return isReservation && id.equals(other.id);
  }

  boolean hasOnlySharedLock(byte[] key) {
    return sharedKeys != null && sharedKeys.contains(new ByteKey(key));
  }

  void addSharedKey(byte[] key) {
    if (sharedKeys == null) {
      sharedKeys = new HashSet<>();
    }
    sharedKeys.add(new ByteKey(key));
  }

  /** Returns whether the owner had a shared lock on {@code key}. */
  boolean removeSharedKey(byte[] key) {
    return sharedKeys != null && sharedKeys.remove(new ByteKey(key));
  }
}
