package io.cellgate.sql.plan;

import org.jspecify.annotations.Nullable;

/**
 * A stored table that a subquery reads, directly or through the mergeable view {@code viewName}.
 * MySQL does not materialize it, and so refuses a write to it in the same statement.
 */
record SubqueryTable(long tableId, String alias, @Nullable String viewName) {}
