package io.cellgate.core.topology;

/** One router. MySQL clients connect to {@code mysqlPort}, cluster processes to {@code port}. */
public record RouterSpec(String id, String site, String host, int port, int mysqlPort) {}
