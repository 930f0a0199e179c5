package io.cellgate.server.process;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.AdminReply;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.config.Json;
import io.cellgate.transport.Connection;

/** Serves one {@code Service.ADMIN} connection. JSON is processed off the event loop. */
record AdminConnectionHandler(
    Connection connection, EventLoop loop, AdminWorker worker, ProcessController controller)
    implements Connection.Handler {
  private static final int MAX_REQUEST_BYTES = 16 << 20;

  @Override
  public void onMessage(ByteReader message) {
    if (message.getRemaining() > MAX_REQUEST_BYTES) {
      connection.close();
      return;
    }
    byte[] request = message.readRaw(message.getRemaining());
    String peerId = connection.getPeerId();
    if (!worker.tryExecute(() -> sendReply(executeRequest(peerId, request)))) {
      connection.close();
    }
  }

  @Override
  public void onClose() {}

  private AdminReply executeRequest(String peerId, byte[] request) {
    try {
      return controller.executeRequest(peerId, Json.decode(request, AdminRequest.class));
    } catch (RuntimeException e) {
      return AdminReply.createFailure(
          e instanceof CommandException ? requireNonNull(e.getMessage()) : e.toString());
    }
  }

  private void sendReply(AdminReply reply) {
    byte[] json = Json.encode(reply);
    loop.execute(() -> connection.send(writer -> writer.writeRaw(json)));
  }
}
