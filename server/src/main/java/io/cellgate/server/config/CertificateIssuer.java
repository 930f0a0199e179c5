package io.cellgate.server.config;

import io.cellgate.server.CommandException;
import io.cellgate.transport.netty.Credentials;
import io.cellgate.transport.netty.PeerTls;
import io.cellgate.transport.netty.TlsIdentity;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's certificate authority. It writes P-256 keys and certificates as PEM files. */
public final class CertificateIssuer {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);

  /** A host whose wall clock is behind, by any amount, must accept its peers. */
  private static final Instant VALIDITY_START = Instant.EPOCH;

  private final ClusterConfig config;
  private final Secrets secrets;

  public CertificateIssuer(ClusterConfig config) {
    this.config = config;
    this.secrets = config.getSecrets();
  }

  /**
   * Issues a certificate for the operator and each host that lacks a valid one or its key, creating
   * the authority at first use, and returns their names.
   *
   * @param renew whether to replace existing host and operator certificates too
   */
  public List<String> issueCertificates(Duration validity, boolean renew) {
    try {
      if (Files.notExists(secrets.getCertificateFile(Secrets.AUTHORITY_NAME))) {
        createAuthority();
      }
      List<String> names =
          Stream.concat(
                  Stream.of(Credentials.OPERATOR_ID),
                  config.getProcesses().stream().map(ProcessConfig::host))
              .distinct()
              .filter(name -> renew || !hasValidCertificate(name) || !hasValidKey(name))
              .toList();
      for (String name : names) {
        issueCertificate(name, validity, renew);
      }
      return names;
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new CommandException(
          "cannot issue certificates in " + secrets.directory() + ": " + e, e);
    }
  }

  private boolean hasValidCertificate(String name) {
    try {
      PKIXParameters parameters =
          new PKIXParameters(
              readCertificates(Secrets.AUTHORITY_NAME).stream()
                  .map(authority -> new TrustAnchor(authority, null))
                  .collect(Collectors.toSet()));
      parameters.setRevocationEnabled(false);
      List<X509Certificate> chain = readCertificates(name);
      CertPathValidator.getInstance("PKIX")
          .validate(CertificateFactory.getInstance("X.509").generateCertPath(chain), parameters);
      return !chain.isEmpty();
    } catch (NoSuchFileException | GeneralSecurityException _) {
      return false;
    } catch (IOException e) {
      throw new CommandException("cannot read the certificate of " + name + ": " + e, e);
    }
  }

  /** Returns false for a missing, empty or mismatched key. Throws if a key cannot be loaded. */
  private boolean hasValidKey(String name) {
    Path keyFile = secrets.getKeyFile(name);
    if (Files.exists(keyFile) && !Files.isReadable(keyFile)) {
      throw new CommandException("cannot read " + keyFile);
    }
    try {
      var _ = new TlsIdentity(secrets.getCertificateFile(name), keyFile).createServerBuilder();
      return true;
    } catch (SSLException | IllegalArgumentException e) {
      if (keyFile.toFile().length() == 0 || e.getCause() instanceof InvalidKeyException) {
        return false;
      }
      // It may be the certificate's key, encrypted or in another format.
      throw new CommandException(
          "cannot load %s; convert it to unencrypted PKCS #8, or move it away to get a new certificate: %s"
              .formatted(keyFile, e.getMessage()),
          e);
    }
  }

  /** A key without a valid certificate here may belong to a certificate elsewhere. */
  private void backUpKey(String name) throws IOException {
    Path keyFile = secrets.getKeyFile(name);
    if (keyFile.toFile().length() == 0) {
      return;
    }
    int number = 1;
    while (Files.exists(Path.of(keyFile + ".old-" + number))) {
      number++;
    }
    Files.move(keyFile, Path.of(keyFile + ".old-" + number));
  }

  private List<X509Certificate> readCertificates(String name)
      throws IOException, GeneralSecurityException {
    return TlsIdentity.readCertificates(secrets.getCertificateFile(name));
  }

  private void createAuthority()
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = generateKeyPair();
    X500Name name = createName("cellgate " + config.getSettings().formatClusterId());
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keys, AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    backUpKey(Secrets.AUTHORITY_NAME);
    writeFiles(Secrets.AUTHORITY_NAME, builder, keys.getPrivate(), keys.getPrivate());
  }

  private void issueCertificate(String name, Duration validity, boolean renew)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    Secrets.requirePrivateFile(secrets.getKeyFile(Secrets.AUTHORITY_NAME));
    X509CertificateHolder authority =
        readPem(secrets.getCertificateFile(Secrets.AUTHORITY_NAME), X509CertificateHolder.class);
    PrivateKey authorityKey =
        new JcaPEMKeyConverter()
            .setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC")
            .getPrivateKey(
                readPem(secrets.getKeyFile(Secrets.AUTHORITY_NAME), PrivateKeyInfo.class));
    new TlsIdentity(
            secrets.getCertificateFile(Secrets.AUTHORITY_NAME),
            secrets.getKeyFile(Secrets.AUTHORITY_NAME))
        .requireKeyPair(
            authorityKey, readCertificates(Secrets.AUTHORITY_NAME).getFirst().getPublicKey());
    KeyPair keys = generateKeyPair();
    GeneralName alternativeName =
        new GeneralName(Hosts.isLiteral(name) ? GeneralName.iPAddress : GeneralName.dNSName, name);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder builder =
        createBuilder(
                authority.getSubject(), createName(PeerTls.toCommonName(name)), keys, validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.subjectAlternativeName, false, new GeneralNames(alternativeName))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(authority.getSubjectPublicKeyInfo()));
    if (!renew) {
      backUpKey(name);
    }
    writeFiles(name, builder, keys.getPrivate(), authorityKey);
  }

  private void writeFiles(
      String name, X509v3CertificateBuilder builder, PrivateKey key, PrivateKey signingKey)
      throws IOException, OperatorCreationException {
    X509CertificateHolder certificate =
        builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey));
    writePem(secrets.getKeyFile(name), new JcaPKCS8Generator(key, null).generate());
    writePem(secrets.getCertificateFile(name), certificate);
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
      throws IOException, GeneralSecurityException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(VALIDITY_START),
            Date.from(Instant.now().plus(validity)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X500Name createName(String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  static <T> T readPem(Path file, Class<T> type) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      Object value = parser.readObject();
      if (!type.isInstance(value)) {
        throw new CommandException(file + " was not written by 'cellgate certificates'");
      }
      return type.cast(value);
    }
  }

  private static void writePem(Path file, Object value) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    DurableFiles.writeFile(file, text.toString());
  }
}
