package io.cellgate.server.config;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.transport.netty.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of two authorities that an operator has mixed. */
class CertificateIssuerTest {
  private static final Duration VALIDITY = Duration.ofDays(1);
  private static final String NAME = Credentials.OPERATOR_ID;

  private CertificateIssuer issuer;
  private Secrets secrets;
  private Secrets otherSecrets;

  @BeforeEach
  void issueCertificates(@TempDir Path directory) {
    ClusterConfig config = TestConfigs.createConfig(directory.resolve("cluster"), 1);
    ClusterConfig otherConfig = TestConfigs.createConfig(directory.resolve("other"), 1);
    issuer = new CertificateIssuer(config);
    issuer.issueCertificates(VALIDITY, false);
    new CertificateIssuer(otherConfig).issueCertificates(VALIDITY, false);
    secrets = config.getSecrets();
    otherSecrets = otherConfig.getSecrets();
  }

  @Test
  void renewalWithTheKeyOfAnotherAuthorityChangesNoFile() throws IOException {
    copyKey(Secrets.AUTHORITY_NAME);
    String key = Files.readString(secrets.getKeyFile(NAME));

    assertThatThrownBy(() -> issuer.issueCertificates(VALIDITY, true))
        .hasMessageContaining("ca.key is not the key of");

    assertThat(secrets.getKeyFile(NAME)).hasContent(key);
  }

  @Test
  void replacesOnlyTheCertificateOfAnotherAuthority() throws IOException {
    Files.copy(
        otherSecrets.getCertificateFile(NAME), secrets.getCertificateFile(NAME), REPLACE_EXISTING);

    assertThat(issuer.issueCertificates(VALIDITY, false)).containsExactly(NAME);
    assertThat(issuer.issueCertificates(VALIDITY, false)).isEmpty();
  }

  @Test
  void expiryIsThatOfTheFirstCertificateToExpire() {
    Instant start = Instant.now();
    issuer.issueCertificates(Duration.ofDays(3), true);

    assertThat(secrets.readCertificateExpiry(NAME))
        .isBetween(start.plus(Duration.ofDays(2)), start.plus(Duration.ofDays(4)));
  }

  @Test
  void replacesExpiredCertificates() {
    List<String> names = issuer.issueCertificates(Duration.ofHours(-1), true);

    assertThat(issuer.issueCertificates(VALIDITY, false)).isNotEmpty().isEqualTo(names);
  }

  @Test
  void replacesACertificateWhoseKeyIsMissingEmptyOrMismatched() throws IOException {
    Files.delete(secrets.getKeyFile(NAME));
    assertThat(issuer.issueCertificates(VALIDITY, false)).containsExactly(NAME);
    Files.writeString(secrets.getKeyFile(NAME), "");
    assertThat(issuer.issueCertificates(VALIDITY, false)).containsExactly(NAME);
    copyKey(NAME);
    assertThat(issuer.issueCertificates(VALIDITY, false)).containsExactly(NAME);
    assertThat(issuer.issueCertificates(VALIDITY, false)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ENCRYPTED PRIVATE KEY", "EC PRIVATE KEY"})
  void keepsAValidCertificateWhoseKeyCannotBeLoaded(String pemType) throws IOException {
    Path keyFile = secrets.getKeyFile(NAME);
    String key = "-----BEGIN %s-----\nMAA=\n-----END %s-----\n".formatted(pemType, pemType);
    Files.writeString(keyFile, key);
    String certificate = Files.readString(secrets.getCertificateFile(NAME));

    assertThatThrownBy(() -> issuer.issueCertificates(VALIDITY, false))
        .hasMessageContainingAll("operator.key", "unencrypted PKCS #8");

    assertThat(keyFile).hasContent(key);
    assertThat(secrets.getCertificateFile(NAME)).hasContent(certificate);
  }

  @ParameterizedTest
  @ValueSource(strings = {NAME, Secrets.AUTHORITY_NAME})
  void keepsEveryKeyWhoseCertificateIsMissing(String name) throws IOException {
    for (int number = 1; number <= 2; number++) {
      String key = Files.readString(secrets.getKeyFile(name));
      Files.delete(secrets.getCertificateFile(name));

      issuer.issueCertificates(VALIDITY, false);

      assertThat(secrets.directory().resolve(name + ".key.old-" + number)).hasContent(key);
    }
  }

  @Test
  void refusesToLoadTheKeyOfAnotherCertificate() throws IOException {
    copyKey(NAME);

    assertThatThrownBy(() -> secrets.loadPeerTls(NAME))
        .hasMessageContaining("operator.key is not the key of");
  }

  private void copyKey(String name) throws IOException {
    Files.copy(
        otherSecrets.getKeyFile(name), secrets.getKeyFile(name), REPLACE_EXISTING, COPY_ATTRIBUTES);
  }
}
