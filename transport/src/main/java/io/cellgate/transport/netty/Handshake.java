package io.cellgate.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.core.version.VersionState;
import io.cellgate.transport.Message;
import io.cellgate.transport.Service;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Mutual authentication by the cluster secret, which never crosses the network.
 *
 * <pre>
 * client: hello      layout, versions, cluster id, client id, server id, binding digests, service,
 *                    generation, instances, nonce
 * server: challenge  true, (versions, generation, instances, nonce), HMAC("server", all so far);
 *                    or false, the reason
 * client: proof      HMAC("client", all so far), followed at once by its queued messages
 * </pre>
 */
final class Handshake {
  /** A hello between nodes has 18 bytes and twice the id for each node of the cluster. */
  static final int MAX_FRAME_BYTES = 64 << 10;

  /**
   * Identifies the layout of the hello. Releases that did not negotiate sent their version here.
   */
  private static final int HELLO_LAYOUT = ClusterVersion.FIRST;

  private static final int NONCE_BYTES = 16;
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** The peer is refused. The message completes "the connection was closed because". */
  static final class RefusedException extends Exception {
    private static final long serialVersionUID = 1L;

    RefusedException(String reason) {
      super(reason, null, false, false);
    }
  }

  /** The client's claims, which are unproven until {@link #verifyProof} returns. */
  record Hello(String clientId, Service service) {}

  private final Credentials credentials;
  private final InstanceExchange instances;
  private final ByteWriter transcript = new ByteWriter();
  private @Nullable String peerId;
  private @Nullable Service peerService;
  private @Nullable BindingExchange bindings;
  private @Nullable GenerationState peerGeneration;
  private @Nullable VersionState peerVersions;

  /** Those of the challenge; null on a client. */
  private @Nullable VersionState sentVersions;

  Handshake(Credentials credentials, InstanceRegistry registry) {
    this.instances = new InstanceExchange(credentials, registry);
    this.credentials = credentials;
  }

  Message createHello(String serverId, Service service) {
    credentials.version().getState().writeTo(transcript.writeInt(HELLO_LAYOUT));
    transcript
        .writeLong(credentials.clusterId())
        .writeString(credentials.localId())
        .writeString(serverId);
    recordBindings(serverId).writeDigests(transcript);
    peerService = service;
    transcript.writeEnum(service);
    credentials.generation().get().writeTo(transcript);
    instances.selectNodes(serverId, service);
    instances.writeNumbers(transcript);
    byte[] hello = transcript.writeRaw(createNonce()).toByteArray();
    return writer -> writer.writeRaw(hello);
  }

  Hello readHello(ByteReader hello) throws RefusedException {
    transcript.writeRaw(hello.getBuffer(), hello.getOffset(), hello.getRemaining());
    int version = hello.readInt();
    if (version != HELLO_LAYOUT) {
      throw new RefusedException("protocol version is " + version + ", expected " + HELLO_LAYOUT);
    }
    readPeerVersions(hello);
    if (hello.readLong() != credentials.clusterId()) {
      throw new RefusedException("the two ends have different cluster ids or shard placements");
    }
    String clientId = hello.readString();
    if (!hello.readString().equals(credentials.localId())) {
      throw new RefusedException("the address belongs to another process of this cluster");
    }
    recordBindings(clientId).verifyDigests(hello);
    Service service = hello.readEnum(Service.values());
    peerService = service;
    if (isPeerRemoved()) {
      throw new RefusedException("the client was removed from the cluster");
    }
    readPeerGeneration(hello);
    instances.selectNodes(clientId, service);
    instances.readNumbers(hello);
    return new Hello(clientId, service);
  }

  Message createChallenge() {
    ByteWriter claims = new ByteWriter();
    sentVersions = credentials.version().getState();
    sentVersions.writeTo(claims);
    credentials.generation().get().writeTo(claims);
    instances.writeNumbers(claims);
    byte[] body = claims.writeRaw(createNonce()).toByteArray();
    transcript.writeRaw(body);
    return writer -> writer.writeBoolean(true).writeBytes(body).writeRaw(computeMac("server"));
  }

  static Message createRefusal(String reason) {
    return writer -> writer.writeBoolean(false).writeString(reason);
  }

  /** Verifies the server's {@code challenge} and returns the client's proof. */
  Message answerChallenge(ByteReader challenge) throws RefusedException {
    if (!challenge.readBoolean()) {
      throw new RefusedException(
          "the peer refused it: " + challenge.readString().replaceAll("\\p{Cntrl}", "?"));
    }
    byte[] body = challenge.readBytes();
    transcript.writeRaw(body);
    verifyMac("server", challenge);
    ByteReader claims = new ByteReader(body);
    readPeerVersions(claims);
    readPeerGeneration(claims);
    instances.readNumbers(claims);
    return writer -> writer.writeRaw(computeMac("client"));
  }

  void verifyProof(ByteReader proof) throws RefusedException {
    verifyMac("client", proof);
    instances.confirmAddress(requireNonNull(peerId));
  }

  /** Returns whether the peer is a new instance that no node has reached at its address yet. */
  boolean isPeerUnconfirmed() {
    return instances.isPeerUnconfirmed(requireNonNull(peerId));
  }

  boolean hasUnconfirmedEnd() {
    return instances.hasUnconfirmedEnd(requireNonNull(peerId));
  }

  /** Returns the newest version of both ends, which determines the connection's framing. */
  int getProtocolVersion() {
    return Math.min(
        credentials.version().getState().newest(), requireNonNull(peerVersions).newest());
  }

  /**
   * Stores the versions of the authenticated peer before it can send those formats. A required
   * version can become active while this connection stays open.
   */
  void adoptClusterVersion() throws RefusedException {
    VersionState peer = requireNonNull(peerVersions);
    VersionState local = credentials.version().getState();
    // A tool may have learned its version from another cluster.
    if (Credentials.OPERATOR_ID.equals(peerId)
        || (peer.required() <= local.required() && peer.active() <= local.active())) {
      return;
    }
    try {
      credentials.version().raiseVersions(peer.required(), peer.active());
    } catch (IOException e) {
      throw new RefusedException(
          "cluster version " + peer.required() + " cannot be stored: " + e.getMessage());
    }
  }

  /** Follows {@link #answerChallenge} or {@link #verifyProof}. */
  void storeInstanceNumbers() throws RefusedException {
    instances.storeNumbers(requireNonNull(peerId));
  }

  /**
   * Returns whether a node that concerns the peer was added or replaced since the hello, or the
   * peer has been fenced or removed, or must learn a new version.
   */
  boolean isOutdated() {
    return isPeerFenced()
        || isPeerRemoved()
        || isPeerIncompatible()
        || hasToolMissedVersion()
        || instances.isOutdated()
        || (bindings != null && bindings.isOutdated());
  }

  /** A tool learns versions only from handshakes, and a backup marks its files with them. */
  private boolean hasToolMissedVersion() {
    return sentVersions != null
        && Credentials.OPERATOR_ID.equals(peerId)
        && peerService == Service.SHARD
        && sentVersions.required() < credentials.version().getState().required();
  }

  private void readPeerVersions(ByteReader reader) throws RefusedException {
    peerVersions = VersionState.readFrom(reader);
    if (isPeerIncompatible()) {
      throw new RefusedException(
          "the two ends run incompatible releases: %s supports %s, and its peer %s"
              .formatted(credentials.localId(), credentials.version().getState(), peerVersions));
    }
  }

  private boolean isPeerIncompatible() {
    return peerVersions != null && !credentials.version().getState().isCompatibleWith(peerVersions);
  }

  private void readPeerGeneration(ByteReader reader) throws RefusedException {
    peerGeneration = GenerationState.readFrom(reader);
    if (isPeerFenced()) {
      throw new RefusedException(
          "the two ends are in different cluster generations; restart the one that missed a forced recovery with the current topology file");
    }
  }

  private boolean isPeerFenced() {
    return peerId != null
        && peerGeneration != null
        && !credentials.acceptsGeneration(peerId, peerGeneration);
  }

  private boolean isPeerRemoved() {
    return peerId != null && peerService != null && credentials.isRemovedFrom(peerId, peerService);
  }

  private BindingExchange recordBindings(String newPeerId) {
    peerId = newPeerId;
    bindings = new BindingExchange(credentials, newPeerId);
    return bindings;
  }

  private void verifyMac(String role, ByteReader frame) throws RefusedException {
    if (!MessageDigest.isEqual(computeMac(role), frame.readRaw(frame.getRemaining()))) {
      throw new RefusedException("the two ends have different cluster secrets");
    }
  }

  private byte[] computeMac(String role) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(credentials.secret(), MAC_ALGORITHM));
      mac.update(role.getBytes(UTF_8));
      return mac.doFinal(transcript.toByteArray());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(MAC_ALGORITHM + " is unavailable", e);
    }
  }

  private static byte[] createNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    return nonce;
  }
}
