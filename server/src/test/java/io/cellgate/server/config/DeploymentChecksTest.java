package io.cellgate.server.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeploymentChecksTest {
  @TempDir Path directory;

  @Test
  void authorityKeyThatEveryUserCanReadSignsNothing() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 1);
    CertificateIssuer issuer = new CertificateIssuer(config);
    issuer.issueCertificates(Duration.ofDays(1), false);
    Files.setPosixFilePermissions(
        config.getSecrets().getKeyFile(Secrets.AUTHORITY_NAME),
        PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> issuer.issueCertificates(Duration.ofDays(1), true))
        .hasMessageContaining("ca.key is readable by every user");
  }

  @ParameterizedTest
  @CsvSource({"2001:db8::1, 2001:db8:0::1", "192.0.2.1, ::ffff:192.0.2.1"})
  void twoSpellingsOfAnAddressAreOneHost(String firstHost, String secondHost) {
    ClusterConfig config = TestConfigs.createConfig(directory, 1);
    List<ProcessConfig> routers =
        List.of(
            config.getProcess("router-a-0").createReplacement(firstHost, 1, 0),
            config.getProcess("router-b-0").createReplacement(secondHost, 2, 0));
    assertThatThrownBy(() -> config.withProcesses(routers))
        .hasMessageContaining("is in both site 'a' and site 'b'");
  }
}
