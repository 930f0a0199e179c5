package io.cellgate.simulation.workload;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.catalog.AutoIncrementAllocator;
import io.cellgate.sql.execution.QueryResources;
import io.cellgate.sql.execution.StatementEnvironment;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.program.PageLimits;
import org.jspecify.annotations.Nullable;

/** A connection with default settings, whose statements have pages of {@code pageSize} keys. */
class SqlEnvironment implements StatementEnvironment {
  private static final long MEMORY_BYTES = 1L << 30;

  private final Gateway gateway;
  private final QueryResources resources;
  private final Warnings warnings = new Warnings();

  SqlEnvironment(Gateway gateway, int pageSize) {
    this.gateway = gateway;
    PageLimits limits =
        new PageLimits(
            Math.min(pageSize, PageLimits.ON_REPLICAS.keyCount()),
            PageLimits.ON_REPLICAS.byteCount());
    this.resources = new QueryResources(limits, limits, MEMORY_BYTES, MEMORY_BYTES);
  }

  @Override
  public Cluster getCluster() {
    return gateway.cluster();
  }

  @Override
  public EventLoop getLoop() {
    return gateway.process();
  }

  @Override
  public AutoIncrementAllocator getAllocator() {
    throw new IllegalStateException("the simulated table has no AUTO_INCREMENT column");
  }

  @Override
  public QueryResources getResources() {
    return resources;
  }

  @Override
  public Warnings getWarnings() {
    return warnings;
  }

  @Override
  public @Nullable Object getSessionValue(SessionValue value) {
    return null;
  }

  @Override
  public void setLastInsertId(long id) {}

  @Override
  public long getSelectLimit() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isReadingPrimaries() {
    return false;
  }

  @Override
  public boolean isZeroAutoIncrementKept() {
    return false;
  }
}
