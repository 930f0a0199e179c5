package io.cellgate.workload.report;

/** How often one error code occurred, with its first message. */
public record ErrorCount(long count, String firstMessage) {
  ErrorCount add(ErrorCount other) {
    return new ErrorCount(count + other.count, firstMessage);
  }
}
