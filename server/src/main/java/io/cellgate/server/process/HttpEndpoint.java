package io.cellgate.server.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.transport.netty.NettyEventLoop;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A read-only HTTP server with one request per connection. Pages are built off the event loop. */
public final class HttpEndpoint {
  private static final int MAX_CONNECTION_COUNT = 64;
  private static final long CONNECTION_TIMEOUT_NANOS = SECONDS.toNanos(30);

  private final Map<String, Function<HttpHeaders, HttpPage>> pagesByPath;
  private final @Nullable SslContext tls;

  /** A page that waits for other processes must not delay the health checks. */
  private final Map<String, AdminWorker> workersByPath = new HashMap<>();

  private final AdminWorker errorWorker = new AdminWorker("http");

  /** The open connections, oldest first. */
  private final Map<Channel, RequestHandler> handlers = new LinkedHashMap<>();

  public HttpEndpoint(
      Map<String, Function<HttpHeaders, HttpPage>> pagesByPath, @Nullable SslContext tls) {
    this.pagesByPath = pagesByPath;
    this.tls = tls;
    pagesByPath.keySet().forEach(path -> workersByPath.put(path, new AdminWorker("http")));
  }

  public int bind(NettyEventLoop loop, InetSocketAddress address) throws IOException {
    return loop.bindServer(address, channel -> acceptChannel(loop, channel));
  }

  private void acceptChannel(NettyEventLoop loop, Channel channel) {
    if (handlers.size() >= MAX_CONNECTION_COUNT) {
      evictConnection();
    }
    RequestHandler handler = new RequestHandler();
    handlers.put(channel, handler);
    Cancellable timeout =
        loop.schedule(
            CONNECTION_TIMEOUT_NANOS,
            () -> {
              var _ = channel.close();
            });
    var _ =
        channel
            .closeFuture()
            .addListener(_ -> {
              handlers.remove(channel);
              timeout.cancel();
            });
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    channel.pipeline().addLast(new HttpServerCodec(), handler);
  }

  /** Closes the oldest connection that has sent no request, or else the oldest. */
  private void evictConnection() {
    Channel evicted =
        handlers.entrySet().stream()
            .filter(entry -> !entry.getValue().answered)
            .map(Map.Entry::getKey)
            .findFirst()
            .orElseGet(() -> handlers.keySet().iterator().next());
    handlers.remove(evicted);
    var _ = evicted.close();
  }

  private static String getPath(HttpRequest request) {
    return new QueryStringDecoder(request.uri()).rawPath();
  }

  private HttpPage createPage(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return HttpPage.createText(400, "malformed request");
    }
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return HttpPage.createText(405, "only GET and HEAD are allowed");
    }
    Function<HttpHeaders, HttpPage> page = pagesByPath.get(getPath(request));
    if (page == null) {
      return HttpPage.createText(
          404, "the paths are " + String.join(", ", new TreeSet<>(pagesByPath.keySet())));
    }
    try {
      return page.apply(request.headers());
    } catch (RuntimeException e) {
      return HttpPage.createText(500, e.toString());
    }
  }

  private static void sendPage(ChannelHandlerContext context, HttpPage page) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(page.statusCode()),
            Unpooled.wrappedBuffer(page.body()));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, page.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, page.body().length)
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'")
        .set("x-content-type-options", "nosniff");
    if (page.statusCode() == HttpResponseStatus.UNAUTHORIZED.code()) {
      response
          .headers()
          .set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"cellgate\", charset=\"UTF-8\"");
    }
    var _ = context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }

  private final class RequestHandler extends SimpleChannelInboundHandler<Object> {
    private boolean answered;

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest request && !answered) {
        answered = true;
        context.channel().config().setAutoRead(false);
        AdminWorker worker = workersByPath.getOrDefault(getPath(request), errorWorker);
        if (!worker.tryExecute(() -> sendPage(context, createPage(request)))) {
          sendPage(context, HttpPage.createText(503, "too many requests"));
        }
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      var _ = context.close();
    }
  }
}
