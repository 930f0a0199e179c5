package io.cellgate.transport.netty;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.transport.Message;
import io.cellgate.transport.Service;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;

/** A connection that this process opened. */
final class ClientConnection extends NettyConnection {
  private static final HostResolver RESOLVER =
      new HostResolver(host -> Optional.ofNullable(new InetSocketAddress(host, 0).getAddress()));

  private final String peerId;
  private final Message hello;
  private boolean isProbe;

  ClientConnection(NettyNetwork network, String peerId, Service service, Handler handler) {
    super(network, handler);
    this.peerId = peerId;
    this.hello = handshake.createHello(peerId, service);
  }

  /** Like {@link #start}, but closes after the handshake. */
  void startProbe() {
    isProbe = true;
    start();
  }

  void start() {
    Peer peer = network.getCredentials().findPeer(peerId);
    if (peer == null) {
      abort("the topology has no such process");
      return;
    }
    injectLink(peer);
    if (NetUtil.isValidIpV4Address(peer.host()) || NetUtil.isValidIpV6Address(peer.host())) {
      connectToAddress(peer, new InetSocketAddress(peer.host(), peer.port()));
    } else {
      var _ =
          RESOLVER
              .resolveHost(peer.host())
              .thenAccept(result -> network.getLoop().execute(() -> handleLookup(peer, result)));
    }
  }

  @Override
  public String getPeerId() {
    return peerId;
  }

  @Override
  RequestBuffers getInboundBuffers() {
    RequestBuffers replyBuffers = network.getReplyBuffers();
    return replyBuffers == null ? super.getInboundBuffers() : replyBuffers;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    sendHandshakeFrame(hello);
  }

  @Override
  void onHandshakeFrame(ByteReader challenge) throws Handshake.RefusedException {
    sendHandshakeFrame(handshake.answerChallenge(challenge));
    if (isProbe) {
      close();
    } else {
      completeHandshake();
    }
  }

  private void handleLookup(Peer peer, Optional<InetAddress> result) {
    result.ifPresentOrElse(
        address -> connectToAddress(peer, new InetSocketAddress(address, peer.port())),
        () -> abort("host '" + peer.host() + "' does not resolve"));
  }

  private void connectToAddress(Peer peer, InetSocketAddress address) {
    if (isClosed()) {
      return;
    }
    var _ =
        new Bootstrap()
            .group(network.getLoop().getExecutor())
            .channel(EventLoops.getChannelType())
            .option(ChannelOption.WRITE_BUFFER_WATER_MARK, NettyNetwork.WATER_MARK)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    PeerTls tls = network.getCredentials().tls();
                    if (tls != null) {
                      channel.pipeline().addLast(tls.createClientHandler(channel.alloc(), peer));
                    }
                    channel.pipeline().addLast(ClientConnection.this);
                  }
                })
            .connect(address)
            .addListener(result -> {
              if (!result.isSuccess()) {
                onEndOfStream();
              }
            });
  }
}
