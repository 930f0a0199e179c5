package io.cellgate.replication;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.clock.ClockProbe.Reading;
import io.cellgate.replication.consensus.PeerTable;
import io.cellgate.replication.log.StopRecord;
import io.cellgate.replication.peer.RejoinMessage;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * This replica as a witness of another's {@link StopRecord}. Any quorum without the stopped replica
 * has a witness and an absent voter, so that witness has received a message from that voter, or an
 * entry of a later term. See journal/clean-reboots.md.
 */
final class RejoinWitness {
  /** It bounds the wait of a replica that restarts in the same boot and reaches no witness. */
  static final long MAX_RECORD_AGE_NANOS = TimeUnit.MINUTES.toNanos(10);

  private record Answer(long time, RejoinMessage.Response response) {}

  private final ReplicatedLog log;
  private final BooleanSupplier isVerified;
  private final String ownId;
  private final PeerTable peers;
  private final long clockId;

  /** This replica knows nothing of the messages before this time. */
  private final long startTime;

  private final Map<Integer, Answer> lastAnswersByPeer = new HashMap<>();

  /** By peer, the time of its last consensus message. */
  private long[] messageTimes = {};

  RejoinWitness(
      ReplicatedLog log,
      BooleanSupplier isVerified,
      String ownId,
      PeerTable peers,
      long clockId,
      long startTime) {
    this.isVerified = isVerified;
    this.log = log;
    this.ownId = ownId;
    this.peers = peers;
    this.clockId = clockId;
    this.startTime = startTime;
  }

  void recordMessage(int sender, long now) {
    int oldLength = messageTimes.length;
    if (sender >= oldLength) {
      messageTimes = Arrays.copyOf(messageTimes, sender + 1);
      Arrays.fill(messageTimes, oldLength, sender, startTime);
    }
    messageTimes[sender] = now;
  }

  RejoinMessage.Response answerRequest(int sender, RejoinMessage.Request request, long now) {
    Answer last = lastAnswersByPeer.get(sender);
    if (last != null && last.response().incarnation() == request.incarnation()) {
      return last.response();
    }
    String refusal = findRefusal(request.record(), peers.getSpec(sender).id(), last, now);
    var response = new RejoinMessage.Response(request.incarnation(), refusal);
    if (refusal.isEmpty() || request.hasRollbackRecord()) {
      lastAnswersByPeer.put(sender, new Answer(now, response));
    }
    return response;
  }

  /** Returns why this replica does not confirm {@code record}, or an empty string. */
  private String findRefusal(StopRecord record, String stoppedId, @Nullable Answer last, long now) {
    if (!isVerified.getAsBoolean()) {
      return "it is unverified";
    }
    if (!hasReadingAfter(record, startTime)) {
      return "it has restarted since the stop";
    }
    if (!hasReadingAfter(record, now - MAX_RECORD_AGE_NANOS)) {
      return "the stop was over 10 minutes ago";
    }
    if (last != null && !hasReadingAfter(record, last.time())) {
      return "this replica has run since the stop that its disk records";
    }
    for (String absentId : record.absentIds()) {
      if (!hasReadingAfter(record, getMessageTime(absentId))) {
        return absentId + " has run since the stop";
      }
    }
    if (log.getLastAppended().term() > record.term()) {
      return "the shard has had a later primary";
    }
    return hasVotersOf(record, stoppedId) ? "" : "the voters have changed";
  }

  private long getMessageTime(String replicaId) {
    ReplicaSpec spec = peers.findSpec(replicaId);
    int peer = spec == null ? messageTimes.length : peers.register(spec);
    return peer < messageTimes.length ? messageTimes[peer] : startTime;
  }

  private boolean hasVotersOf(StopRecord record, String stoppedId) {
    Set<String> ids = new HashSet<>(record.absentIds());
    ids.add(stoppedId);
    record.witnesses().forEach(witness -> ids.add(witness.replicaId()));
    ShardConfiguration configuration = log.getConfiguration();
    return !configuration.isJoint()
        && configuration.voters().stream()
            .map(ReplicaSpec::id)
            .collect(Collectors.toSet())
            .equals(ids);
  }

  private boolean hasReadingAfter(StopRecord record, long time) {
    return record.witnesses().stream()
        .filter(witness -> witness.replicaId().equals(ownId))
        .map(StopRecord.Witness::reading)
        .anyMatch((Reading reading) -> reading.clockId() == clockId && reading.time() > time);
  }
}
