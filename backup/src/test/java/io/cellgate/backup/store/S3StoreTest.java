package io.cellgate.backup.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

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
