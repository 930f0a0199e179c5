package io.cellgate.cli.clients;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;

/** Relays one unencrypted MySQL connection on the loopback interface, and closes it at a query. */
final class DisconnectingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final AtomicInteger matchCount = new AtomicInteger();

  /** Disconnects instead of relaying occurrence {@code failingMatch}, from 1, of {@code query}. */
  DisconnectingProxy(int serverPort, String query, int failingMatch) throws IOException {
    Thread.startVirtualThread(() -> relayRequests(serverPort, query, failingMatch));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  int getMatchCount() {
    return matchCount.get();
  }

  private void relayRequests(int serverPort, String query, int failingMatch) {
    try (Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      Thread.startVirtualThread(() -> relayResponses(server, client));
      DataInputStream input = new DataInputStream(client.getInputStream());
      while (true) {
        int header = input.readInt();
        byte[] payload = input.readNBytes(Integer.reverseBytes(header) & 0xFFFFFF);
        if (new String(payload, ISO_8859_1).endsWith(query)
            && matchCount.incrementAndGet() == failingMatch) {
          return;
        }
        ByteBuffer packet = ByteBuffer.allocate(Integer.BYTES + payload.length);
        server.getOutputStream().write(packet.putInt(header).put(payload).array());
      }
    } catch (IOException _) {
      // One side has disconnected.
    }
  }

  private static void relayResponses(Socket server, Socket client) {
    try (client) {
      server.getInputStream().transferTo(client.getOutputStream());
    } catch (IOException _) {
      // One side has disconnected.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
