package io.cellgate.server.process;

import io.cellgate.server.admin.ServerStatus;

/** The protocol logic of a node or router, as admin requests see it. Calls are on its loop. */
interface Server {
  ServerStatus getStatus();

  void setLag(long delayNanos);

  void setDraining(boolean draining);
}
