package io.cellgate.router.session;

import static io.cellgate.router.session.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TlsLoginTest {
  /** CLIENT_PROTOCOL_41 and CLIENT_SSL. */
  private static final int TLS_CAPABILITIES = 0x200 | 0x800;

  private static final byte HANDSHAKE_RECORD = 22;

  private final Semaphore handshakePermits = new Semaphore(1);
  private TestServer server;
  private SslContext context;
  private int port;
  private Connection established;

  // The replacement of SelfSignedCertificate is in another library.
  @SuppressWarnings("deprecation")
  @BeforeEach
  void startServer() throws Exception {
    SelfSignedCertificate certificate = new SelfSignedCertificate();
    context =
        new DelegatingSslContext(
            SslContextBuilder.forServer(certificate.key(), certificate.cert()).build()) {
          // Only the router may end a stalled handshake.
          @Override
          protected void initHandler(SslHandler handler) {
            handler.setHandshakeTimeoutMillis(0);
            super.initHandler(handler);
          }

          @Override
          protected void initEngine(SSLEngine engine) {
            handshakePermits.acquireUninterruptibly();
          }
        };
    server = new TestServer();
    port = server.startRouter(SessionLimits.DEFAULT, null, context);
    established = server.connect(port);
  }

  @AfterEach
  void stopServer() throws Exception {
    server.close();
  }

  @Test
  void blockedHandshakeDelaysNoQuery() {
    CompletableFuture<Boolean> login =
        CompletableFuture.supplyAsync(() -> {
          try {
            return server.connect(port).isValid(0);
          } catch (SQLException e) {
            throw new IllegalStateException(e);
          }
        });
    waitUntil(handshakePermits::hasQueuedThreads);

    assertThat(countConnections()).isEqualTo(2);
    handshakePermits.release();
    assertThat(login.join()).isTrue();
  }

  @Test
  void failedHandshakesReleaseTheirConnections() throws Exception {
    handshakePermits.release(1000);
    for (int round = 0; round < 100; round++) {
      // Nothing, the start of a TLS record, and bytes that are no TLS record.
      for (byte[] tail : new byte[][] {{}, {HANDSHAKE_RECORD, 3, 1, 1, 0}, new byte[40]}) {
        requestTls(tail).close();
      }
    }

    waitUntil(() -> countConnections() == 1);
    assertThat(server.connect(port).isValid(0)).isTrue();
  }

  @Test
  void clientHelloThatArrivesWithTheTlsRequestIsAnswered() throws Exception {
    handshakePermits.release();
    SSLEngine client = SSLContext.getDefault().createSSLEngine();
    client.setUseClientMode(true);
    ByteBuffer hello = ByteBuffer.allocate(client.getSession().getPacketBufferSize());
    client.wrap(ByteBuffer.allocate(0), hello);

    try (Socket socket = requestTls(Arrays.copyOf(hello.array(), hello.position()))) {
      // The router's own timeout of 10 s would flush the answer as it closes the connection.
      socket.setSoTimeout(8000);
      assertThat(socket.getInputStream().read()).isEqualTo(HANDSHAKE_RECORD);
    }
  }

  @Test
  void stalledHandshakeYieldsToALoginOnAFullRouter() throws Exception {
    handshakePermits.release(1000);
    Duration timeout = Duration.ofMinutes(1);
    port =
        server.startRouter(
            new SessionLimits(1, 1 << 20, 9, 9, 1, timeout, timeout, 1 << 24), null, context);
    try (Socket stalled = requestTls(new byte[0])) {
      // A login yields after 1 s.
      Thread.sleep(1500);
      assertThat(server.connect(port).isValid(0)).isTrue();
      assertThat(stalled.getInputStream().readAllBytes()).doesNotContain(HANDSHAKE_RECORD);
    }
  }

  private Socket requestTls(byte[] tail) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    assertThat(socket.getInputStream().read(new byte[256])).isPositive();
    ByteBuffer request = ByteBuffer.allocate(36 + tail.length).order(ByteOrder.LITTLE_ENDIAN);
    request.putInt(32 | 1 << 24).putInt(TLS_CAPABILITIES).put(36, tail);
    socket.getOutputStream().write(request.array());
    return socket;
  }

  private int countConnections() {
    try (Statement statement = established.createStatement();
        ResultSet rows = statement.executeQuery("SHOW STATUS LIKE 'Threads_connected'")) {
      rows.next();
      return rows.getInt(2);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }
}
