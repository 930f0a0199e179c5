package io.cellgate.sql.catalog;

import java.util.OptionalLong;

/**
 * The checks of DDL that depend on the session.
 *
 * @param tableSizes whether CREATE TABLE refuses rows and keys above MySQL's limits
 * @param foreignKeys the value of {@code foreign_key_checks}
 * @param timeZone whether the session's {@code time_zone} is not UTC, so that {@link DdlTimeZone}
 *     applies
 * @param lockOwnerId the session's {@link TableLock#ownerId}, or empty for the router's own DDL,
 *     which no lock blocks
 */
public record DdlChecks(
    boolean tableSizes, boolean foreignKeys, boolean timeZone, OptionalLong lockOwnerId) {
  /** Those of a new session's settings, for DDL that the router issues itself. */
  public static final DdlChecks ALL = new DdlChecks(true, true, false, OptionalLong.empty());
}
