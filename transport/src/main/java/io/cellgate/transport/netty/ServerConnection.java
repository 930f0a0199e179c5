package io.cellgate.transport.netty;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.transport.Service;
import io.netty.handler.ssl.SslHandler;
import org.jspecify.annotations.Nullable;

/** A connection that this process accepted. No protocol code sees it before it is authenticated. */
final class ServerConnection extends NettyConnection {

  private Handshake.@Nullable Hello hello;

  ServerConnection(NettyNetwork network) {
    super(network, null);
  }

  /** Returns the peer's id, or its address until it has sent a valid hello. */
  @Override
  public String getPeerId() {
    return hello == null ? String.valueOf(getChannel().remoteAddress()) : hello.clientId();
  }

  @Override
  void onHandshakeFrame(ByteReader frame) throws Handshake.RefusedException {
    if (hello != null) {
      handshake.verifyProof(frame);
      if (handshake.isPeerUnconfirmed()) {
        network.probeAddress(hello.clientId());
      }
      completeHandshake();
      if (!isClosed()) {
        if (hello.service() == Service.SHARD) {
          network.getRequestBuffers().addConnection(this);
        }
        setHandler(requireNonNull(network.findAcceptor(hello.service())).apply(this));
      }
      return;
    }
    try {
      Handshake.Hello claims = handshake.readHello(frame);
      acceptHello(claims);
      hello = claims;
    } catch (Handshake.RefusedException e) {
      sendHandshakeFrame(Handshake.createRefusal(requireNonNull(e.getMessage())));
      throw e;
    }
    sendHandshakeFrame(handshake.createChallenge());
  }

  private void acceptHello(Handshake.Hello claims) throws Handshake.RefusedException {
    Peer peer = network.getCredentials().findPeer(claims.clientId());
    if (peer == null && !claims.clientId().equals(Credentials.OPERATOR_ID)) {
      throw new Handshake.RefusedException("the client's id is not in the server's topology");
    }
    SslHandler tls = getChannel().pipeline().get(SslHandler.class);
    String expectedName = peer == null ? Credentials.OPERATOR_ID : peer.host();
    if (tls != null && !PeerTls.hasCommonName(tls, expectedName)) {
      throw new Handshake.RefusedException(
          "the client's certificate is not for '" + expectedName + "'");
    }
    if (network.findAcceptor(claims.service()) == null) {
      throw new Handshake.RefusedException("the server has no " + claims.service() + " service");
    }
    if (peer != null) {
      injectLink(peer);
    }
  }
}
