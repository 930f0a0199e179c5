package io.cellgate.transport.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Mutual TLS between cluster processes. A certificate's common name is the host whose processes may
 * use it, or {@link Credentials#OPERATOR_ID}.
 */
public record PeerTls(SslContext clientContext, SslContext serverContext) {
  private static final String PROTOCOL = "TLSv1.3";
  private static final int MAX_COMMON_NAME_LENGTH = 64;

  /**
   * A restart brings many handshakes at once, each with tens of milliseconds of cryptography. On
   * the event loop they would delay heartbeats. A connection has at most one task queued.
   */
  private static final Executor HANDSHAKE_EXECUTOR =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("tls").daemon().factory());

  /** Returns {@code host}, or its SHA-256 in hex if it is too long for a common name. */
  public static String toCommonName(String host) {
    if (host.length() <= MAX_COMMON_NAME_LENGTH) {
      return host;
    }
    // No host has this name, since a label has at most 63 characters.
    return HexFormat.of().formatHex(Sha256.computeDigest(host));
  }

  /** Loads PEM files. */
  public static PeerTls load(Path authorityFile, Path certificateFile, Path keyFile)
      throws SSLException {
    TlsIdentity identity = new TlsIdentity(certificateFile, keyFile);
    return new PeerTls(
        identity
            .createClientBuilder()
            .protocols(PROTOCOL)
            .trustManager(authorityFile.toFile())
            .endpointIdentificationAlgorithm("HTTPS")
            .build(),
        identity
            .createServerBuilder()
            .protocols(PROTOCOL)
            .trustManager(authorityFile.toFile())
            .clientAuth(ClientAuth.REQUIRE)
            .build());
  }

  SslHandler createServerHandler(ByteBufAllocator allocator) {
    return serverContext.newHandler(allocator, HANDSHAKE_EXECUTOR);
  }

  SslHandler createClientHandler(ByteBufAllocator allocator, Peer peer) {
    return clientContext.newHandler(allocator, peer.host(), peer.port(), HANDSHAKE_EXECUTOR);
  }

  /** Returns whether the verified peer certificate of {@code handler} is for {@code host}. */
  static boolean hasCommonName(SslHandler handler, String host) {
    String commonName = toCommonName(host);
    try {
      X509Certificate certificate =
          (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
      return new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns().stream()
              .anyMatch(name -> name.getType().equals("CN") && name.getValue().equals(commonName));
    } catch (SSLPeerUnverifiedException | InvalidNameException _) {
      return false;
    }
  }
}
