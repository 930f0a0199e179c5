package io.cellgate.core.shard;

/**
 * A program whose page a primary can compute in several short calls, between which its event loop
 * serves other shards. Each call continues where the previous one ended.
 */
public interface SplittableProgram extends ShardProgram {
  /** Returns the arguments with which a call does a {@code partCount}th of a page's work. */
  byte[] getPartArguments(byte[] arguments, int partCount);

  /** Returns the page that one call would have produced instead of two consecutive ones. */
  Page mergePages(Page first, Page second);
}
