package io.cellgate.core.shard;

/**
 * What a statement can touch, as far as its plan shows.
 *
 * @param locks whether it locks or writes rows
 */
public record Footprint(boolean locks) {
  public static final Footprint READ = new Footprint(false);
  public static final Footprint LOCK = new Footprint(true);
}
