package io.cellgate.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

/** An HTTP response. */
record HttpPage(int statusCode, String contentType, byte[] body) {
  static HttpPage createText(int statusCode, String text) {
    return new HttpPage(statusCode, "text/plain; charset=utf-8", (text + "\n").getBytes(UTF_8));
  }
}
