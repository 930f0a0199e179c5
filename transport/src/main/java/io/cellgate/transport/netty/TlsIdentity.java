package io.cellgate.transport.netty;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A PEM certificate chain and its key. The JDK decodes a PKCS #8 key, because Netty would load
 * Bouncy Castle for it, which doubles a process's start-up time. Netty reads the older key formats.
 */
public record TlsIdentity(Path certificateFile, Path keyFile) {
  private static final Pattern PKCS8_KEY = Pattern.compile("-BEGIN PRIVATE KEY-+([^-]+)-");

  public SslContextBuilder createServerBuilder() throws SSLException {
    Decoded decoded = decodeFiles();
    return decoded == null
        ? SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
        : SslContextBuilder.forServer(decoded.key(), decoded.chain());
  }

  SslContextBuilder createClientBuilder() throws SSLException {
    Decoded decoded = decodeFiles();
    return decoded == null
        ? SslContextBuilder.forClient().keyManager(certificateFile.toFile(), keyFile.toFile())
        : SslContextBuilder.forClient().keyManager(decoded.key(), decoded.chain());
  }

  public static List<X509Certificate> readCertificates(Path file)
      throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
          .map(X509Certificate.class::cast)
          .toList();
    }
  }

  /** Throws unless {@code privateKey}, from the key file, belongs to the certificate's key. */
  public void requireKeyPair(PrivateKey privateKey, PublicKey publicKey)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            publicKey instanceof ECPublicKey ? "SHA256withECDSA" : "SHA256withRSA");
    signature.initSign(privateKey);
    byte[] signed = signature.sign();
    signature.initVerify(publicKey);
    if (!signature.verify(signed)) {
      throw new InvalidKeyException(keyFile + " is not the key of " + certificateFile);
    }
  }

  private record Decoded(PrivateKey key, List<X509Certificate> chain) {}

  /** BoringSSL loads other keys too, and then fails every handshake. */
  private void requireSupportedKey(PublicKey key) {
    int fieldBits =
        key instanceof ECPublicKey ecKey
            ? ecKey.getParams().getCurve().getField().getFieldSize()
            : 0;
    if (!key.getAlgorithm().equals("RSA") && fieldBits != 256 && fieldBits != 384) {
      throw new IllegalArgumentException(
          "the key of %s is %s, expected RSA, P-256 or P-384"
              .formatted(certificateFile, fieldBits > 0 ? "P-" + fieldBits : key.getAlgorithm()));
    }
  }

  /** Returns null unless the key is in PKCS #8 format. */
  private @Nullable Decoded decodeFiles() throws SSLException {
    try {
      Matcher key = PKCS8_KEY.matcher(Files.readString(keyFile));
      List<X509Certificate> chain = readCertificates(certificateFile);
      if (!chain.isEmpty()) {
        requireSupportedKey(chain.getFirst().getPublicKey());
      }
      if (!key.find() || chain.isEmpty()) {
        return null;
      }
      PublicKey publicKey = chain.getFirst().getPublicKey();
      PrivateKey privateKey =
          KeyFactory.getInstance(publicKey.getAlgorithm())
              .generatePrivate(
                  new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(key.group(1))));
      requireKeyPair(privateKey, publicKey);
      return new Decoded(privateKey, chain);
    } catch (IOException | GeneralSecurityException e) {
      throw new SSLException(e.toString(), e);
    }
  }
}
