package io.cellgate.sql.catalog;

/**
 * The checks of DDL that depend on the session.
 *
 * @param tableSizes whether CREATE TABLE refuses rows and keys above MySQL's limits
 * @param foreignKeys the value of {@code foreign_key_checks}
 * @param timeZone whether the session's {@code time_zone} is not UTC, so that {@link DdlTimeZone}
 *     applies
 */
public record DdlChecks(boolean tableSizes, boolean foreignKeys, boolean timeZone) {
  /** Those of a new session. */
  public static final DdlChecks ALL = new DdlChecks(true, true, false);
}
