package io.cellgate.workload.bench;

import io.cellgate.workload.report.RequestClass;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The marketplace's request mix. A read is one SELECT statement. */
final class Mix {
  static final List<RequestClass> CLASSES =
      List.of(
          RequestClass.POINT_READ,
          RequestClass.READ_TRANSACTION,
          RequestClass.TOKEN_READ,
          RequestClass.SINGLE_SHARD_WRITE,
          RequestClass.CROSS_SHARD_WRITE);

  /** The two rows of a cross-shard transaction, which every read-only transaction reads. */
  static final int MIN_TRANSACTION_KEY_COUNT = 2;

  /** One for each of those two rows, one for a buyer, and one for any number of listings. */
  private static final int MAX_TRANSACTION_SELECT_COUNT = 4;

  private static final int MAX_TRANSACTION_KEY_COUNT = 1000;
  private static final int MEDIAN_TRANSACTION_KEY_COUNT = 4;

  /** The log-normal shape that puts about one transaction in 1,800 past 200 keys. */
  private static final double KEY_COUNT_SIGMA = 1.2;

  private static final double TRANSACTION_SHARE_OF_READ_REQUESTS = 0.1;
  private static final double TOKEN_SHARE_OF_READS = 0.1;
  private static final double CROSS_SHARD_SHARE_OF_WRITES = 0.03;
  private static final double MEAN_TRANSACTION_SELECT_COUNT = estimateTransactionSelectCount();

  private Mix() {}

  /** Returns the requests per second of {@code requestClass} at {@code readRate} reads/s. */
  static double getRate(
      RequestClass requestClass, double readRate, double readsPerWrite, int shardCount) {
    double readRequestRate =
        readRate / (1 + TRANSACTION_SHARE_OF_READ_REQUESTS * (MEAN_TRANSACTION_SELECT_COUNT - 1));
    double transactionRate = readRequestRate * TRANSACTION_SHARE_OF_READ_REQUESTS;
    double tokenRate = readRate * TOKEN_SHARE_OF_READS;
    double writeRate = readRate / readsPerWrite;
    // One buyer and seller pair in shardCount shares a shard, so more pairs are needed.
    double paymentRate =
        writeRate * CROSS_SHARD_SHARE_OF_WRITES * shardCount / Math.max(1, shardCount - 1);
    return switch (requestClass) {
      case POINT_READ -> readRequestRate - transactionRate - tokenRate;
      case READ_TRANSACTION -> transactionRate;
      case TOKEN_READ -> tokenRate;
      case SINGLE_SHARD_WRITE -> writeRate - paymentRate;
      case CROSS_SHARD_WRITE -> paymentRate;
      default -> 0;
    };
  }

  /** Returns the mean latency up to which a class's connections keep up with its rate. */
  static double getProvisionedLatencySeconds(RequestClass requestClass, Duration routerLatency) {
    double roundTripSeconds = routerLatency.toNanos() / 1e9;
    return switch (requestClass) {
      case POINT_READ, READ_AFTER_WRITE, FILTERED_READ -> 0.01 + roundTripSeconds;
      case READ_TRANSACTION -> 0.04 + (MEAN_TRANSACTION_SELECT_COUNT + 2) * roundTripSeconds;
      case TOKEN_READ, WAITING_READ -> 0.1 + roundTripSeconds;
      case STRONG_READ -> 0.2 + roundTripSeconds;
      case SINGLE_SHARD_WRITE, HOT_ROW_WRITE -> 0.25 + 2 * roundTripSeconds;
      case CROSS_SHARD_WRITE, LOGIN, NEW_CONNECTION_READ -> 1 + 5 * roundTripSeconds;
    };
  }

  static int drawTransactionKeyCount(RandomGenerator random) {
    return Math.clamp(
        Math.round(
            MEDIAN_TRANSACTION_KEY_COUNT * Math.exp(KEY_COUNT_SIGMA * random.nextGaussian())),
        MIN_TRANSACTION_KEY_COUNT,
        MAX_TRANSACTION_KEY_COUNT);
  }

  static int getTransactionSelectCount(int keyCount) {
    return Math.min(keyCount, MAX_TRANSACTION_SELECT_COUNT);
  }

  private static double estimateTransactionSelectCount() {
    RandomGenerator random = new SplittableRandom(0);
    return IntStream.generate(() -> getTransactionSelectCount(drawTransactionKeyCount(random)))
        .limit(100_000)
        .average()
        .orElseThrow();
  }
}
