package io.cellgate.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.clock.ClockSample;
import io.cellgate.replication.consensus.LocalReplica;
import io.cellgate.replication.consensus.PeerTable;
import io.cellgate.replication.health.HealthMonitor;
import io.cellgate.replication.health.PeerNode;
import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.StopRecord;
import io.cellgate.replication.peer.PeerLinks;
import io.cellgate.replication.peer.RejoinMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a replica that starts with a {@link StopRecord}, once both witnesses confirm it. If the
 * rollback-detection record verifies the disk, any one answer suffices. That answer is needed so
 * that no copy of the stopped disk is confirmed later. See journal/clean-reboots.md.
 */
final class RejoinAttempt {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);

  private static final long MAX_WITNESS_SILENCE_NANOS = SECONDS.toNanos(2);

  /** Sites that are stopped one after the other do not take each other for lost. */
  private static final long MIN_ABSENCE_NANOS = SECONDS.toNanos(30);

  /** By then no witness confirms the record, even if its clock is slow. */
  private static final long ANSWER_TIMEOUT_NANOS = RejoinWitness.MAX_RECORD_AGE_NANOS * 11 / 10;

  private final StopRecord record;
  private final LocalReplica replica;
  private final PeerTable peers;
  private final PeerLinks links;
  private final HealthMonitor health;
  private final RevertGuard revertGuard;
  private final boolean hasRollbackRecord;
  private final boolean isLogComplete;
  private final long answerDeadline;

  /** By witness, the incarnation of this replica to which it has confirmed the record. */
  private final Map<Integer, Long> confirmedIncarnations = new HashMap<>();

  /** By witness, for the status. */
  private final Map<String, String> refusalsById = new TreeMap<>();

  private long nextRequestTime = Long.MIN_VALUE;

  RejoinAttempt(
      StopRecord record,
      CopyHost host,
      PeerLinks links,
      RevertGuard revertGuard,
      boolean hasRollbackRecord,
      long now) {
    this.record = record;
    this.answerDeadline = now + ANSWER_TIMEOUT_NANOS;
    this.replica = host.replica();
    this.peers = host.peers();
    this.health = host.health();
    this.links = links;
    this.revertGuard = revertGuard;
    this.hasRollbackRecord = hasRollbackRecord;
    EntryLog log = host.log();
    this.isLogComplete =
        log.isInitialized() && log.getTerm() >= record.term() && log.mayContain(record.last());
  }

  /**
   * Returns the record of the verified replica {@code spec}, or null unless it reaches exactly two
   * other voters. {@code samples} are those of its peers' clocks, by node id.
   */
  static @Nullable StopRecord createRecord(
      ReplicaSpec spec, CopyHost host, Map<String, ClockSample> samples, long now) {
    ShardConfiguration configuration = host.replica().getMembership().getConfiguration();
    if (configuration.isJoint() || !configuration.voters().contains(spec)) {
      return null;
    }
    List<StopRecord.Witness> witnesses = new ArrayList<>();
    List<String> absentIds = new ArrayList<>();
    for (ReplicaSpec voter : configuration.voters()) {
      if (voter.equals(spec)) {
        continue;
      }
      PeerNode node = host.health().getPeer(voter.nodeId());
      ClockSample sample = samples.get(voter.nodeId());
      if (sample != null
          && node.hasReported()
          && node.getReportAgeNanos(now) < MAX_WITNESS_SILENCE_NANOS) {
        witnesses.add(new StopRecord.Witness(voter.id(), sample.reading()));
      } else if (!node.hasReported() || node.getReportAgeNanos(now) >= MIN_ABSENCE_NANOS) {
        absentIds.add(voter.id());
      } else {
        return null;
      }
    }
    EntryLog log = host.log();
    return witnesses.size() == StopRecord.WITNESS_COUNT
        ? new StopRecord(spec.shard(), log.getDurableTerm(), log.getDurable(), witnesses, absentIds)
        : null;
  }

  /** Returns whether the rollback-detection record still verifies the disk. */
  boolean isDiskCurrent() {
    return hasRollbackRecord && revertGuard.isTrusted();
  }

  /** Returns a suffix for the replica's status. */
  String describeWait() {
    if (!isDiskCurrent() && !refusalsById.isEmpty()) {
      return refusalsById.entrySet().stream()
          .map(refusal ->
              "; %s does not confirm this replica's clean stop, because %s"
                  .formatted(refusal.getKey(), refusal.getValue()))
          .collect(Collectors.joining());
    }
    if (!isDiskCurrent() && !isLogComplete) {
      return "; this replica's log lacks entries that it had at its clean stop";
    }
    return "; after its clean stop, this replica waits for %s%s"
        .formatted(
            record.witnesses().stream()
                .map(StopRecord.Witness::replicaId)
                .collect(Collectors.joining(isDiskCurrent() ? " or " : " and ")),
            isDiskCurrent() ? ", for at most 11 minutes" : "");
  }

  void poll(long now) {
    if (now >= answerDeadline && isDiskCurrent() && !replica.isForked()) {
      replica.markVerified();
    } else if (hasRollbackRecord || isLogComplete) {
      sendRequestsIfDue(now);
    }
  }

  private void sendRequestsIfDue(long now) {
    if (now < nextRequestTime) {
      return;
    }
    List<ReplicaSpec> reachedWitnesses =
        record.witnesses().stream()
            .map(witness -> peers.findSpec(witness.replicaId()))
            .filter(Objects::nonNull)
            // Its first message can raise a clock alarm, which starts another incarnation.
            .filter(witness -> health.getPeer(witness.nodeId()).hasReported())
            .filter(witness -> links.isConnected(peers.register(witness)))
            .toList();
    if (reachedWitnesses.size() >= (isDiskCurrent() ? 1 : StopRecord.WITNESS_COUNT)) {
      nextRequestTime = now + RETRY_DELAY_NANOS;
      var request = new RejoinMessage.Request(replica.getIncarnation(), hasRollbackRecord, record);
      reachedWitnesses.forEach(witness -> links.send(peers.register(witness), request));
    }
  }

  void onResponse(int witness, RejoinMessage.Response response) {
    long incarnation = replica.getIncarnation();
    if (response.incarnation() != incarnation || replica.isForked()) {
      return;
    }
    String witnessId = peers.getSpec(witness).id();
    refusalsById.remove(witnessId);
    if (!response.refusal().isEmpty()) {
      refusalsById.put(witnessId, response.refusal());
    } else if (isLogComplete) {
      confirmedIncarnations.put(witness, incarnation);
    }
    if (isDiskCurrent()
        || Collections.frequency(confirmedIncarnations.values(), incarnation)
            == StopRecord.WITNESS_COUNT) {
      replica.markVerified();
    }
  }
}
