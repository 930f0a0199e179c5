package io.cellgate.sql.catalog;

/**
 * The checks of DDL that a session can turn off.
 *
 * @param tableSizes whether CREATE TABLE refuses rows and keys above MySQL's limits
 * @param foreignKeys the value of {@code foreign_key_checks}
 */
public record DdlChecks(boolean tableSizes, boolean foreignKeys) {
  public static final DdlChecks ALL = new DdlChecks(true, true);
}
