package io.cellgate.workload.client;

/** Where MySQL clients reach one router. */
public record RouterAddress(String site, String host, int port) {
  @Override
  public String toString() {
    return "%s:%s (site %s)".formatted(host, port, site);
  }
}
