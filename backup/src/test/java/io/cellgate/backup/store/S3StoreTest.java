package io.cellgate.backup.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class S3StoreTest {
  private static final int TIMEOUT_MILLIS = 60_000;

  /** More than the buffers of both sockets hold. */
  private static final int CONTENT_BYTES = 32 << 20;

  @Test
  void repeatsAnUploadThatTheServerStopsReading() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"));
        S3Store store = openStore(server.getLocalPort())) {
      server.setSoTimeout(TIMEOUT_MILLIS);
      CompletableFuture<Void> upload =
          CompletableFuture.runAsync(() -> store.writeFile("file", new byte[CONTENT_BYTES]));
      try (Socket stalled = server.accept();
          Socket repeated = server.accept()) {
        BufferedReader request =
            new BufferedReader(new InputStreamReader(repeated.getInputStream(), US_ASCII));
        request.skip(readContentLength(request));
        repeated
            .getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n".getBytes(US_ASCII));
        upload.get(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);

        stalled.setSoTimeout(TIMEOUT_MILLIS);
        assertThat(stalled.getInputStream().transferTo(OutputStream.nullOutputStream()))
            .isLessThan(CONTENT_BYTES);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listTruncatedResponses")
  void repeatsAListingWhoseResponseEndsEarly(String firstResponse) throws Exception {
    String body =
        "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>backups/file</Key></Contents></ListBucketResult>";

    List<String> names =
        callAfterTruncation(firstResponse, store -> store.listNames("backups"), body);

    assertThat(names).containsExactly("file");
  }

  @ParameterizedTest
  @MethodSource("listTruncatedResponses")
  void repeatsAReadWhoseResponseEndsEarly(String firstResponse) throws Exception {
    byte[] content = callAfterTruncation(firstResponse, store -> store.readFile("file"), "content");

    assertThat(content).asString(US_ASCII).isEqualTo("content");
  }

  static List<String> listTruncatedResponses() {
    return List.of(
        "HTTP/1.1 20",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chu",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked",
        "HTTP/1.1 200 OK\r\nContent-Type: appl",
        "HTTP/1.1 200 OK\r\nContent-Length: 99\r\n\r\n",
        "HTTP/1.1 200 OK\r\nContent-Length: 99\r\n\r\n<ListBucketResult>",
        "HTTP/1.1 404 Not Found\r\nContent-Type: appl",
        "HTTP/1.1 404 Not Found\r\nContent-Length: 99\r\n\r\n",
        "HTTP/1.1 404 Not Found\r\nContent-Length: 99\r\n\r\n<Error><Co");
  }

  /** The server closes its connection after {@code firstResponse}, and sends {@code body} next. */
  private static <T> T callAfterTruncation(
      String firstResponse, Function<S3Store, T> call, String body) throws Exception {
    try (ServerSocket server = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"));
        S3Store store = openStore(server.getLocalPort())) {
      Thread.startVirtualThread(() -> {
        sendResponse(server, firstResponse);
        sendResponse(
            server, "HTTP/1.1 200 OK\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
      });
      return call.apply(store);
    }
  }

  private static void sendResponse(ServerSocket server, String response) {
    try (Socket socket = server.accept()) {
      var _ =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
              .lines()
              .takeWhile(line -> !line.isEmpty())
              .toList();
      socket.getOutputStream().write(response.getBytes(US_ASCII));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long readContentLength(BufferedReader request) throws IOException {
    long length = 0;
    for (String line = request.readLine(); !line.isEmpty(); line = request.readLine()) {
      if (line.toLowerCase(Locale.ROOT).startsWith("content-length:")) {
        length = Long.parseLong(line.substring(line.indexOf(':') + 1).strip());
      }
    }
    assertThat(length).isGreaterThanOrEqualTo(CONTENT_BYTES);
    return length;
  }

  private static S3Store openStore(int port) {
    return new S3Store(
        "s3://bucket",
        Map.of(
            "AWS_ENDPOINT_URL", "http://127.0.0.1:" + port,
            "AWS_ACCESS_KEY_ID", "test-key",
            "AWS_SECRET_ACCESS_KEY", "test-secret"),
        Duration.ofSeconds(8));
  }
}
