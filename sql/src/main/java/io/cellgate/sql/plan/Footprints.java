package io.cellgate.sql.plan;

import io.cellgate.core.shard.Footprint;

/** Derives from a plan what its statement can touch. */
public final class Footprints {
  private Footprints() {}

  public static Footprint findFootprint(Plan plan) {
    if (plan.getAccess() != Plan.Access.READ) {
      return plan.getAccess() == Plan.Access.LOCK ? Footprint.LOCKING_READ : Footprint.LOCK;
    }
    return switch (plan.operation()) {
      case Operation.PointRead read when read.route().lookup() != null -> Footprint.READ;
      case Operation.PointRead _, Operation.KeyListRead _ -> Footprint.KEY_READ;
      case Operation.Query query when query.route().lookup() == null -> Footprint.SCAN;
      default -> Footprint.READ;
    };
  }
}
