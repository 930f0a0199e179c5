package io.cellgate.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.auth.PasswordHash;
import io.cellgate.server.CommandException;
import io.cellgate.transport.netty.Credentials;
import io.cellgate.transport.netty.PeerTls;
import io.cellgate.transport.netty.TlsIdentity;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import javax.net.ssl.SSLException;

/** A cluster's secrets directory. A secret that every user of the machine can read is refused. */
public record Secrets(Path directory) {
  /** The certificate name of the authority that signs all others. */
  public static final String AUTHORITY_NAME = "ca";

  private static final int CLUSTER_SECRET_BYTES = 32;
  private static final int PASSWORD_BYTES = 12;

  public static String generatePassword() {
    return generateHexText(PASSWORD_BYTES);
  }

  /** Writes the secrets of a new cluster. */
  public void createSecrets(String rootPassword) {
    DurableFiles.writeFile(getClusterSecretFile(), generateHexText(CLUSTER_SECRET_BYTES) + "\n");
    writeRootPassword(rootPassword);
  }

  public void writeRootPassword(String password) {
    DurableFiles.writeFile(getRootPasswordFile(), password + "\n");
    DurableFiles.writeFile(getRootHashFile(), PasswordHash.compute(password).encode() + "\n");
  }

  public String readRootPassword() {
    return readSecret(getRootPasswordFile()).replaceFirst("\r?\n\\z", "");
  }

  public PasswordHash readRootPasswordHash() {
    try {
      return PasswordHash.parse(readSecret(getRootHashFile()).strip());
    } catch (IllegalArgumentException e) {
      throw new CommandException(getRootHashFile() + " is invalid: " + e.getMessage(), e);
    }
  }

  public Path getRootPasswordFile() {
    return directory.resolve("root.password");
  }

  public Path getCertificateFile(String name) {
    return directory.resolve(name + ".crt");
  }

  public Path getKeyFile(String name) {
    return directory.resolve(name + ".key");
  }

  /**
   * Returns the TLS context of {@code host} for MySQL and HTTP clients, which need no certificate.
   */
  public SslContext loadServerTls(String host) {
    try {
      return new TlsIdentity(getCertificateFile(host), getKeyFile(host))
          .createServerBuilder()
          .protocols("TLSv1.3", "TLSv1.2")
          .build();
    } catch (SSLException | IllegalArgumentException e) {
      throw createTlsError(host, e);
    }
  }

  /** Returns when the first certificate of {@code host} or of the authority expires. */
  public Instant readCertificateExpiry(String host) {
    try {
      List<X509Certificate> certificates =
          new ArrayList<>(TlsIdentity.readCertificates(getCertificateFile(host)));
      certificates.addAll(TlsIdentity.readCertificates(getCertificateFile(AUTHORITY_NAME)));
      return certificates.stream()
          .map(certificate -> certificate.getNotAfter().toInstant())
          .min(Comparator.naturalOrder())
          .orElseThrow();
    } catch (IOException | GeneralSecurityException e) {
      throw createTlsError(host, e);
    }
  }

  PeerTls loadPeerTls(String name) {
    for (Path file :
        List.of(getCertificateFile(AUTHORITY_NAME), getCertificateFile(name), getKeyFile(name))) {
      if (!Files.exists(file)) {
        throw new CommandException(
            "TLS is required, but "
                + file
                + " is missing; "
                + (name.equals(Credentials.OPERATOR_ID)
                    ? "run this command on the operator's machine, after 'cellgate certificates'"
                    : "copy it from the operator's machine, where 'cellgate certificates' creates it"));
      }
    }
    requirePrivateFile(getKeyFile(name));
    try {
      return PeerTls.load(
          getCertificateFile(AUTHORITY_NAME), getCertificateFile(name), getKeyFile(name));
    } catch (SSLException | IllegalArgumentException e) {
      throw createTlsError(name, e);
    }
  }

  byte[] readClusterSecret() {
    String secret = readSecret(getClusterSecretFile()).strip();
    if (secret.length() < CLUSTER_SECRET_BYTES) {
      throw new CommandException(
          getClusterSecretFile() + " has fewer than " + CLUSTER_SECRET_BYTES + " characters");
    }
    return secret.getBytes(UTF_8);
  }

  Path getClusterSecretFile() {
    return directory.resolve("cluster.secret");
  }

  private Path getRootHashFile() {
    return directory.resolve("root.hash");
  }

  private CommandException createTlsError(String name, Exception cause) {
    return new CommandException(
        "cannot load the certificate of '"
            + name
            + "' from "
            + directory
            + ": "
            + cause.getMessage(),
        cause);
  }

  private static String readSecret(Path file) {
    requirePrivateFile(file);
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new CommandException("cannot read " + file + ": " + e, e);
    }
  }

  static void requirePrivateFile(Path file) {
    try {
      if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
        throw new CommandException(file + " is readable by every user; run: chmod 600 " + file);
      }
    } catch (NoSuchFileException e) {
      throw new CommandException(
          file + " is missing; copy it from the machine where the topology was generated", e);
    } catch (IOException e) {
      throw new CommandException("cannot read " + file + ": " + e, e);
    }
  }

  private static String generateHexText(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
