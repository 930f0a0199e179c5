package io.cellgate.node.service;

import io.cellgate.core.error.ErrorCode;
import io.cellgate.core.position.PositionClock;
import io.cellgate.transport.Connection;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply;

/** A received request, which is answered at most once. */
public record Call(
    Connection connection, long requestId, PositionClock clock, Runnable onAnswered) {
  public void reply(Reply reply) {
    onAnswered.run();
    if (requestId != NodeLink.ONE_WAY) {
      NodeLink.writeFrame(connection, requestId, clock, reply);
    }
  }

  public void fail(ErrorCode code, String message) {
    reply(new Reply.Failed(code, message));
  }
}
