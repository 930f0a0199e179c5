package io.cellgate.workload.bench;

import static java.util.Objects.requireNonNull;

import io.cellgate.workload.check.OrderWrite;
import io.cellgate.workload.client.RouterAddress;
import io.cellgate.workload.marketplace.Order;
import io.cellgate.workload.marketplace.OrderEvent;
import io.cellgate.workload.marketplace.VersionedTable;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The writes that later requests refer to. Fixed size, and thread-safe. */
final class RecentWrites {
  private static final int ORDER_QUEUE_CAPACITY = 1024;

  /** An acknowledged update that produced {@code minVersion} or a later version. */
  record Update(
      RouterAddress router, VersionedTable table, long key, int minVersion, String token) {}

  private final Queue<Order> unpaidOrders = new ArrayBlockingQueue<>(ORDER_QUEUE_CAPACITY);
  private final Queue<Order> paidOrders = new ArrayBlockingQueue<>(ORDER_QUEUE_CAPACITY);
  private final AtomicReferenceArray<@Nullable OrderWrite> crossShardWrites;
  private final AtomicLong crossShardWriteCount = new AtomicLong();
  private volatile @Nullable Update latestUpdate;

  /** The latest update through a different router than that of {@link #latestUpdate}. */
  private volatile @Nullable Update latestUpdateElsewhere;

  /** Remembers the last {@code crossShardCapacity} cross-shard writes. */
  RecentWrites(int crossShardCapacity) {
    this.crossShardWrites = new AtomicReferenceArray<>(crossShardCapacity);
  }

  synchronized void addUpdate(Update update) {
    Update previous = latestUpdate;
    if (previous != null && !previous.router().equals(update.router())) {
      latestUpdateElsewhere = previous;
    }
    latestUpdate = update;
  }

  /** Returns the latest update through another router, or else the latest through any. */
  Update getUpdateForReader(RouterAddress router) {
    Update latest = requireNonNull(latestUpdate, "latestUpdate");
    Update elsewhere = latestUpdateElsewhere;
    return latest.router().equals(router) && elsewhere != null ? elsewhere : latest;
  }

  /** Call before sending the write, so that readers look for it while it commits. */
  synchronized void addCrossShardWrite(OrderWrite write) {
    crossShardWrites.set((int) (crossShardWriteCount.get() % crossShardWrites.length()), write);
    crossShardWriteCount.incrementAndGet();
  }

  OrderWrite drawCrossShardWrite(RandomGenerator random) {
    int size = (int) Math.min(crossShardWriteCount.get(), crossShardWrites.length());
    return requireNonNull(crossShardWrites.get(random.nextInt(size)));
  }

  /** Offers an order to its next event. When the queue is full, the order gets no next event. */
  void addAcknowledgedOrder(OrderEvent event, Order order) {
    switch (event) {
      case PLACEMENT -> unpaidOrders.offer(order);
      case PAYMENT -> paidOrders.offer(order);
      case REFUND -> {}
    }
  }

  @Nullable Order pollUnpaidOrder() {
    return unpaidOrders.poll();
  }

  @Nullable Order pollPaidOrder() {
    return paidOrders.poll();
  }
}
