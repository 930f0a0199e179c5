package io.cellgate.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.transport.netty.EventLoops;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpEndpointTest {
  /** Below the endpoint's own timeout, which would make room for a request. */
  private static final int READ_TIMEOUT_MILLIS = 20_000;

  private final EventLoops loops = new EventLoops("test", 1, Throwable::printStackTrace);
  private final CompletableFuture<Void> statusRequested = new CompletableFuture<>();
  private final CompletableFuture<HttpPage> statusPage = new CompletableFuture<>();
  private final List<Socket> sockets = new ArrayList<>();
  private int port;

  @BeforeEach
  void startEndpoint() throws IOException {
    HttpEndpoint endpoint =
        new HttpEndpoint(
            Map.of(
                "/health",
                _ -> HttpPage.createText(200, "ok"),
                "/status",
                _ -> {
                  statusRequested.complete(null);
                  return statusPage.join();
                }),
            null);
    port =
        endpoint.bind(
            loops.getLoops().getFirst(),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  @AfterEach
  void stopEndpoint() throws IOException {
    statusPage.cancel(false);
    for (Socket socket : sockets) {
      socket.close();
    }
    loops.close();
  }

  @Test
  void idleConnectionsDisplaceNoRequest() throws IOException {
    Socket pending = sendRequest("/status");
    statusRequested.join();
    for (int index = 0; index < 100; index++) {
      openSocket();
    }
    Socket probe = sendRequest("/health");
    statusPage.complete(HttpPage.createText(200, "status"));
    assertThat(readResponse(probe)).endsWith("ok\n");
    assertThat(readResponse(pending)).endsWith("status\n");
  }

  @Test
  void blockedPageDelaysNoOtherPage() throws IOException {
    sendRequest("/status");
    statusRequested.join();
    assertThat(readResponse(sendRequest("/health"))).endsWith("ok\n");
  }

  private Socket openSocket() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    sockets.add(socket);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    return socket;
  }

  private Socket sendRequest(String path) throws IOException {
    Socket socket = openSocket();
    socket.getOutputStream().write(("GET " + path + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
    return socket;
  }

  private static String readResponse(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
