package io.cellgate.server.config;

/** Assigns the ports of a new process. */
public interface PortSource {
  int nextPort(String host);

  int getMysqlPort(int siteIndex);
}
