package io.cellgate.server.admin;

/** The address of one generation of a process. */
public record ProcessAddress(String id, String host, int port, int generation) {}
