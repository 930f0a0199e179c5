package io.cellgate.server.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.server.config.Json;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Service;
import io.cellgate.transport.netty.Credentials;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.NettyNetwork;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends admin requests to many processes at once. Thread-safe. */
final class AdminClient implements AdminTransport {
  private static final long REPLY_TIMEOUT_NANOS = SECONDS.toNanos(20);
  private static final long PROBE_TIMEOUT_SECONDS = 1;
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(30);

  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final EventLoops loops =
      new EventLoops("admin-client", 1, failure::completeExceptionally);
  private final NettyEventLoop loop = loops.getLoops().getFirst();
  private final NettyNetwork network;
  private final Map<String, Session> sessions = new HashMap<>();

  /** The processes that the last {@link #selectResponsive} omitted. Only the loop uses it. */
  private final Set<String> silentIds = new HashSet<>();

  /** The JSON of a reply, or the reason why none arrived. */
  private record Response(byte @Nullable [] json, String error) {}

  AdminClient(Credentials credentials) {
    network = new NettyNetwork(loop, credentials);
    loop.execute(() ->
        network.setFailureListener((id, reason) -> {
          Session session = sessions.get(id);
          if (session != null) {
            session.closeReason = "the connection closed because " + reason;
          }
        }));
  }

  @Override
  public Map<String, AdminReply> sendRequest(Collection<String> ids, AdminRequest request) {
    byte[] json = Json.encode(request);
    Map<String, CompletableFuture<Response>> responses = new LinkedHashMap<>();
    loop.execute(network::closeOutdatedConnections);
    for (String id : ids) {
      CompletableFuture<Response> response = new CompletableFuture<>();
      responses.put(id, response);
      loop.execute(() -> getSession(id).sendRequest(json, response));
    }
    Map<String, AdminReply> replies = new LinkedHashMap<>();
    responses.forEach((id, response) -> replies.put(id, decodeReply(waitForResponse(response))));
    return replies;
  }

  @Override
  public List<String> selectResponsive(Collection<String> ids, AdminRequest probe) {
    byte[] json = Json.encode(probe);
    loop.callAndWait(() -> startProbes(ids, json))
        .completeOnTimeout(null, PROBE_TIMEOUT_SECONDS, SECONDS)
        .join();
    return loop.callAndWait(() -> {
      silentIds.clear();
      ids.stream().filter(id -> !hasAnswered(id)).forEach(silentIds::add);
      return ids.stream().filter(this::hasAnswered).toList();
    });
  }

  /** Returns the end of the probes of the processes that were not silent. */
  private CompletableFuture<Void> startProbes(Collection<String> ids, byte[] json) {
    network.closeOutdatedConnections();
    List<CompletableFuture<Response>> awaited = new ArrayList<>();
    for (String id : ids) {
      if (!sessions.containsKey(id)) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        getSession(id).sendRequest(json, response);
        if (!silentIds.contains(id)) {
          awaited.add(response);
        }
      }
    }
    return CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new));
  }

  private boolean hasAnswered(String id) {
    Session session = sessions.get(id);
    return session != null && session.hasAnswered;
  }

  @Override
  public void close() {
    failure.completeExceptionally(new IllegalStateException("the admin client is closed"));
    loops.close();
  }

  /** Polls {@code failure} because a dependent stage of it would be retained for each request. */
  private Response waitForResponse(CompletableFuture<Response> response) {
    Response result = null;
    while (result == null) {
      failure.getNow(null);
      result = response.copy().completeOnTimeout(null, 1, SECONDS).join();
    }
    return result;
  }

  private static AdminReply decodeReply(Response response) {
    byte[] json = response.json();
    return json == null
        ? AdminReply.createFailure(response.error())
        : Json.decode(json, AdminReply.class);
  }

  private Session getSession(String id) {
    Session session = sessions.get(id);
    if (session == null) {
      session = new Session(id);
      sessions.put(id, session);
    }
    return session;
  }

  private final class Session implements Connection.Handler {
    private final String id;
    private final Connection connection;
    private final Queue<CompletableFuture<Response>> pendingResponses = new ArrayDeque<>();
    private Cancellable timeout = Cancellable.NONE;
    private boolean hasAnswered;
    private String closeReason = "it is not running or not reachable";

    Session(String id) {
      this.id = id;
      this.connection = network.connect(id, Service.ADMIN, this);
    }

    void sendRequest(byte[] json, CompletableFuture<Response> response) {
      pendingResponses.add(response);
      connection.send(writer -> writer.writeRaw(json));
      if (pendingResponses.size() == 1) {
        restartTimeout();
      }
    }

    @Override
    public void onMessage(ByteReader message) {
      hasAnswered = true;
      pendingResponses.remove().complete(new Response(message.readRaw(message.getRemaining()), ""));
      restartTimeout();
    }

    @Override
    public void onClose() {
      timeout.cancel();
      sessions.remove(id);
      pendingResponses.forEach(response -> response.complete(new Response(null, closeReason)));
    }

    private void restartTimeout() {
      timeout.cancel();
      timeout =
          loop.schedule(
              pendingResponses.isEmpty() ? IDLE_TIMEOUT_NANOS : REPLY_TIMEOUT_NANOS,
              connection::close);
    }
  }
}
