package io.cellgate.workload.bench;

import io.cellgate.workload.report.RequestClass;

/**
 * The pools, one for each router, of some streams on one event loop.
 *
 * @param requestClass the only class that uses them, or POINT_READ for the whole mix
 * @param size the most connections to one router
 */
record PoolSpec(String site, RequestClass requestClass, int size) {
  /** Strong reads need a session setting, and a scenario's probes must not wait for the mix. */
  static RequestClass getPoolClass(RequestClass requestClass, TrafficOptions.PoolMode mode) {
    boolean isShared =
        mode == TrafficOptions.PoolMode.SHARED
            && (Mix.CLASSES.contains(requestClass) || requestClass == RequestClass.HOT_ROW_WRITE);
    return isShared ? RequestClass.POINT_READ : requestClass;
  }

  /** Returns whether each request logs in, and its connection then stays idle. */
  boolean isSingleUse() {
    return requestClass == RequestClass.NEW_CONNECTION_READ;
  }
}
