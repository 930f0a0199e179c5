package io.cellgate.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Service;
import io.cellgate.transport.netty.Credentials;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.InjectedLinks;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.NettyNetwork;
import io.cellgate.transport.netty.Peer;
import io.cellgate.transport.netty.PeerTls;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.spec.AlgorithmParameterSpec;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.NamedParameterSpec;
import java.security.spec.RSAKeyGenParameterSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.ECPrivateKey;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Issued certificates on the real transport. Every client here knows the cluster secret. */
@Timeout(60)
class MutualTlsTest {
  private static final String SERVER_ID = "server";
  private static final String HOST = "127.0.0.1";
  private static final String LONG_HOST = "long-label.".repeat(21) + "example";
  private static final byte[] SECRET = "cluster secret".getBytes(UTF_8);

  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final EventLoops loops = new EventLoops("test", 1, error -> events.add(error.toString()));
  private final NettyEventLoop loop = loops.getLoops().getFirst();
  @TempDir Path directory;
  private Secrets secrets;
  private int port;

  @BeforeEach
  void startServer() throws IOException {
    secrets = issueCertificates("cluster");
    NettyNetwork server = createNetwork(SERVER_ID, secrets.loadPeerTls(HOST));
    server.listen(
        Service.ADMIN,
        connection -> {
          events.add("accepted " + connection.getPeerId());
          return createHandler(() -> {});
        });
    port = server.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0));
  }

  @AfterEach
  void stopLoops() {
    loops.close();
  }

  @Test
  void acceptsOperatorCertificate() throws Exception {
    assertThat(connectAsOperator(secrets.loadPeerTls(Credentials.OPERATOR_ID)))
        .isEqualTo("accepted operator");
  }

  @Test
  void acceptsKeyInTraditionalFormat() throws Exception {
    Path keyFile = secrets.getKeyFile(Credentials.OPERATOR_ID);
    PrivateKeyInfo key = CertificateIssuer.readPem(keyFile, PrivateKeyInfo.class);
    X509CertificateHolder certificate =
        CertificateIssuer.readPem(
            secrets.getCertificateFile(Credentials.OPERATOR_ID), X509CertificateHolder.class);
    ECPrivateKey traditionalKey =
        new ECPrivateKey(
            256,
            ECPrivateKey.getInstance(key.parsePrivateKey()).getKey(),
            certificate.getSubjectPublicKeyInfo().getPublicKeyData(),
            key.getPrivateKeyAlgorithm().getParameters());
    writePem(keyFile, "EC PRIVATE KEY", traditionalKey.getEncoded());
    assertThat(connectAsOperator(secrets.loadPeerTls(Credentials.OPERATOR_ID)))
        .isEqualTo("accepted operator");
  }

  @Test
  void acceptsRsaAndP384Keys() throws Exception {
    PeerTls rsa =
        loadOperatorKey("RSA", new RSAKeyGenParameterSpec(2048, RSAKeyGenParameterSpec.F4));
    assertThat(connectAsOperator(rsa)).isEqualTo("accepted operator");
    assertThat(connectAsOperator(loadOperatorKey("EC", new ECGenParameterSpec("secp384r1"))))
        .isEqualTo("accepted operator");
  }

  @Test
  void refusesToLoadKeysThatFailEveryHandshake() {
    assertThatThrownBy(() -> loadOperatorKey("EC", new ECGenParameterSpec("secp521r1")))
        .hasMessageContaining("operator.crt is P-521, expected RSA, P-256 or P-384");
    assertThatThrownBy(() -> loadOperatorKey("Ed25519", NamedParameterSpec.ED25519))
        .hasMessageContaining("expected RSA, P-256 or P-384");
  }

  @Test
  void certificatesAreValidForAClockThatIsFarBehind() throws IOException {
    for (String name : List.of(Secrets.AUTHORITY_NAME, Credentials.OPERATOR_ID, HOST)) {
      X509CertificateHolder certificate =
          CertificateIssuer.readPem(secrets.getCertificateFile(name), X509CertificateHolder.class);
      assertThat(certificate.getNotBefore()).hasTime(0);
    }
  }

  @Test
  void refusesPlaintext() throws Exception {
    assertThat(connectAsOperator(null)).isEqualTo("refused");
  }

  @Test
  void refusesMissingCertificate() throws Exception {
    PeerTls tls =
        new PeerTls(
            SslContextBuilder.forClient()
                .trustManager(secrets.getCertificateFile(Secrets.AUTHORITY_NAME).toFile())
                .build(),
            secrets.loadServerTls(HOST));
    assertThat(connectAsOperator(tls)).isEqualTo("refused");
  }

  @Test
  void refusesHostCertificateForOperator() throws Exception {
    assertThat(connectAsOperator(secrets.loadPeerTls(HOST))).isEqualTo("refused");
  }

  @Test
  void refusesCertificateOfAnotherAuthority() throws Exception {
    Secrets other = issueCertificates("other");
    PeerTls tls =
        PeerTls.load(
            secrets.getCertificateFile(Secrets.AUTHORITY_NAME),
            other.getCertificateFile(Credentials.OPERATOR_ID),
            other.getKeyFile(Credentials.OPERATOR_ID));
    assertThat(connectAsOperator(tls)).isEqualTo("refused");
  }

  @Test
  void refusesServerWithCertificateOfAnotherHost() throws Exception {
    NettyNetwork impostor = createNetwork(SERVER_ID, secrets.loadPeerTls("b1.example"));
    impostor.listen(Service.ADMIN, _ -> createHandler(() -> {}));
    port = impostor.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0));
    assertThat(connectAsOperator(secrets.loadPeerTls(Credentials.OPERATOR_ID)))
        .isEqualTo("refused");
  }

  @Test
  void acceptsCertificateOfALongHostNameOnlyForThatHost() throws Exception {
    assertThat(connectFromLongHost(secrets.loadPeerTls(LONG_HOST))).isEqualTo("accepted client");
    assertThat(connectFromLongHost(secrets.loadPeerTls(LONG_HOST + "2"))).isEqualTo("refused");
  }

  /** Issues the operator's certificate again, for a new key of {@code algorithm}. */
  private PeerTls loadOperatorKey(String algorithm, AlgorithmParameterSpec parameters)
      throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(parameters);
    KeyPair keys = generator.generateKeyPair();
    Path certificateFile = secrets.getCertificateFile(Credentials.OPERATOR_ID);
    X509CertificateHolder issued =
        CertificateIssuer.readPem(certificateFile, X509CertificateHolder.class);
    PrivateKey authorityKey =
        new JcaPEMKeyConverter()
            .setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC")
            .getPrivateKey(
                CertificateIssuer.readPem(
                    secrets.getKeyFile(Secrets.AUTHORITY_NAME), PrivateKeyInfo.class));
    X509CertificateHolder certificate =
        new JcaX509v3CertificateBuilder(
                issued.getIssuer(),
                issued.getSerialNumber(),
                issued.getNotBefore(),
                issued.getNotAfter(),
                issued.getSubject(),
                keys.getPublic())
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKey));
    writePem(certificateFile, "CERTIFICATE", certificate.getEncoded());
    writePem(
        secrets.getKeyFile(Credentials.OPERATOR_ID), "PRIVATE KEY", keys.getPrivate().getEncoded());
    return secrets.loadPeerTls(Credentials.OPERATOR_ID);
  }

  private static void writePem(Path file, String type, byte[] content) throws IOException {
    try (PemWriter writer = new PemWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(new PemObject(type, content));
    }
  }

  private Secrets issueCertificates(String name) {
    ClusterConfig config = TestConfigs.createConfig(directory.resolve(name), 1);
    config =
        config.withProcesses(List.of(config.getRouters().getFirst().createReplacement(HOST, 1, 0)));
    config =
        config.withProcesses(
            List.of(config.getNodes().getFirst().createReplacement(LONG_HOST, 1, 0)));
    config =
        config.withProcesses(
            List.of(config.getNodes().getLast().createReplacement(LONG_HOST + "2", 1, 0)));
    new CertificateIssuer(config).issueCertificates(Duration.ofDays(1), false);
    return config.getSecrets();
  }

  private String connectAsOperator(PeerTls tls) throws InterruptedException {
    return connect(createNetwork(Credentials.OPERATOR_ID, tls));
  }

  private String connectFromLongHost(PeerTls tls) throws InterruptedException {
    return connect(createNetwork("client", tls));
  }

  private String connect(NettyNetwork client) throws InterruptedException {
    loop.execute(
        () -> client.connect(SERVER_ID, Service.ADMIN, createHandler(() -> events.add("refused"))));
    return events.take();
  }

  private NettyNetwork createNetwork(String id, PeerTls tls) {
    return new NettyNetwork(
        loop,
        new Credentials(
            1,
            id,
            Map.of(
                SERVER_ID,
                new Peer(SERVER_ID, "a", HOST, port, true, 0),
                "client",
                new Peer("client", "a", LONG_HOST, 1, true, 0)),
            SECRET,
            tls,
            InjectedLinks.createDisabled()));
  }

  private static Connection.Handler createHandler(Runnable onClose) {
    return new Connection.Handler() {
      @Override
      public void onMessage(ByteReader message) {}

      @Override
      public void onClose() {
        onClose.run();
      }
    };
  }
}
