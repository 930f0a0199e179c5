package io.cellgate.core.shard;

/**
 * What a statement can touch, as far as its plan shows.
 *
 * @param locks whether it locks or writes rows
 * @param mayWrite if false, a lost reply leaves no outcome unknown
 */
public record Footprint(boolean locks, boolean mayWrite, Scope scope) {
  public static final Footprint KEY_READ = new Footprint(false, false, Scope.KEYS);
  public static final Footprint SCAN = new Footprint(false, false, Scope.SHARDS);
  public static final Footprint READ = new Footprint(false, false, Scope.CLUSTER);
  public static final Footprint LOCKING_READ = new Footprint(true, false, Scope.SHARDS);
  public static final Footprint LOCK = new Footprint(true, true, Scope.SHARDS);

  /** How much the statement's first batch shows of what it reads. */
  public enum Scope {
    /**
     * It has only that batch. Each request looks up a few keys, usually the one that its arguments
     * are.
     */
    KEYS,
    /**
     * It reads any rows of the shards in that batch. Other batches can only continue its pages,
     * write locked keys, check constraints and release locks.
     */
    SHARDS,
    /** Later batches can read any shard. */
    CLUSTER
  }
}
