package io.cellgate.replication.clock;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.runtime.ThreadSafe;
import io.cellgate.replication.clock.ClockAlarm.Evidence;
import io.cellgate.replication.clock.ClockProbe.Reading;
import io.cellgate.replication.clock.ClockProbe.Request;
import io.cellgate.replication.clock.ClockProbe.Response;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the evidence that this process's machine was suspended, or reverted with its memory. It
 * raises an alarm on any such evidence, and then asks the peers' clocks whether time was really
 * missed. A node has one, whose peers are nodes. See journal/reverted-machines.md.
 */
public final class ClockMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockMonitor.class);

  /** Less missed time raises no alarm, because round trips limit what peers can confirm. */
  private static final long TOLERANCE_NANOS = SECONDS.toNanos(1);

  /** Two monotonic clocks differ in rate by less than one part in this many. */
  private static final int DRIFT_DIVISOR = 20;

  /** After an alarm's first end, the other running peers' answers to it arrive within this. */
  private static final long CONFIRMATION_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private static final class Peer {
    @Nullable ClockSample latest;

    /** The {@link Response#lastProofTime} that came with {@link #latest}. */
    long lastProofTime = Response.NO_PROOF;

    /** The last reading that the peer gave this process, rather than an earlier one. */
    Reading lastReading = Reading.NONE;

    /** The peer can know no later reading of this clock, unless this machine was reverted. */
    long lastGivenTime;

    /** When this process last found that the peer's clock had gained. */
    long lastGainTime = Long.MIN_VALUE;

    /** No gain of the peer confirms a step after this time, which the end of an alarm sets. */
    long confirmationDeadline = Long.MAX_VALUE;

    Peer(long lastGivenTime) {
      this.lastGivenTime = lastGivenTime;
    }
  }

  private final EventLoop loop;
  private final PositionClock clock;
  private final Consumer<ClockAlarm> onAlarm;
  private final long clockId;
  private final long lastGivenTimeAtStart;
  @ThreadSafe private final Map<String, Peer> peers = new HashMap<>();
  private long checkTime;
  private long missedNanos;
  private long wallOffsetNanos;

  /** The recent steps of the clocks, less what drift explains. A suspension can show in parts. */
  private long unexplainedNanos;

  /** The time of the wall clock's last large forward step, until a peer's clock confirms it. */
  private long unconfirmedStepTime = Long.MIN_VALUE;

  /** No gain confirms that step after this time, which the first end of its alarm sets. */
  private long confirmationDeadline = Long.MAX_VALUE;

  /** The time of the last alarm about a step of this machine's clocks. */
  private long lastStepTime = Long.MIN_VALUE;

  private long lastProofTime = Response.NO_PROOF;

  /**
   * Starts monitoring from the present state of {@code clock}.
   *
   * @param previous what the previous process of this boot left, if it was trusted
   */
  public ClockMonitor(
      EventLoop loop,
      PositionClock clock,
      @Nullable ClockCheckpoint previous,
      Consumer<ClockAlarm> onAlarm) {
    this.onAlarm = onAlarm;
    this.loop = loop;
    this.clock = clock;
    checkTime = loop.nanoTime();
    if (previous != null) {
      clock.observe(previous.position() + (checkTime - previous.time()));
    }
    missedNanos = clock.getMissedNanos();
    wallOffsetNanos = clock.getWallOffsetNanos();
    clockId = previous == null ? loop.getRandom().nextLong() : previous.clockId();
    lastGivenTimeAtStart =
        previous == null ? checkTime : previous.time() + ClockCheckpoint.MAX_INTERVAL_NANOS;
    if (previous != null) {
      unexplainedNanos = Math.abs(wallOffsetNanos - previous.wallOffsetNanos());
      recordWallStep(wallOffsetNanos - previous.wallOffsetNanos());
    }
  }

  /** Examines the clocks, and raises an alarm if they have stepped. */
  public void checkClocks() {
    checkClocks(loop.nanoTime());
  }

  /** Like {@link #checkClocks()}, with {@code recentTime} as read in the present task. */
  public void checkClocks(long recentTime) {
    long now = Math.max(checkTime, recentTime);
    long newMissedNanos = clock.getMissedNanos(now);
    long newWallOffsetNanos = clock.getWallOffsetNanos();
    long stepNanos = computeStepNanos(newMissedNanos, newWallOffsetNanos);
    unexplainedNanos = Math.max(0, stepNanos - (now - checkTime) / DRIFT_DIVISOR);
    checkTime = now;
    missedNanos = newMissedNanos;
    recordWallStep(newWallOffsetNanos - wallOffsetNanos);
    wallOffsetNanos = newWallOffsetNanos;
    if (stepNanos >= TOLERANCE_NANOS) {
      lastStepTime = now;
      raiseAlarm(
          unconfirmedStepTime == now ? Evidence.WALL_CLOCK : Evidence.LOCAL_CLOCK,
          "the wall clock or the position clock stepped by " + stepNanos + " ns");
    }
  }

  /**
   * Does {@link #checkClocks(long)}, also in a parallel phase. An alarm is then raised at the
   * phase's end, and the result is false: until then, the caller must act as a paused replica.
   */
  public boolean tryCheckClocks(long recentTime) {
    if (!loop.isParallel()) {
      checkClocks(recentTime);
      return true;
    }
    long newMissedNanos = clock.getMissedNanos(Math.max(checkTime, recentTime));
    if (computeStepNanos(newMissedNanos, clock.getWallOffsetNanos()) < TOLERANCE_NANOS) {
      return true;
    }
    loop.runExclusively(this::checkClocks);
    return false;
  }

  private long computeStepNanos(long newMissedNanos, long newWallOffsetNanos) {
    return unexplainedNanos
        + (newMissedNanos - missedNanos)
        + Math.max(0, wallOffsetNanos - newWallOffsetNanos);
  }

  private void recordWallStep(long forwardNanos) {
    if (forwardNanos >= TOLERANCE_NANOS) {
      unconfirmedStepTime = checkTime;
      confirmationDeadline = Long.MAX_VALUE;
    }
  }

  /**
   * Records that a replica has ended its alarm. It then votes and commits, so a peer that returns
   * later with the same evidence could only stop its shard.
   */
  public void recordAlarmEnd() {
    long deadline = loop.nanoTime() + CONFIRMATION_TIMEOUT_NANOS;
    loop.runExclusively(() -> limitConfirmations(deadline));
  }

  private void limitConfirmations(long deadline) {
    confirmationDeadline = Math.min(confirmationDeadline, deadline);
    for (Peer peer : peers.values()) {
      peer.confirmationDeadline = Math.min(peer.confirmationDeadline, deadline);
    }
  }

  /**
   * A gain alone can be a fault of the peer's clock, or repeat the evidence of a suspension that
   * has been handled. So a proof is only the first one whose interval has a wall clock step, or one
   * whose interval has a step of any clock and the gain of another peer.
   */
  private void reportGain(String peerId, long gainNanos, long intervalStart) {
    checkClocks();
    Evidence evidence = Evidence.PEER_CLOCK;
    if (unconfirmedStepTime >= intervalStart && loop.nanoTime() < confirmationDeadline) {
      unconfirmedStepTime = Long.MIN_VALUE;
      evidence = Evidence.WALL_AND_PEER_CLOCK;
    } else if (lastProofTime < intervalStart
        && lastStepTime >= intervalStart
        && loop.nanoTime() < getPeer(peerId).confirmationDeadline
        && hasOtherGainSince(peerId, intervalStart)) {
      evidence = Evidence.TWO_PEER_CLOCKS;
    }
    getPeer(peerId).lastGainTime = loop.nanoTime();
    raiseAlarm(evidence, "the clock of " + peerId + " gained " + gainNanos + " ns");
  }

  private boolean hasOtherGainSince(String peerId, long time) {
    return peers.entrySet().stream()
        .anyMatch(peer -> !peer.getKey().equals(peerId) && peer.getValue().lastGainTime >= time);
  }

  /** Raises an alarm that no clock can refute: a peer holds what this process has forgotten. */
  public void reportRevert(String description) {
    loop.runExclusively(() -> raiseAlarm(Evidence.PEER_MEMORY, description));
  }

  private void raiseAlarm(Evidence evidence, String description) {
    // A process starts at the position of its disk, or of the cluster's creation.
    boolean isFirstContact =
        evidence == Evidence.LOCAL_CLOCK
            && peers.values().stream().allMatch(peer -> peer.latest == null);
    LOGGER.info(
        isFirstContact
            ? "This process has first heard the cluster's time: {}"
            : "This machine may have been suspended or reverted: {}",
        description);
    unexplainedNanos = 0;
    if (evidence.isProof()) {
      lastProofTime = loop.nanoTime();
    }
    onAlarm.accept(new ClockAlarm(evidence, loop.nanoTime(), getSamples()));
  }

  /** Returns the latest sample of each peer's clock, by node id. */
  public Map<String, ClockSample> getSamples() {
    Map<String, ClockSample> samples = new HashMap<>();
    peers.forEach((peerId, peer) -> samples.compute(peerId, (_, _) -> peer.latest));
    return samples;
  }

  /**
   * Continues from the {@link #getSamples} of an earlier process with the same clock id, so that
   * peers can refute an alarm about the time in which no process ran.
   */
  public void restoreSamples(Map<String, ClockSample> samples) {
    samples.forEach((peerId, sample) -> getPeer(peerId).latest = sample);
  }

  public long getClockId() {
    return clockId;
  }

  /** Returns the state as of the last {@link #checkClocks}, so that it hides no later step. */
  public ClockCheckpoint createCheckpoint(long now) {
    return new ClockCheckpoint(clockId, now, wallOffsetNanos, clock.getPosition());
  }

  public Request createRequest(String peerId) {
    return new Request(loop.nanoTime(), getPeer(peerId).lastReading);
  }

  /** Answers {@code request} with {@code now}, which the stored checkpoint must cover. */
  public Response answerRequest(String peerId, Request request, long now) {
    Peer peer = getPeer(peerId);
    Reading known = request.lastReading();
    if (known.clockId() == clockId && known.time() > peer.lastGivenTime) {
      reportRevert(peerId + " has a message that this process does not remember sending");
      peer.lastGivenTime = known.time();
    }
    peer.lastGivenTime = Math.max(peer.lastGivenTime, now);
    return new Response(request.sendTime(), new Reading(clockId, now), lastProofTime);
  }

  public void recordResponse(String peerId, Response response) {
    Peer peer = getPeer(peerId);
    ClockSample sample =
        new ClockSample(response.reading(), response.requestTime(), loop.nanoTime());
    ClockSample latest = peer.latest;
    if (latest != null && sample.start() <= latest.start()) {
      return;
    }
    if (latest != null && sample.isComparableTo(latest)) {
      long gainNanos = sample.getMinGain(latest);
      if (gainNanos >= TOLERANCE_NANOS + (sample.end() - latest.start()) / DRIFT_DIVISOR) {
        reportGain(peerId, gainNanos, latest.start());
      }
    }
    peer.latest = sample;
    peer.confirmationDeadline = Long.MAX_VALUE;
    peer.lastProofTime = response.lastProofTime();
    peer.lastReading = sample.reading();
  }

  /**
   * Returns whether {@link #isRefutedBy} can still become true. A peer that has missed time since
   * its reference would seem to keep pace with a machine that has missed as much.
   */
  public boolean canBeRefutedBy(ClockAlarm alarm, String peerId) {
    ClockSample reference = alarm.findReference(peerId);
    Peer peer = getPeer(peerId);
    return reference != null
        && peer.latest != null
        && peer.latest.isComparableTo(reference)
        && peer.lastProofTime <= reference.reading().time();
  }

  /** Returns whether the clock of {@code peerId} kept pace with this one across {@code alarm}. */
  public boolean isRefutedBy(ClockAlarm alarm, String peerId) {
    ClockSample reference = alarm.findReference(peerId);
    ClockSample latest = getPeer(peerId).latest;
    return reference != null
        && latest != null
        && latest.start() >= alarm.time
        && canBeRefutedBy(alarm, peerId)
        && latest.getMaxGain(reference) < TOLERANCE_NANOS
        && latest.getMinGain(reference) > -TOLERANCE_NANOS;
  }

  private synchronized Peer getPeer(String peerId) {
    return peers.computeIfAbsent(peerId, _ -> new Peer(lastGivenTimeAtStart));
  }
}
