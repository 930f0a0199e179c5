package io.cellgate.replication.clock;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.replication.clock.ClockProbe.Reading;
import io.cellgate.replication.clock.ClockProbe.Request;
import io.cellgate.replication.clock.ClockProbe.Response;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the evidence that this process's machine was suspended, or reverted with its memory. It
 * raises an alarm on any such evidence, and then asks the peers' clocks whether time was really
 * missed. It knows nothing of shards. See journal/reverted-machines.md.
 */
public final class ClockMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockMonitor.class);

  /** Less missed time raises no alarm, because round trips limit what peers can confirm. */
  private static final long TOLERANCE_NANOS = SECONDS.toNanos(1);

  /** Two monotonic clocks differ in rate by less than one part in this many. */
  private static final int DRIFT_DIVISOR = 20;

  /** A peer's {@code reading}, which it took between {@code start} and {@code end} here. */
  private record Sample(Reading reading, long start, long end) {
    /** Returns a lower bound on how much the peer's clock has gained since {@code earlier}. */
    long getMinGain(Sample earlier) {
      return (reading.time() - earlier.reading.time()) - (end - earlier.start);
    }

    long getMaxGain(Sample earlier) {
      return (reading.time() - earlier.reading.time()) - (start - earlier.end);
    }

    boolean isComparableTo(Sample other) {
      return reading.clockId() == other.reading.clockId();
    }
  }

  private static final class Peer {
    @Nullable Sample latest;

    /** The latest sample, or during an alarm the last one before it. */
    @Nullable Sample reference;

    /** The peer can know no later reading of this clock, unless this machine was reverted. */
    long lastGivenTime;

    Peer(long lastGivenTime) {
      this.lastGivenTime = lastGivenTime;
    }
  }

  private final EventLoop loop;
  private final PositionClock clock;
  private final long clockId;
  private final long lastGivenTimeAtStart;
  private final Map<String, Peer> peers = new HashMap<>();
  private long checkTime;
  private long missedNanos;
  private long wallOffsetNanos;

  /** The recent steps of the clocks, less what drift explains. A suspension can show in parts. */
  private long unexplainedNanos;

  private long alarmCount;
  private long alarmTime;
  private boolean alarmed;

  /**
   * Starts monitoring from the present state of {@code clock}.
   *
   * @param previous what the previous process of this boot left, if it was trusted
   */
  public ClockMonitor(EventLoop loop, PositionClock clock, @Nullable ClockCheckpoint previous) {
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
    }
  }

  /** Examines the clocks, and returns the number of alarms so far. */
  public long checkClocks() {
    long now = loop.nanoTime();
    long newMissedNanos = clock.getMissedNanos();
    long newWallOffsetNanos = clock.getWallOffsetNanos();
    unexplainedNanos +=
        (newMissedNanos - missedNanos) + Math.max(0, wallOffsetNanos - newWallOffsetNanos);
    if (unexplainedNanos >= TOLERANCE_NANOS) {
      raiseAlarm("the wall clock or the position clock stepped by " + unexplainedNanos + " ns");
    }
    unexplainedNanos = Math.max(0, unexplainedNanos - (now - checkTime) / DRIFT_DIVISOR);
    checkTime = now;
    missedNanos = newMissedNanos;
    wallOffsetNanos = newWallOffsetNanos;
    return alarmCount;
  }

  private void raiseAlarm(String evidence) {
    LOGGER.info("This machine may have been suspended or reverted: {}", evidence);
    unexplainedNanos = 0;
    alarmCount++;
    alarmTime = loop.nanoTime();
    alarmed = true;
  }

  /** Ends an alarm. The caller has shown that this process's state is current. */
  public void clearAlarm() {
    if (alarmed) {
      alarmed = false;
      peers.values().forEach(peer -> peer.reference = peer.latest);
    }
  }

  /** Returns the state as of the last {@link #checkClocks}, so that it hides no later step. */
  public ClockCheckpoint createCheckpoint(long now) {
    return new ClockCheckpoint(clockId, now, wallOffsetNanos, clock.getPosition());
  }

  public Request createRequest(String peerId) {
    Sample latest = getPeer(peerId).latest;
    return new Request(loop.nanoTime(), latest == null ? Reading.NONE : latest.reading());
  }

  /** Answers {@code request} with {@code now}, which the stored checkpoint must cover. */
  public Response answerRequest(String peerId, Request request, long now) {
    Peer peer = getPeer(peerId);
    Reading known = request.lastReading();
    if (known.clockId() == clockId && known.time() > peer.lastGivenTime) {
      raiseAlarm(peerId + " has a message that this process does not remember sending");
      // That is a proof, whatever the clocks say.
      peers.values().forEach(other -> other.reference = null);
      peer.lastGivenTime = known.time();
    }
    peer.lastGivenTime = Math.max(peer.lastGivenTime, now);
    return new Response(request.sendTime(), new Reading(clockId, now));
  }

  public void recordResponse(String peerId, Response response) {
    Peer peer = getPeer(peerId);
    Sample sample = new Sample(response.reading(), response.requestTime(), loop.nanoTime());
    Sample latest = peer.latest;
    if (latest != null && sample.start() <= latest.start()) {
      return;
    }
    if (!alarmed && latest != null && sample.isComparableTo(latest)) {
      long gainNanos = sample.getMinGain(latest);
      if (gainNanos >= TOLERANCE_NANOS + (sample.end() - latest.start()) / DRIFT_DIVISOR) {
        raiseAlarm("the clock of " + peerId + " gained " + gainNanos + " ns");
      }
    }
    peer.latest = sample;
    if (!alarmed) {
      peer.reference = sample;
    }
  }

  /** Returns whether {@link #isAlarmRefutedBy} can still become true for {@code peerId}. */
  public boolean canRefuteAlarm(String peerId) {
    Peer peer = getPeer(peerId);
    return peer.reference != null
        && peer.latest != null
        && peer.latest.isComparableTo(peer.reference);
  }

  /** Returns whether the clock of {@code peerId} kept pace with this one across the last alarm. */
  public boolean isAlarmRefutedBy(String peerId) {
    Peer peer = getPeer(peerId);
    Sample reference = peer.reference;
    Sample latest = peer.latest;
    return reference != null
        && latest != null
        && latest.start() >= alarmTime
        && latest.isComparableTo(reference)
        && latest.getMaxGain(reference) < TOLERANCE_NANOS
        && latest.getMinGain(reference) > -TOLERANCE_NANOS;
  }

  private Peer getPeer(String peerId) {
    return peers.computeIfAbsent(peerId, _ -> new Peer(lastGivenTimeAtStart));
  }
}
