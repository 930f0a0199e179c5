package io.cellgate.router.session;

import org.jspecify.annotations.Nullable;

/**
 * One row of SHOW PROCESSLIST.
 *
 * @param seconds since a command last started or ended
 * @param statementText null if the connection is idle
 */
public record ConnectionStatus(
    long id,
    String user,
    String host,
    @Nullable String database,
    long seconds,
    boolean isInTransaction,
    @Nullable String statementText) {}
