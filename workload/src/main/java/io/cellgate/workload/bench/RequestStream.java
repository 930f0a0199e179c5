package io.cellgate.workload.bench;

import io.cellgate.workload.report.RequestClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Requests of one class from one site, on their own schedule.
 *
 * @param rate requests per second
 * @param connectionCount what the stream adds to the size of its pools
 */
public record RequestStream(
    RequestClass requestClass,
    String site,
    double rate,
    int connectionCount,
    Duration start,
    Duration end,
    Request request) {
  /** Sends one request, and returns the number of reads in it. */
  interface Request {
    CompletableFuture<Integer> execute(RequestExecutor executor);
  }
}
