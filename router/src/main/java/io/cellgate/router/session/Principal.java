package io.cellgate.router.session;

/** The account that a connection logged in to. A later account of the same name is another one. */
record Principal(String user, long accountId) {
  /** Stands for a connection that has not logged in. */
  static final Principal NONE = new Principal("", -1);
}
