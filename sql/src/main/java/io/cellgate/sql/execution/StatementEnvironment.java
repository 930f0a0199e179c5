package io.cellgate.sql.execution;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.runtime.SharedBudget;
import io.cellgate.core.shard.Cluster;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.catalog.AutoIncrementAllocator;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.schema.TableDefinition;
import org.jspecify.annotations.Nullable;

/** What the statements of one connection need from it and from its router. */
public interface StatementEnvironment {
  Cluster getCluster();

  EventLoop getLoop();

  AutoIncrementAllocator getAllocator();

  QueryResources getResources();

  /** Returns the owner that a {@link SharedBudget} charges for the statement's memory. */
  default long getBudgetOwner() {
    return 0;
  }

  /** Returns the warnings of the running statement. */
  Warnings getWarnings();

  @Nullable Object getSessionValue(SessionValue value);

  /** Returns whether the running statement is a prepared one. */
  default boolean isPrepared() {
    return false;
  }

  /** Returns whether the running statement's transaction is at READ COMMITTED. */
  default boolean isReadCommitted() {
    return false;
  }

  /** Returns whether the running statement's transaction is at SERIALIZABLE. */
  default boolean isSerializable() {
    return false;
  }

  /** Returns whether the open transaction has used {@code table}, and has read without locks. */
  default boolean mayHaveReadTable(TableDefinition table) {
    return false;
  }

  /** Returns the value of {@code foreign_key_checks}. */
  default boolean checksForeignKeys() {
    return true;
  }

  /** Throws if another connection has locked {@code table}, which a foreign key must access. */
  default void checkRelatedTableLock(TableDefinition table) {}

  void setLastInsertId(long id);

  /** Returns the row limit of a SELECT without LIMIT, or {@link Long#MAX_VALUE}. */
  long getSelectLimit();

  /** Returns whether a SELECT would now run on primaries. */
  boolean isReadingPrimaries();

  /** Returns whether inserting 0 into an AUTO_INCREMENT column stores 0. */
  boolean isZeroAutoIncrementKept();
}
