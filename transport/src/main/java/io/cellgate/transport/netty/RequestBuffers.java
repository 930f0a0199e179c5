package io.cellgate.transport.netty;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Limits the memory of the connections on which a node receives requests. Each thread of each
 * router has one, so limits for one connection do not bound the sum. Requests that are arriving,
 * queued replies and the bytes in injected links each get {@code limitBytes}.
 *
 * <p>The SQL threads of a router share another instance for the replies that are arriving. All
 * methods but {@link #canQueueReply} are thread-safe.
 */
final class RequestBuffers {
  /** Each connection can receive a frame of this size without a reservation. */
  private static final int MAX_UNRESERVED_FRAME_BYTES = 64 << 10;

  /** Frames up to this fraction of the limit have half as much again, and queue only beyond it. */
  private static final int MEDIUM_FRAME_DIVISOR = 32;

  private static final int MIN_LINK_BYTES = 128 << 10;

  private final long limitBytes;
  private final Set<NettyConnection> connections = ConcurrentHashMap.newKeySet();
  private final Map<NettyConnection, Integer> reservedFrames = new HashMap<>();
  private final SequencedMap<NettyConnection, Integer> waitingFrames = new LinkedHashMap<>();
  private final Map<NettyConnection, Integer> mediumFrames = new HashMap<>();
  private long reservedBytes;
  private long mediumBytes;

  RequestBuffers(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  void addConnection(NettyConnection connection) {
    connections.add(connection);
  }

  synchronized void removeConnection(NettyConnection connection) {
    connections.remove(connection);
    releaseFrame(connection);
  }

  /**
   * Returns whether {@code connection} may allocate its present frame. If not, it stops reading
   * until the frames before it have arrived.
   */
  synchronized boolean tryReserveFrame(NettyConnection connection, int frameBytes) {
    if (frameBytes <= MAX_UNRESERVED_FRAME_BYTES
        || hasReservation(connection)
        || !connections.contains(connection)) {
      return true;
    }
    if (isMediumFrame(frameBytes)
        && !waitingFrames.containsKey(connection)
        && tryReserveMediumBytes(connection, frameBytes)) {
      return true;
    }
    waitingFrames.putIfAbsent(connection, frameBytes);
    grantFrames();
    boolean isReserved = hasReservation(connection);
    connection.setWaitsForMemory(!isReserved);
    return isReserved;
  }

  /** Ends the reservation of {@code connection}, or its wait for one. */
  synchronized void releaseFrame(NettyConnection connection) {
    mediumBytes -= requireNonNullElse(mediumFrames.remove(connection), 0);
    Integer frameBytes = reservedFrames.remove(connection);
    if (frameBytes != null) {
      reservedBytes -= frameBytes;
    } else if (waitingFrames.remove(connection) != null) {
      connection.setWaitsForMemory(false);
    }
    grantFrames();
  }

  synchronized boolean hasReservation(NettyConnection connection) {
    return reservedFrames.containsKey(connection) || mediumFrames.containsKey(connection);
  }

  /**
   * Closes the connections of the silent {@code peerId} that have or await a reservation. Each
   * would otherwise take its turn to block other peers until its own timeout. One that was
   * established after {@code lastReceiveNanoTime} stays open, since a restarted peer may own it.
   */
  synchronized void abortFramesOf(String peerId, long lastReceiveNanoTime) {
    Stream.of(waitingFrames, reservedFrames, mediumFrames)
        .flatMap(frames -> frames.keySet().stream())
        .filter(connection -> connection.getPeerId().equals(peerId))
        .filter(connection -> !connection.isEstablishedAfter(lastReceiveNanoTime))
        .toList()
        .forEach(connection ->
            connection.runOnLoop(
                () -> connection.abort("the peer was unresponsive within a large message")));
  }

  /** A reply above the limit fits while at most half of the limit is queued. */
  boolean canQueueReply(long replyBytes) {
    long queuedBytes = connections.stream().mapToLong(NettyConnection::getQueuedBytes).sum();
    return queuedBytes + Math.min(replyBytes, limitBytes / 2) <= limitBytes;
  }

  /** Returns how many bytes the injected link of {@code connection} may hold. */
  long getLinkLimitBytes(NettyConnection connection) {
    return connections.contains(connection)
        ? Math.max(MIN_LINK_BYTES, limitBytes / connections.size())
        : Long.MAX_VALUE;
  }

  private void grantFrames() {
    for (var next = findGrantableConnection(); next != null; next = findGrantableConnection()) {
      int frameBytes = requireNonNull(waitingFrames.remove(next));
      reservedFrames.put(next, frameBytes);
      reservedBytes += frameBytes;
      next.setWaitsForMemory(false);
    }
    grantMediumBytes((_, frameBytes) -> isMediumFrame(frameBytes));
    // Slow links to other sites can hold the whole limit for seconds.
    grantMediumBytes((connection, _) -> connection.isPeerInLocalSite());
  }

  private boolean isMediumFrame(int frameBytes) {
    return frameBytes <= limitBytes / MEDIUM_FRAME_DIVISOR;
  }

  /** Lets waiting frames for which {@code isEligible} holds use the bytes of medium frames. */
  private void grantMediumBytes(BiPredicate<NettyConnection, Integer> isEligible) {
    for (NettyConnection connection : List.copyOf(waitingFrames.keySet())) {
      // Resuming an earlier connection can close it, which grants frames too.
      Integer frameBytes = waitingFrames.get(connection);
      if (frameBytes != null
          && isEligible.test(connection, frameBytes)
          && tryReserveMediumBytes(connection, frameBytes)) {
        waitingFrames.remove(connection);
        connection.setWaitsForMemory(false);
      }
    }
  }

  private boolean tryReserveMediumBytes(NettyConnection connection, int frameBytes) {
    if (mediumBytes + frameBytes > limitBytes / 2) {
      return false;
    }
    mediumFrames.put(connection, frameBytes);
    mediumBytes += frameBytes;
    return true;
  }

  /**
   * Frames are granted in FIFO order, but a peer may reserve only half of the limit, or one frame.
   * Other peers pass its waiting frames, so that its slow link does not block them.
   */
  private @Nullable NettyConnection findGrantableConnection() {
    Set<String> skippedPeerIds = new HashSet<>();
    for (var frame : waitingFrames.entrySet()) {
      String peerId = frame.getKey().getPeerId();
      if (skippedPeerIds.contains(peerId)) {
        continue;
      }
      long peerBytes = sumReservedBytes(peerId);
      if (peerBytes == 0 || peerBytes + frame.getValue() <= limitBytes / 2) {
        return reservedBytes == 0 || reservedBytes + frame.getValue() <= limitBytes
            ? frame.getKey()
            : null;
      }
      skippedPeerIds.add(peerId);
    }
    return null;
  }

  private long sumReservedBytes(String peerId) {
    return reservedFrames.entrySet().stream()
        .filter(frame -> frame.getKey().getPeerId().equals(peerId))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}
