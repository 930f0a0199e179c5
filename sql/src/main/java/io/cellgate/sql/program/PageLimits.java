package io.cellgate.sql.program;

import io.cellgate.core.shard.ShardProgram;

/** A program call ends after the row with which it visits this many keys or outputs this much. */
public record PageLimits(int keyCount, int byteCount) {
  public static final PageLimits DEFAULT =
      new PageLimits(ShardProgram.MAX_KEYS_PER_PAGE, 256 << 10);
}
