package io.cellgate.workload.marketplace;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The size of a marketplace, and the part of it that one client machine owns. */
public final class Dataset {
  /** Rows per seller in {@code seller_balances}, so that payments rarely wait for one lock. */
  static final int BALANCE_STRIPE_COUNT = 32;

  private static final int BUYERS_PER_SELLER = 1000;
  private static final int MIN_SELLER_COUNT = 100;
  private static final int MIN_BUYER_COUNT = 1000;
  private static final int MIN_AMOUNT_CENTS = 100;
  private static final int MAX_AMOUNT_CENTS = 50_000;

  private final String database;
  private final int buyerCount;
  private final int sellerCount;
  private final int clientIndex;
  private final int clientCount;
  private final KeyDistribution rowKeys;
  private final KeyDistribution sellerKeys;

  public Dataset(int buyerCount, int clientIndex, int clientCount) {
    this(buyerCount, clientIndex, clientCount, KeySkew.ZIPF);
  }

  /** Describes {@code buyerCount} buyers and as many listings. */
  public Dataset(int buyerCount, int clientIndex, int clientCount, KeySkew skew) {
    if (buyerCount < MIN_BUYER_COUNT) {
      throw new IllegalArgumentException(
          "the buyer count must be at least %s, but is %s".formatted(MIN_BUYER_COUNT, buyerCount));
    }
    this.buyerCount = buyerCount;
    this.sellerCount = Math.max(MIN_SELLER_COUNT, buyerCount / BUYERS_PER_SELLER);
    if (clientCount < 1 || clientCount > sellerCount) {
      throw new IllegalArgumentException(
          "the client count must be from 1 to %s, but is %s".formatted(sellerCount, clientCount));
    }
    if (clientIndex < 0 || clientIndex >= clientCount) {
      throw new IllegalArgumentException(
          "the client index must be from 0 to %s, but is %s"
              .formatted(clientCount - 1, clientIndex));
    }
    this.clientIndex = clientIndex;
    this.clientCount = clientCount;
    // The size is in the name, so that datasets of different sizes never share rows.
    this.database = "cellgate_bench_" + buyerCount;
    this.rowKeys = new KeyDistribution(buyerCount, clientIndex, clientCount, skew);
    this.sellerKeys = new KeyDistribution(sellerCount, clientIndex, clientCount, skew);
  }

  public String getDatabase() {
    return database;
  }

  public String qualifyTable(String tableName) {
    return database + "." + tableName;
  }

  public int getBuyerCount() {
    return buyerCount;
  }

  public int getClientIndex() {
    return clientIndex;
  }

  public int getClientCount() {
    return clientCount;
  }

  int getSellerCount() {
    return sellerCount;
  }

  /** Returns the distribution of buyer ids, which listing ids follow too. */
  public KeyDistribution getRowKeys() {
    return rowKeys;
  }

  public KeyDistribution getSellerKeys() {
    return sellerKeys;
  }

  /** Derives an order from its id, so that no order needs to be remembered to be checked. */
  public Order createOrder(long orderId) {
    RandomGenerator random = new SplittableRandom(orderId);
    return new Order(
        orderId,
        rowKeys.drawKey(random),
        sellerKeys.drawKey(random),
        random.nextLong(MIN_AMOUNT_CENTS, MAX_AMOUNT_CENTS));
  }
}
