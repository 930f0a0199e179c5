package io.cellgate.mysql;

/**
 * What the response to COM_STMT_PREPARE tells a client. Drivers choose the wire type and the sign
 * of each value that they send from {@code parameters}.
 */
public record StatementDescription(ResultColumns parameters, ResultColumns columns) {}
