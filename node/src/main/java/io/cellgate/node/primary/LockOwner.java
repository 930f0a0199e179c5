package io.cellgate.node.primary;

import io.cellgate.node.state.Intent;
import io.cellgate.node.state.RangeLock;
import io.cellgate.transport.Connection;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The holder of a set of locks: an open transaction, and later its PREPARE. */
final class LockOwner {
  final TransactionId id;

  /** In the order of acquisition, like {@link #ranges}. */
  final List<byte[]> keys = new ArrayList<>();

  final List<RangeLock> ranges = new ArrayList<>(0);

  /** The size of {@link #keys}, and of the bounds of {@link #ranges}. */
  long keyBytes;

  /** The connection to the owner's router, or null once the owner can wait for nothing more. */
  @Nullable Connection connection;

  /** The writes of the owner's PREPARE, whose waiters are notified when it is resolved. */
  @Nullable Intent prepare;

  /** Whether the owner has ended. Its locks block nobody, although their removal takes steps. */
  boolean isReleased;

  LockOwner(TransactionId id, @Nullable Connection connection) {
    this.id = id;
    this.connection = connection;
  }
}
