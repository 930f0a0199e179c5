package io.cellgate.transport.netty;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Limits the memory of the connections on which a node receives requests. Each thread of each
 * router has one, so limits for one connection do not bound the sum. Requests that are arriving,
 * queued replies and the bytes in injected links each get {@code limitBytes}.
 */
final class RequestBuffers {
  /** Each connection can receive a frame of this size without a reservation. */
  private static final int MAX_UNRESERVED_FRAME_BYTES = 64 << 10;

  private static final int MIN_LINK_BYTES = 128 << 10;

  private final long limitBytes;
  private final Set<NettyConnection> connections = new HashSet<>();
  private final Map<NettyConnection, Integer> reservedFrames = new HashMap<>();
  private final SequencedMap<NettyConnection, Integer> waitingFrames = new LinkedHashMap<>();
  private long reservedBytes;

  RequestBuffers(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  void addConnection(NettyConnection connection) {
    connections.add(connection);
  }

  void removeConnection(NettyConnection connection) {
    connections.remove(connection);
    releaseFrame(connection);
  }

  /**
   * Returns whether {@code connection} may allocate its present frame. If not, it stops reading
   * until the frames before it have arrived.
   */
  boolean tryReserveFrame(NettyConnection connection, int frameBytes) {
    if (frameBytes <= MAX_UNRESERVED_FRAME_BYTES
        || reservedFrames.containsKey(connection)
        || !connections.contains(connection)) {
      return true;
    }
    waitingFrames.putIfAbsent(connection, frameBytes);
    grantFrames();
    boolean isReserved = reservedFrames.containsKey(connection);
    connection.setWaitsForMemory(!isReserved);
    return isReserved;
  }

  /** Ends the reservation of {@code connection}, or its wait for one. */
  void releaseFrame(NettyConnection connection) {
    Integer frameBytes = reservedFrames.remove(connection);
    if (frameBytes != null) {
      reservedBytes -= frameBytes;
    } else if (waitingFrames.remove(connection) != null) {
      connection.setWaitsForMemory(false);
    }
    grantFrames();
  }

  /**
   * If the silent {@code connection} has a reservation, closes all of its peer's connections that
   * have or await one. Each would otherwise take its turn to block other peers until its timeout.
   */
  void abortStalledPeer(NettyConnection connection) {
    if (reservedFrames.containsKey(connection)) {
      Stream.concat(waitingFrames.keySet().stream(), reservedFrames.keySet().stream())
          .filter(other -> other.getPeerId().equals(connection.getPeerId()))
          .toList()
          .forEach(other -> other.abort("the peer was unresponsive within a large request"));
    }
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
    while (!waitingFrames.isEmpty()
        && (reservedBytes == 0
            || reservedBytes + waitingFrames.firstEntry().getValue() <= limitBytes)) {
      var frame = waitingFrames.pollFirstEntry();
      reservedFrames.put(frame.getKey(), frame.getValue());
      reservedBytes += frame.getValue();
      frame.getKey().setWaitsForMemory(false);
    }
  }
}
