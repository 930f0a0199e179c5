package io.cellgate.node;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.transport.protocol.ReplicaRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.LongStream;

/** The snapshots of transactions that may come to this replica later, as routers announce them. */
final class HistoryLeases {
  static final long LEASE_NANOS = 4 * ReplicaRequest.RetainHistory.INTERVAL_NANOS;
  private static final int MAX_LEASES = 16_384;

  private record Lease(long snapshot, long expiryNanoTime) {}

  private final EventLoop loop;
  private final Deque<Lease> leases = new ArrayDeque<>();

  HistoryLeases(EventLoop loop) {
    this.loop = loop;
  }

  void add(long snapshot) {
    if (leases.size() == MAX_LEASES) {
      leases.removeFirst();
    }
    leases.addLast(new Lease(snapshot, loop.nanoTime() + LEASE_NANOS));
  }

  LongStream getSnapshots() {
    while (!leases.isEmpty() && leases.getFirst().expiryNanoTime() - loop.nanoTime() < 0) {
      leases.removeFirst();
    }
    return leases.stream().mapToLong(Lease::snapshot);
  }
}
