package io.cellgate.workload.marketplace;

import java.util.Locale;

/** The append-only tables. Each holds at most one row per order. */
public enum OrderTable {
  ORDERS(false),
  PAYMENTS(false),
  REFUNDS(false),
  SELLER_CREDITS(true),
  SELLER_DEBITS(true);

  private final boolean shardedBySeller;

  OrderTable(boolean shardedBySeller) {
    this.shardedBySeller = shardedBySeller;
  }

  public String getTableName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public KeyDistribution getShardKeys(Dataset dataset) {
    return shardedBySeller ? dataset.getSellerKeys() : dataset.getRowKeys();
  }

  String getShardKeyColumn() {
    return shardedBySeller ? "seller_id" : "buyer_id";
  }

  long getShardKey(Order order) {
    return shardedBySeller ? order.sellerId() : order.buyerId();
  }
}
