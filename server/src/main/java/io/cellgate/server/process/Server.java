package io.cellgate.server.process;

import io.cellgate.server.admin.ServerStatus;
import io.cellgate.transport.netty.NettyEventLoop;
import java.util.Map;

/** The protocol logic of a node or router, as admin requests see it. */
interface Server {
  /** Blocks while {@code loop} collects the status. The other methods are called on that loop. */
  ServerStatus readStatus(NettyEventLoop loop);

  /** {@code replicaLagNanosById} may name the replicas of other processes too. */
  void setLag(long processLagNanos, Map<String, Long> replicaLagNanosById);

  void setDraining(boolean draining);
}
