package io.cellgate.sql.program;

import io.cellgate.core.shard.ShardProgram;

/** A program call ends after the row with which it visits this many keys or outputs this much. */
public record PageLimits(int keyCount, int byteCount) {
  public static final PageLimits ON_REPLICAS =
      new PageLimits(ShardProgram.MAX_KEYS_PER_PAGE, 256 << 10);

  /** A primary is usually in another site, where each page costs a round trip. */
  public static final PageLimits ON_PRIMARIES =
      new PageLimits(4 * ON_REPLICAS.keyCount, 4 * ON_REPLICAS.byteCount);
}
