package io.cellgate.sql.execution;

import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.core.runtime.SharedBudget;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.spill.QueryMemory;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/** The page sizes and the query memory of one router. Thread-safe. */
public final class QueryResources {
  private static final long DEFAULT_QUERY_MEMORY_BYTES = 256L << 20;

  /** Pages get smaller as shards get more, so that a batch is at most this part of the limit. */
  private static final int BATCHES_PER_QUERY_MEMORY = 16;

  /** Rows can exceed the page size, but a batch with several pages never exceeds this part. */
  private static final int LARGE_BATCHES_PER_QUERY_MEMORY = 4;

  private final PageLimits replicaPages;
  private final PageLimits primaryPages;
  private final long queryMemoryBytes;
  private final SharedBudget budget;
  private Path spillDirectory = Path.of(System.getProperty("java.io.tmpdir"));
  private long statementSpillBytes = 16L << 30;
  private SharedBudget spillBudget = createSpillBudget(statementSpillBytes);

  /** {@code totalMemoryBytes} limits all statements together, and {@code queryMemoryBytes} each. */
  public QueryResources(
      PageLimits replicaPages,
      PageLimits primaryPages,
      long queryMemoryBytes,
      long totalMemoryBytes) {
    this(
        replicaPages,
        primaryPages,
        queryMemoryBytes,
        new SharedBudget("query memory", totalMemoryBytes));
  }

  private QueryResources(
      PageLimits replicaPages,
      PageLimits primaryPages,
      long queryMemoryBytes,
      SharedBudget budget) {
    this.replicaPages = replicaPages;
    this.primaryPages = primaryPages;
    this.queryMemoryBytes = queryMemoryBytes;
    this.budget = budget;
  }

  /** All statements together reserve their memory from {@code budget}. */
  public static QueryResources createDefault(SharedBudget budget) {
    return new QueryResources(
        PageLimits.ON_REPLICAS,
        PageLimits.ON_PRIMARIES,
        Math.min(DEFAULT_QUERY_MEMORY_BYTES, budget.getCapacityBytes() / 2),
        budget);
  }

  /** Returns the memory that running statements hold. */
  public long getUsedBytes() {
    return budget.getUsedBytes();
  }

  /**
   * Each statement may write {@code byteLimit} bytes, and all together twice that. Call it before
   * any runs.
   */
  public QueryResources setSpillLimit(Path directory, long byteLimit) {
    spillDirectory = directory;
    statementSpillBytes = byteLimit;
    spillBudget = createSpillBudget(byteLimit);
    return this;
  }

  private static SharedBudget createSpillBudget(long statementBytes) {
    return new SharedBudget("temporary files", 2 * statementBytes);
  }

  public long getQueryMemoryBytes() {
    return queryMemoryBytes;
  }

  /** Returns whether statements should spill, so that others can still get memory. */
  public boolean isMemoryShort() {
    return getUsedBytes() > budget.getUsableBytes() / 2;
  }

  public Path getSpillDirectory() {
    return spillDirectory;
  }

  /** Returns the size of the temporary files of running statements. */
  public long getSpilledBytes() {
    return spillBudget.getUsedBytes();
  }

  /** Returns a reservation for the temporary file of the statement that holds {@code memory}. */
  public BudgetReservation createSpillSpace(BudgetReservation memory) {
    return memory.createReservationIn(spillBudget);
  }

  /** Lets {@code space}, from {@link #createSpillSpace}, grow by {@code addedBytes}, or throws. */
  public void reserveSpillBytes(BudgetReservation space, int addedBytes) {
    if (space.getBytes() + addedBytes > statementSpillBytes || !space.tryReserve(addedBytes)) {
      throw SqlError.SPILL_FAILED.toException(
          "The temporary file is full: a statement may spill %d bytes, and a router twice that"
              .formatted(statementSpillBytes));
    }
  }

  PageLimits getPageLimits(int shardCount, boolean onPrimaries) {
    PageLimits pageLimits = onPrimaries ? primaryPages : replicaPages;
    long share = queryMemoryBytes / BATCHES_PER_QUERY_MEMORY / Math.max(1, shardCount);
    return new PageLimits(pageLimits.keyCount(), Math.clamp(share, 1, pageLimits.byteCount()));
  }

  int getMaxBatchBytes() {
    return Math.clamp(queryMemoryBytes / LARGE_BATCHES_PER_QUERY_MEMORY, 1, Integer.MAX_VALUE);
  }

  /** Returns a counter for the pages and rows of one statement. */
  QueryMemory createQueryMemory(LongSupplier owner) {
    return new QueryMemory(this, new BudgetReservation(budget, owner), queryMemoryBytes);
  }

  /** Returns a counter for syntax trees and plans, which only the router's total limits. */
  public QueryMemory createParseMemory(LongSupplier owner) {
    return new QueryMemory(this, new BudgetReservation(budget, owner), Long.MAX_VALUE);
  }

  /** Returns a reservation for the values that one step of a statement computes. */
  public BudgetReservation createValueMemory(LongSupplier owner) {
    return new BudgetReservation(budget, owner);
  }
}
