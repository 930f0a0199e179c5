package io.cellgate.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManagerFactory;
import org.junit.jupiter.api.Test;

class TlsHandshakeTest {
  @Test
  void bytesThatArriveWhileTheChannelMovesDoNotCountAsDecrypted() throws Exception {
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(null, null);
    ServerSettings.Tls tls =
        new ServerSettings.Tls(SslContextBuilder.forServer(keys).build(), loops);
    try (ServerSocketChannel listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        SocketChannel _ = SocketChannel.open(listener.getLocalAddress())) {
      Channel channel = new NioSocketChannel(listener.accept());
      loops.register(channel).sync();
      CompletableFuture<List<Object>> decrypted = new CompletableFuture<>();
      channel
          .eventLoop()
          .execute(() -> {
            new TlsHandshake(channel, tls, decrypted::complete).start(Unpooled.EMPTY_BUFFER);
            channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(new byte[40]));
          });

      assertThat(decrypted.get(60, TimeUnit.SECONDS)).isEmpty();
      assertThat(channel.isActive()).isFalse();
    } finally {
      var _ = loops.shutdownGracefully();
    }
  }
}
