package io.cellgate.router.session;

import static io.cellgate.core.KnownBugException.runCheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Adds what the limits admit for connections, command memory and connection buffers. Query memory
 * and the caches also need the heap, so this is a lower bound. See journal/router-allocations.md.
 */
class SessionLimitsTest {
  @Test
  void limitsFitHeapOfFourGibibytes() {
    requireLimitsWithinHeap(4L << 30);
  }

  @Test
  @ExpectedToFail(
      value = "K23: connections and each budget are sized as if they had the heap to themselves",
      withExceptions = KnownBugException.class)
  void limitsFitHeapOf512Mebibytes() {
    runCheck("admitted bytes", () -> requireLimitsWithinHeap(512L << 20));
  }

  private static void requireLimitsWithinHeap(long heapBytes) {
    SessionLimits limits = SessionLimits.createDefault(heapBytes);
    long connectionBytes = (long) limits.maxConnections() * SessionLimits.HEAP_BYTES_PER_CONNECTION;

    assertThat(connectionBytes + 2 * limits.sharedMemoryBytes())
        .as("admitted bytes")
        .isLessThanOrEqualTo(heapBytes);
  }
}
