package io.cellgate.workload.check;

import io.cellgate.workload.marketplace.Order;
import io.cellgate.workload.marketplace.OrderEvent;
import org.jspecify.annotations.Nullable;

/** One attempt to write an {@link OrderEvent}. No event is attempted twice for one order. */
public final class OrderWrite {
  private final OrderEvent event;
  private final Order order;
  private volatile @Nullable Long acknowledgementTimeNanos;

  OrderWrite(OrderEvent event, Order order) {
    this.event = event;
    this.order = order;
  }

  public OrderEvent getEvent() {
    return event;
  }

  public Order getOrder() {
    return order;
  }

  @Nullable Long getAcknowledgementTimeNanos() {
    return acknowledgementTimeNanos;
  }

  void setAcknowledgementTimeNanos(long timeNanos) {
    acknowledgementTimeNanos = timeNanos;
  }

  @Override
  public String toString() {
    return event + " of " + order;
  }
}
