package io.cellgate.core.shard;

/**
 * How a read-only session on replicas chooses its cut.
 *
 * @param minPosition the cut is at or above it
 * @param isSingleStatement whether the session ends with its first statement, so that the cut must
 *     cover only the writes in that statement's {@link Footprint}
 */
public record CutOptions(
    long minPosition,
    long maxStalenessNanos,
    Recency recency,
    boolean isSingleStatement,
    CutOwner owner) {
  /** Which writes, acknowledged before the session's first batch, the cut covers. Weakest first. */
  public enum Recency {
    /** Only those that are older than {@code maxStalenessNanos}. */
    BOUNDED_STALENESS,
    /** Also those of this router, except for the ones that a shard in a failover has not closed. */
    ROUTER_WRITES,
    /** All. */
    STRONG
  }

  public CutOptions(long minPosition, long maxStalenessNanos) {
    this(minPosition, maxStalenessNanos, CutOwner.ROUTER);
  }

  public CutOptions(long minPosition, long maxStalenessNanos, CutOwner owner) {
    this(minPosition, maxStalenessNanos, Recency.BOUNDED_STALENESS, false, owner);
  }

  public CutOptions(
      long minPosition, long maxStalenessNanos, Recency recency, boolean isSingleStatement) {
    this(minPosition, maxStalenessNanos, recency, isSingleStatement, CutOwner.ROUTER);
  }
}
