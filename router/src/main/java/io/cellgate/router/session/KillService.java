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
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Runs KILL on the router that holds the connection. A driver sends it on a new connection, which a
 * load balancer gives to any router. Its state belongs to the loop of {@link RouterLinks}.
 *
 * <p>A forwarded request can arrive after its sender has given up. So the sender first asks for the
 * receiver's time, and the request spares every command that starts after that.
 */
final class KillService {
  private static final long REPLY_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** A request and its reply start with the request's id and this type. */
  private enum MessageType {
    TIME,
    KILL
  }

  private record PendingKill(KillRequest request, Consumer<Result> callback) {}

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
      killLocalConnection(request, OptionalLong.empty(), caller, callback);
      return;
    }
    Consumer<Result> respond = result -> caller.loop.execute(() -> callback.onSuccess(result));
    links
        .loop()
        .execute(() ->
            clientsByRouterId.computeIfAbsent(routerId, Client::new).sendRequest(request, respond));
  }

  private void killLocalConnection(
      KillRequest request,
      OptionalLong requestNanoTime,
      LoopState caller,
      Callback<Result> callback) {
    server.visitLoops(
        loop -> killOnLoop(request, requestNanoTime, loop),
        caller,
        Callback.of(
            results ->
                callback.onSuccess(
                    results.isEmpty() ? Result.UNKNOWN_CONNECTION : results.getFirst()),
            callback::onFailure));
  }

  private static List<Result> killOnLoop(
      KillRequest request, OptionalLong requestNanoTime, LoopState loop) {
    long id = request.connectionId();
    Session target = id == (int) id ? loop.sessions.get((int) id) : null;
    if (target == null) {
      return List.of();
    }
    boolean isKilled =
        target.kill(
            request.rights()::coversOwner,
            request.isQueryOnly(),
            requestNanoTime.orElse(loop.loop.nanoTime()));
    return List.of(isKilled ? Result.KILLED : Result.NOT_OWNER);
  }

  private static MessageType readType(ByteReader message) {
    return decodeMessage(message, reader -> reader.readEnum(MessageType.values()));
  }

  /** Serves the requests of one other router. */
  private final class Handler implements Connection.Handler {
    private final Connection connection;

    Handler(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onMessage(ByteReader message) {
      if (!links.routerIds().get().contains(connection.getPeerId())) {
        connection.close();
        return;
      }
      long requestId = decodeMessage(message, ByteReader::readVarLong);
      if (readType(message) == MessageType.TIME) {
        long now = links.loop().nanoTime();
        connection.send(
            writer -> writer.writeVarLong(requestId).writeEnum(MessageType.TIME).writeLong(now));
        return;
      }
      long requestNanoTime = decodeMessage(message, ByteReader::readLong);
      Consumer<Result> respond =
          result ->
              links
                  .loop()
                  .execute(() ->
                      connection.send(writer ->
                          writer
                              .writeVarLong(requestId)
                              .writeEnum(MessageType.KILL)
                              .writeEnum(result)));
      killLocalConnection(
          decodeMessage(message, KillRequest::readFrom),
          OptionalLong.of(requestNanoTime),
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
    private final Map<Long, PendingKill> pendingKills = new HashMap<>();
    private long lastRequestId;

    Client(String routerId) {
      this.routerId = routerId;
      this.connection = links.network().connect(routerId, Service.KILL, this);
    }

    void sendRequest(KillRequest request, Consumer<Result> callback) {
      long requestId = ++lastRequestId;
      Cancellable timeout = links.loop().schedule(REPLY_TIMEOUT_NANOS, connection::close);
      Consumer<Result> finish =
          result -> {
            timeout.cancel();
            callback.accept(result);
          };
      pendingKills.put(requestId, new PendingKill(request, finish));
      connection.send(writer -> writer.writeVarLong(requestId).writeEnum(MessageType.TIME));
    }

    @Override
    public void onMessage(ByteReader message) {
      long requestId = decodeMessage(message, ByteReader::readVarLong);
      PendingKill pending = pendingKills.get(requestId);
      if (pending == null) {
        return;
      }
      if (readType(message) == MessageType.TIME) {
        long nanoTime = decodeMessage(message, ByteReader::readLong);
        connection.send(writer -> {
          writer.writeVarLong(requestId).writeEnum(MessageType.KILL).writeLong(nanoTime);
          pending.request().writeTo(writer);
        });
      } else {
        Result result = decodeMessage(message, reader -> reader.readEnum(Result.values()));
        pendingKills.remove(requestId);
        pending.callback().accept(result);
      }
    }

    @Override
    public void onClose() {
      clientsByRouterId.remove(routerId);
      pendingKills.values().forEach(pending -> pending.callback().accept(Result.UNREACHABLE));
      pendingKills.clear();
    }

    @Override
    public boolean isIdle() {
      return pendingKills.isEmpty();
    }
  }
}
