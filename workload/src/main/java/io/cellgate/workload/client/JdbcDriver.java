package io.cellgate.workload.client;

/** The JDBC drivers that the workload can use, both unmodified. */
public enum JdbcDriver {
  MARIADB("mariadb", "disable"),
  MYSQL("mysql", "DISABLED");

  private final String urlScheme;
  private final String plaintextSslMode;

  JdbcDriver(String urlScheme, String plaintextSslMode) {
    this.urlScheme = urlScheme;
    this.plaintextSslMode = plaintextSslMode;
  }

  String getPlaintextSslMode() {
    return plaintextSslMode;
  }

  String getUrl(RouterAddress router) {
    String host = router.host().contains(":") ? "[" + router.host() + "]" : router.host();
    return "jdbc:%s://%s:%s/".formatted(urlScheme, host, router.port());
  }
}
