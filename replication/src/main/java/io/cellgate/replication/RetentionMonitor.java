package io.cellgate.replication;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.replication.health.HealthMonitor;
import io.cellgate.replication.health.PeerNode;
import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.LogArchive;
import io.cellgate.replication.log.SharedLog;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which entries a node keeps for its peers, and estimates for how long it can. Peers report
 * their progress to every node, so followers keep the same entries as primaries do.
 */
final class RetentionMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetentionMonitor.class);
  private static final long DOWN_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long RATE_WINDOW_NANOS = SECONDS.toNanos(60);

  private final EventLoop loop;
  private final LogRetention retention;
  private final GapOptions gapOptions;
  private final SharedLog log;
  private final LogArchive archive;
  private final HealthMonitor health;
  private final Collection<RaftLog> raftLogs;

  /** For each node that needs the archive, the bytes that had been written to it before that. */
  private final Map<String, Long> startBytesByNode = new HashMap<>();

  private Set<String> expiredNodeIds = Set.of();
  private GapOptions.Usage gapUsage = GapOptions.Usage.BELOW_TARGET;
  private long gapLimitBytes = Long.MAX_VALUE;
  private long sampleTime;
  private long sampledEndAddress;
  private long sampledArchiveBytes;

  /** Sums that decay exponentially, whose quotient is the growth rate of the log. */
  private double recentBytes;

  private double recentNanos;

  RetentionMonitor(
      EventLoop loop,
      ReplicationOptions options,
      SharedLog log,
      HealthMonitor health,
      Collection<RaftLog> raftLogs) {
    this.loop = loop;
    this.retention = options.retention();
    this.gapOptions = options.gaps();
    this.log = log;
    this.archive = log.getArchive();
    this.health = health;
    this.raftLogs = raftLogs;
    sampleTime = loop.nanoTime();
    sampledEndAddress = log.getEndAddress();
    sampledArchiveBytes = archive.getWrittenBytes() - archive.getSizeBytes();
  }

  /** Returns the lowest index after which one of {@code nodeIds} lacks entries of {@code shard}. */
  long getNeededIndex(int shard, List<String> nodeIds) {
    long now = loop.nanoTime();
    return nodeIds.stream()
        .map(health::getPeer)
        .filter(peer -> peer.getReportAgeNanos(now) < retention.maxDowntimeNanos())
        .mapToLong(peer -> peer.getStoredIndex(shard))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Must be called every few seconds. */
  void takeSample() {
    raftLogs.forEach(this::retainEntryIds);
    updateGapUsage();
    long elapsedNanos = loop.nanoTime() - sampleTime;
    double decay = Math.exp(-(double) elapsedNanos / RATE_WINDOW_NANOS);
    recentBytes = recentBytes * decay + (double) (log.getEndAddress() - sampledEndAddress);
    recentNanos = recentNanos * decay + (double) elapsedNanos;
    sampleTime += elapsedNanos;
    sampledEndAddress = log.getEndAddress();
    Set<String> nodeIds =
        selectPeers((raftLog, peer) ->
            peer.getStoredIndex(raftLog.getShard()) < raftLog.getEntryLog().getBase().index());
    archive.setPeerCatchingUp(
        nodeIds.stream()
            .map(health::getPeer)
            .anyMatch(peer -> peer.hasReported() && !isDown(peer)));
    if (archive.getSizeBytes() == 0) {
      startBytesByNode.clear();
    } else {
      startBytesByNode.keySet().retainAll(nodeIds);
      nodeIds.forEach(nodeId -> startBytesByNode.putIfAbsent(nodeId, sampledArchiveBytes));
      updateExpiredNodes();
    }
    sampledArchiveBytes = archive.getWrittenBytes();
  }

  private void updateGapUsage() {
    long pinnedBytes = log.getPinnedBytes();
    gapLimitBytes =
        Math.min(gapOptions.maxBytes(), log.computeDiskLimitBytes(pinnedBytes, sumUncopiedBytes()));
    GapOptions.Usage usage = gapOptions.computeUsage(pinnedBytes, gapLimitBytes);
    if (usage == GapOptions.Usage.ABOVE_LIMIT && usage != gapUsage && pinnedBytes > 0) {
      LOGGER.warn(
          "Replicas that are catching up store no further new entries: they hold {} bytes of log that they cannot apply yet",
          pinnedBytes);
    }
    gapUsage = usage;
  }

  /** Only a copy frees the log after its gap, so that log must not take the copy's space. */
  private long sumUncopiedBytes() {
    return raftLogs.stream()
        .map(raftLog -> raftLog.getCopyService().findStatus())
        .filter(Objects::nonNull)
        .mapToLong(copy -> copy.totalBytes() - copy.copiedBytes())
        .sum();
  }

  GapOptions.Usage getGapUsage() {
    return gapUsage;
  }

  long getGapLimitBytes() {
    return gapLimitBytes;
  }

  /** The ids outlast the entries, so that a member's history is compared before it gets a copy. */
  void retainEntryIds(RaftLog raftLog) {
    List<PeerNode> peers = raftLog.listMemberNodeIds().stream().map(health::getPeer).toList();
    int shard = raftLog.getShard();
    EntryLog entryLog = raftLog.getEntryLog();
    entryLog.setMemberCommitIndex(
        peers.stream().mapToLong(peer -> peer.getStoredIndex(shard)).min().orElse(0));
    peers.stream()
        .filter(peer -> peer.hasReported() && !peer.isReachable())
        .forEach(peer -> entryLog.sampleEntriesAfter(peer.getStoredIndex(shard)));
  }

  private void updateExpiredNodes() {
    Set<String> previousIds = expiredNodeIds;
    expiredNodeIds =
        selectPeers((raftLog, peer) ->
            isDown(peer)
                && peer.hasReported()
                && peer.getStoredIndex(raftLog.getShard())
                    < raftLog.getEntryLog().getRetainedIndex());
    for (String nodeId : expiredNodeIds) {
      if (!previousIds.contains(nodeId)) {
        LOGGER.warn(
            "{} is down and lacks entries that this node no longer has, so it will need a copy. The log archive has {} bytes, and its limit is {}",
            nodeId,
            archive.getSizeBytes(),
            archive.getLimitBytes());
      }
    }
  }

  private boolean isDown(PeerNode peer) {
    return peer.getReportAgeNanos(loop.nanoTime()) > DOWN_TIMEOUT_NANOS;
  }

  private Set<String> selectPeers(BiPredicate<RaftLog, PeerNode> filter) {
    Set<String> nodeIds = new TreeSet<>();
    for (RaftLog raftLog : raftLogs) {
      for (String nodeId : raftLog.listReplayingNodeIds()) {
        if (filter.test(raftLog, health.getPeer(nodeId))) {
          nodeIds.add(nodeId);
        }
      }
    }
    return nodeIds;
  }

  RetentionStatus getStatus() {
    updateExpiredNodes();
    long limitBytes = archive.getLimitBytes();
    long bytesPerSecond = Math.max(1, (long) (1e9 * recentBytes / Math.max(1, recentNanos)));
    Map<String, Long> remainingSeconds = new TreeMap<>();
    for (String nodeId : selectPeers((_, peer) -> isDown(peer))) {
      long usedBytes =
          archive.getWrittenBytes() - startBytesByNode.getOrDefault(nodeId, sampledArchiveBytes);
      long downtimeNanos = health.getPeer(nodeId).getReportAgeNanos(loop.nanoTime());
      long seconds =
          Math.min(
              (limitBytes - usedBytes) / bytesPerSecond,
              NANOSECONDS.toSeconds(retention.maxDowntimeNanos() - downtimeNanos));
      remainingSeconds.put(nodeId, expiredNodeIds.contains(nodeId) ? 0 : Math.max(0, seconds));
    }
    return new RetentionStatus(
        archive.getSizeBytes(),
        limitBytes,
        bytesPerSecond,
        remainingSeconds,
        raftLogs.stream().mapToLong(RaftLog::getReaderLagNanos).max().orElse(-1));
  }
}
