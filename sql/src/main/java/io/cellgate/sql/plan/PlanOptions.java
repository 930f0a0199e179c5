package io.cellgate.sql.plan;

import io.cellgate.sql.expression.SessionTimeZone;

/**
 * The session variables, other than the collation, on which a plan depends.
 *
 * @param requiresFullGroupBy whether {@code sql_mode} has ONLY_FULL_GROUP_BY
 * @param requiresSafeUpdates {@code sql_safe_updates}
 */
public record PlanOptions(
    boolean requiresFullGroupBy, boolean requiresSafeUpdates, SessionTimeZone timeZone) {
  public static final PlanOptions DEFAULT = new PlanOptions(true, false, SessionTimeZone.UTC);
}
