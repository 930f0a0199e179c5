package io.cellgate.node.read;

import io.cellgate.node.service.NodeContext;
import io.cellgate.storage.FrozenView;
import io.cellgate.transport.protocol.Request;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The cuts that this copy keeps readable beyond its history, each under a lease. */
final class FrozenCuts {
  private record Lease(FrozenView view, long expiryNanoTime) {}

  private final NodeContext context;
  private final Map<Long, Lease> leases = new LinkedHashMap<>();

  FrozenCuts(NodeContext context) {
    this.context = context;
  }

  /** Freezes the cut of {@code request} and returns false if that would exceed a limit. */
  boolean tryFreeze(Request.Freeze request) {
    if (leases.containsKey(request.frozenId())) {
      return true;
    }
    long memoryBytes =
        leases.values().stream().mapToLong(lease -> lease.view().getMemoryBytes()).sum();
    if (leases.size() >= context.limits().maxFrozenCuts()
        || memoryBytes > context.limits().historyBytes()) {
      return false;
    }
    FrozenView view = context.state().getVersions().freeze(request.pin().position());
    leases.put(
        request.frozenId(), new Lease(view, context.loop().nanoTime() + request.leaseNanos()));
    return true;
  }

  @Nullable FrozenView find(long frozenId) {
    Lease lease = leases.get(frozenId);
    return lease == null ? null : lease.view();
  }

  void renew(long frozenId, long leaseNanos) {
    leases.computeIfPresent(
        frozenId, (_, lease) -> new Lease(lease.view(), context.loop().nanoTime() + leaseNanos));
    releaseExpired();
  }

  void releaseExpired() {
    long now = context.loop().nanoTime();
    for (Iterator<Lease> remaining = leases.values().iterator(); remaining.hasNext(); ) {
      Lease lease = remaining.next();
      if (now - lease.expiryNanoTime() >= 0) {
        lease.view().close();
        remaining.remove();
      }
    }
  }

  int getCount() {
    return leases.size();
  }
}
