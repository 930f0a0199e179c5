package io.cellgate.workload.marketplace;

import java.util.List;

/** A write in the life of an order. It inserts one row into each of its tables, atomically. */
@SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
public enum OrderEvent {
  PLACEMENT(0, List.of(OrderTable.ORDERS)),
  PAYMENT(1, List.of(OrderTable.PAYMENTS, OrderTable.SELLER_CREDITS)),
  REFUND(-1, List.of(OrderTable.REFUNDS, OrderTable.SELLER_DEBITS));

  private final int balanceSign;
  private final List<OrderTable> tables;

  OrderEvent(int balanceSign, List<OrderTable> tables) {
    this.balanceSign = balanceSign;
    this.tables = tables;
  }

  /** Returns the buyer's table, then the seller's table if there is one. */
  public List<OrderTable> getTables() {
    return tables;
  }

  long getBalanceChange(Order order) {
    return balanceSign * order.amountCents();
  }
}
