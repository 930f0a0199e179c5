package io.cellgate.node;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.node.service.ReplicaScope;
import org.jspecify.annotations.Nullable;

/**
 * A replica's permit to decode a large command. Decoding copies the command up to three times, so
 * the replicas of a node take turns, and the fragments of the others stay within their budget.
 */
final class DecodingPermit {
  private final ReplicaScope scope;
  private final Runnable onGranted;
  private @Nullable Cancellable permit;
  private boolean isGranted;

  DecodingPermit(ReplicaScope scope, Runnable onGranted) {
    this.scope = scope;
    this.onGranted = onGranted;
  }

  /** Returns whether the replica has the permit. If not, {@code onGranted} runs later. */
  boolean tryAcquire() {
    if (permit == null) {
      permit =
          scope.acquirePermit(
              scope.getBudgets().commandDecodings(),
              _ -> {
                isGranted = true;
                if (permit != null) {
                  onGranted.run();
                }
              });
    }
    return isGranted;
  }

  /** Releases a granted permit. A request that still waits stays in the queue. */
  void releaseIfGranted() {
    if (permit != null && isGranted) {
      permit.cancel();
      permit = null;
      isGranted = false;
    }
  }
}
