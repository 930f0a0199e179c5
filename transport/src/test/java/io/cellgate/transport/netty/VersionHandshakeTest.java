package io.cellgate.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.core.version.VersionState;
import io.cellgate.transport.Message;
import io.cellgate.transport.Service;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionHandshakeTest {
  private static final Map<String, Peer> PEERS =
      Map.of(
          "client", new Peer("client", "a", "127.0.0.1", 0, false, 0),
          "server", new Peer("server", "a", "127.0.0.1", 0, false, 0));

  /** The peer of the case (8, 7) can activate version 8 while the connection stays open. */
  @ParameterizedTest
  @CsvSource({"7, 7", "8, 7", "8, 8"})
  void eitherEndAdoptsTheVersionsOfItsPeer(int required, int active) throws Exception {
    ClusterVersion peer = createVersion(8, required, active);
    ClusterVersion oldDisk = createVersion(8, 7, 7);
    ClusterVersion emptyDisk = new ClusterVersion(7, 8);

    runHandshake("client", oldDisk, peer);
    runHandshake("client", peer, emptyDisk);

    assertThat(new ClusterVersion[] {peer, oldDisk, emptyDisk})
        .extracting(ClusterVersion::getState)
        .containsOnly(new VersionState(7, 8, required, active));
  }

  @Test
  void connectionUsesTheNewestVersionOfBothEnds() throws Exception {
    assertThat(runHandshake("client", createVersion(7, 7, 7), createVersion(8, 7, 7))).isEqualTo(7);
    assertThat(runHandshake("client", createVersion(8, 7, 7), createVersion(8, 7, 7))).isEqualTo(8);
  }

  @Test
  void buildWithoutTheRequiredVersionIsRefused() throws Exception {
    ClusterVersion oldBuild = createVersion(7, 7, 7);
    ClusterVersion finalizing = createVersion(8, 8, 7);

    assertThatThrownBy(() -> runHandshake("client", oldBuild, finalizing))
        .hasMessageContaining("incompatible releases");
    assertThatThrownBy(() -> runHandshake("client", finalizing, oldBuild))
        .hasMessageContaining("incompatible releases");
  }

  @Test
  void toolDoesNotRaiseTheVersion() throws Exception {
    ClusterVersion server = createVersion(8, 7, 7);

    runHandshake(Credentials.OPERATOR_ID, createVersion(8, 8, 8), server);

    assertThat(server.getState()).isEqualTo(new VersionState(7, 8, 7, 7));
  }

  /** The administrative connection must stay, since it carries the reply to the raise. */
  @ParameterizedTest
  @CsvSource({"true, SHARD, true", "true, ADMIN, false", "false, SHARD, false"})
  void requiredVersionEndsOnlyTheDataConnectionOfATool(
      boolean isTool, Service service, boolean isOutdated) throws Exception {
    ClusterVersion serverVersion = createVersion(8, 7, 7);
    Handshake client =
        createHandshake(isTool ? Credentials.OPERATOR_ID : "client", createVersion(8, 7, 7));
    Handshake server = createHandshake("server", serverVersion);
    server.readHello(encodeMessage(client.createHello("server", service)));
    client.answerChallenge(encodeMessage(server.createChallenge()));
    assertThat(server.isOutdated()).isFalse();

    serverVersion.raiseVersions(8, 7);

    assertThat(server.isOutdated()).isEqualTo(isOutdated);
  }

  @Test
  void peerIsRefusedUntilItsVersionIsStored() throws Exception {
    ClusterVersion server = createVersion(8, 7, 7);
    server.setStore(_ -> {
      throw new IOException("disk full");
    });

    assertThatThrownBy(() -> runHandshake("client", createVersion(8, 8, 8), server))
        .hasMessage("cluster version 8 cannot be stored: disk full");
    assertThat(server.isActive(8)).isFalse();
  }

  private static ClusterVersion createVersion(int newest, int required, int active)
      throws IOException {
    ClusterVersion version = new ClusterVersion(7, newest);
    version.raiseVersions(required, active);
    return version;
  }

  /** Returns the protocol version, which both ends must agree on. */
  private static int runHandshake(
      String clientId, ClusterVersion clientVersion, ClusterVersion serverVersion)
      throws Handshake.RefusedException {
    Handshake client = createHandshake(clientId, clientVersion);
    Handshake server = createHandshake("server", serverVersion);
    server.readHello(encodeMessage(client.createHello("server", Service.SHARD)));
    Message proof = client.answerChallenge(encodeMessage(server.createChallenge()));
    server.verifyProof(encodeMessage(proof));
    client.adoptClusterVersion();
    server.adoptClusterVersion();
    assertThat(client.getProtocolVersion()).isEqualTo(server.getProtocolVersion());
    return client.getProtocolVersion();
  }

  private static Handshake createHandshake(String id, ClusterVersion version) {
    return new Handshake(
        new Credentials(
            1,
            id,
            PEERS,
            "cluster secret".getBytes(UTF_8),
            null,
            InjectedLinks.create(Duration.ZERO),
            () -> GenerationState.INITIAL,
            version),
        InstanceRegistry.NONE);
  }

  private static ByteReader encodeMessage(Message message) {
    ByteWriter writer = new ByteWriter();
    message.writeTo(writer);
    return new ByteReader(writer.toByteArray());
  }
}
