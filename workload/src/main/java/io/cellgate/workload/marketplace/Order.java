package io.cellgate.workload.marketplace;

import java.sql.ResultSet;
import java.sql.SQLException;

/** The columns of a row in any {@link OrderTable}. */
public record Order(long orderId, long buyerId, long sellerId, long amountCents) {
  static final String COLUMNS = "order_id, buyer_id, seller_id, amount_cents";

  static Order mapRow(ResultSet row) throws SQLException {
    return new Order(row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4));
  }

  int getBalanceStripe() {
    return Math.floorMod(orderId, Dataset.BALANCE_STRIPE_COUNT);
  }
}
