package io.cellgate.sql.plan;

import io.cellgate.sql.expression.ConnectionEncoding;
import io.cellgate.sql.expression.SessionTimeZone;

/**
 * The session variables, other than the collation, on which a plan depends.
 *
 * @param requiresFullGroupBy whether {@code sql_mode} has ONLY_FULL_GROUP_BY
 * @param requiresSafeUpdates {@code sql_safe_updates}
 * @param isLoadingDump whether strict mode and the checks of keys are off, as a dump file sets them
 */
public record PlanOptions(
    boolean requiresFullGroupBy,
    boolean requiresSafeUpdates,
    boolean isLoadingDump,
    SessionTimeZone timeZone,
    ConnectionEncoding connectionEncoding) {
  public static final PlanOptions DEFAULT =
      new PlanOptions(true, false, false, SessionTimeZone.UTC, ConnectionEncoding.UTF8MB4);

  public PlanOptions withTimeZone(SessionTimeZone newTimeZone) {
    return new PlanOptions(
        requiresFullGroupBy, requiresSafeUpdates, isLoadingDump, newTimeZone, connectionEncoding);
  }
}
