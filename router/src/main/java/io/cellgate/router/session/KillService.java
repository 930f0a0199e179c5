package io.cellgate.router.session;

import static io.cellgate.transport.MalformedMessageException.decodeMessage;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.router.session.KillRequest.Result;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Service;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Runs KILL on the router that holds the connection. A driver sends it on a new connection, which a
 * load balancer gives to any router. Its state belongs to the loop of {@link RouterLinks}.
 */
final class KillService {
  private static final long REPLY_TIMEOUT_NANOS = SECONDS.toNanos(10);

  private final ServerState server;
  private final RouterLinks links;
  private final Map<String, Client> clientsByRouterId = new HashMap<>();

  KillService(ServerState server, RouterLinks links) {
    this.server = server;
    this.links = links;
  }

  void startListening() {
    links.loop().execute(() -> links.network().listen(Service.KILL, Handler::new));
  }

  /** {@code callback} runs on the loop of {@code caller}. */
  void killConnection(KillRequest request, LoopState caller, Callback<Result> callback) {
    String routerId = server.connectionIds.findRouterId(request.connectionId());
    if (routerId == null || routerId.equals(server.options.routerId())) {
      killLocalConnection(request, caller, callback);
      return;
    }
    Consumer<Result> respond = result -> caller.loop.execute(() -> callback.onSuccess(result));
    links
        .loop()
        .execute(() ->
            clientsByRouterId.computeIfAbsent(routerId, Client::new).sendRequest(request, respond));
  }

  private void killLocalConnection(
      KillRequest request, LoopState caller, Callback<Result> callback) {
    server.visitLoops(
        loop -> killOnLoop(request, loop),
        caller,
        Callback.of(
            results ->
                callback.onSuccess(
                    results.isEmpty() ? Result.UNKNOWN_CONNECTION : results.getFirst()),
            callback::onFailure));
  }

  private static List<Result> killOnLoop(KillRequest request, LoopState loop) {
    long id = request.connectionId();
    Session target = id == (int) id ? loop.sessions.get((int) id) : null;
    if (target == null) {
      return List.of();
    }
    boolean isKilled = target.kill(request.rights()::coversOwner, request.isQueryOnly());
    return List.of(isKilled ? Result.KILLED : Result.NOT_OWNER);
  }

  /** Serves the requests of one other router. */
  private final class Handler implements Connection.Handler {
    private final Connection connection;

    Handler(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onMessage(ByteReader message) {
      if (!links.routerIds().contains(connection.getPeerId())) {
        connection.close();
        return;
      }
      long requestId = decodeMessage(message, ByteReader::readVarLong);
      Consumer<Result> respond =
          result ->
              links
                  .loop()
                  .execute(() ->
                      connection.send(writer -> writer.writeVarLong(requestId).writeEnum(result)));
      killLocalConnection(
          decodeMessage(message, KillRequest::readFrom),
          server.loops.getFirst(),
          Callback.of(respond, _ -> respond.accept(Result.UNREACHABLE)));
    }

    @Override
    public void onClose() {}

    @Override
    public boolean isIdle() {
      return true;
    }
  }

  /** The connection to one other router, until it closes. */
  private final class Client implements Connection.Handler {
    private final String routerId;
    private final Connection connection;
    private final Map<Long, Consumer<Result>> callbacks = new HashMap<>();
    private long lastRequestId;

    Client(String routerId) {
      this.routerId = routerId;
      this.connection = links.network().connect(routerId, Service.KILL, this);
    }

    void sendRequest(KillRequest request, Consumer<Result> callback) {
      long requestId = ++lastRequestId;
      Cancellable timeout = links.loop().schedule(REPLY_TIMEOUT_NANOS, connection::close);
      callbacks.put(
          requestId,
          result -> {
            timeout.cancel();
            callback.accept(result);
          });
      connection.send(writer -> request.writeTo(writer.writeVarLong(requestId)));
    }

    @Override
    public void onMessage(ByteReader message) {
      long requestId = decodeMessage(message, ByteReader::readVarLong);
      Result result = decodeMessage(message, reader -> reader.readEnum(Result.values()));
      Consumer<Result> callback = callbacks.remove(requestId);
      if (callback != null) {
        callback.accept(result);
      }
    }

    @Override
    public void onClose() {
      clientsByRouterId.remove(routerId);
      callbacks.values().forEach(callback -> callback.accept(Result.UNREACHABLE));
    }

    @Override
    public boolean isIdle() {
      return callbacks.isEmpty();
    }
  }
}
