package io.cellgate.workload.bench;

import io.cellgate.workload.report.RequestClass;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Requests of one class from one site. A stream has its own schedule and connections, so it never
 * queues behind another in the client.
 *
 * @param rate requests per second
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
    int execute(RequestExecutor executor) throws SQLException;
  }
}
