package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.router.cluster.ClockSources.Source;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.router.routing.HostDirectory;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings the router's position clock up to date from other hosts, for one event loop. A suspended
 * machine may learn of the time that it missed only from a message, so no answer may rest on the
 * clocks of one host alone. See journal/second-host.md and journal/concurrent-clock-checks.md.
 *
 * <p>The checks and reads that begin in one iteration of the loop form a round, whose requests are
 * sent after all of them have begun. A reply counts for its own round and all earlier ones, if its
 * replica holds a freshness proof. {@link ReplicaRequest.GetClock} goes only to as many hosts as
 * the round's reads leave missing.
 */
public final class ClockChecks {
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(600);

  /** After this many hedge delays, other sites are asked too. */
  private static final int REMOTE_HEDGE_DELAY_COUNT = 3;

  /** Receives the result of a check, once and later. */
  @FunctionalInterface
  public interface Listener {
    /** {@code isCurrent} is false if no suitable host answered in time. */
    void onChecked(boolean isCurrent);
  }

  private final EventLoop loop;
  private final ClusterMonitor monitor;
  private final PositionClock clock;
  private final HostDirectory hosts;
  private final ClockSources sources;
  private final LongAdder requestCount;
  private final LongAdder repeatedReadCount;

  /** The started rounds that have listeners, oldest first. */
  private final Deque<Round> pendingRounds = new ArrayDeque<>();

  private @Nullable Round nextRound;
  private long lastRoundNumber;
  private Cancellable timer = Cancellable.NONE;

  /** Reads then follow their check, so that slow hosts do not get each of them twice. */
  private boolean wasLastRoundSlow;

  ClockChecks(ClusterClient client) {
    this.loop = client.getLoop();
    this.monitor = client.getMonitor();
    this.clock = monitor.getClock();
    this.hosts = client.getMonitor().getHosts();
    this.sources = new ClockSources(client);
    this.requestCount = client.getMonitor().getCounters().getCounter("router_clock_requests_total");
    this.repeatedReadCount =
        client.getMonitor().getCounters().getCounter("router_clock_repeated_reads_total");
  }

  /**
   * Returns whether the answer to a request over {@code link} that depends on a lease or a
   * freshness proof needs a check. Otherwise the request itself gives the replica another host's
   * position.
   */
  public boolean isCheckRequired(NodeLink link) {
    return isCheckRequired(hosts.isRouterHost(hosts.getHost(link.getNodeId())));
  }

  private boolean isCheckRequired(boolean isOnRouterHost) {
    return hosts.getRequiredHostCount() > 1 || !isClockConfirmed() || isOnRouterHost;
  }

  /** Like {@link NodeLink#call}, after a check if {@link #isCheckRequired}. */
  void callAfterCheck(NodeLink link, Request request, Consumer<Reply> callback) {
    if (isCheckRequired(link)) {
      checkClock(isCurrent -> callIfCurrent(isCurrent, link, request, callback));
    } else {
      link.call(request, callback);
    }
  }

  /**
   * Like {@link #callAfterCheck}, but a required check runs beside the read if its staleness bound
   * allows that, and the reply counts for other checks.
   *
   * @param isAtSiteCut whether {@code member} has closed the read's cut, and that is at most the
   *     site cut
   */
  void callBesideCheck(
      ShardLinks.Member member,
      CutRequest.Read read,
      boolean isAtSiteCut,
      Consumer<Reply> callback) {
    // Beside writes, most connections have a token above the site cut, which the site has closed.
    ReadOptions options = read.options();
    boolean isAnsweredAtOnce =
        isAtSiteCut
            || (options.position() <= monitor.getLowestClosedPosition()
                && options.uncertaintyLimit() == 0
                && options.maxStalenessNanos() >= Cluster.MAX_STALENESS_NANOS);
    getNextRound().reads.add(new CheckedRead(member, read, isAnsweredAtOnce, callback));
  }

  public void checkClock(Listener listener) {
    getNextRound().listeners.add(listener);
  }

  private static void callIfCurrent(
      boolean isCurrent, NodeLink link, Request request, Consumer<Reply> callback) {
    if (isCurrent) {
      link.call(request, callback);
    } else {
      callback.accept(new Reply.Unavailable(false));
    }
  }

  private Round getNextRound() {
    if (nextRound == null) {
      Round round = new Round(++lastRoundNumber);
      nextRound = round;
      loop.execute(() -> startRound(round));
    }
    return nextRound;
  }

  private void startRound(Round round) {
    nextRound = null;
    round.startNanoTime = loop.nanoTime();
    round.startPosition = clock.getPosition();
    round.reads.forEach(read -> read.start(round));
    round.reads.clear();
    if (!round.listeners.isEmpty()) {
      pendingRounds.add(round);
      askSources();
    }
  }

  /** Asks for the newest round's missing replies: the more sources, the older the oldest round. */
  private void askSources() {
    timer.cancel();
    if (pendingRounds.isEmpty()) {
      return;
    }
    Round oldest = pendingRounds.getFirst();
    Round newest = pendingRounds.getLast();
    long ageNanos = loop.nanoTime() - oldest.startNanoTime;
    long hedgeDelayNanos = sources.getHedgeDelayNanos();
    boolean isOverdue = oldest.hasRefusal || ageNanos >= hedgeDelayNanos;
    boolean asksOtherSites =
        !isClockConfirmed()
            || ageNanos >= REMOTE_HEDGE_DELAY_COUNT * hedgeDelayNanos
            || (!isOverdue && !askPreferredSources(newest));
    if (isOverdue || asksOtherSites) {
      for (ShardLinks.Member member : sources.listMembers()) {
        Source source = sources.getSource(member, newest.number);
        if ((asksOtherSites || member.isLocal())
            && source.isHedgeDue(newest.number, loop.nanoTime(), hedgeDelayNanos)) {
          requestClock(source, member.link(), newest);
        }
      }
    }
    timer = loop.schedule(hedgeDelayNanos - ageNanos % hedgeDelayNanos, this::finishRounds);
  }

  /** Returns whether enough hosts of the site then have a request of {@code round}. */
  private boolean askPreferredSources(Round round) {
    int requiredCount = hosts.getRequiredHostCount();
    for (Source source : sources.getPreferredSources()) {
      NodeLink link = source.findPreferredLink(round.number);
      if (round.askedSources.size() < requiredCount
          && link != null
          && !source.isHostOfAny(round.askedSources)) {
        requestClock(source, link, round);
      }
    }
    return round.askedSources.size() >= requiredCount;
  }

  private void requestClock(Source source, NodeLink link, Round round) {
    if (!link.isWritable()) {
      return;
    }
    round.addAskedSource(source);
    source.recordRequest(round.number, loop.nanoTime());
    requestCount.increment();
    link.call(
        new ReplicaRequest.GetClock(),
        reply -> {
          source.recordRequestEnd(round.number);
          if (reply instanceof Reply.CurrentClock) {
            recordReply(source, link, round.number);
          } else {
            recordRefusal(round.number);
          }
        });
  }

  /** The link has already raised the clock to the position of the reply. */
  private void recordReply(Source source, NodeLink link, long roundNumber) {
    if (!source.recordReply(link, roundNumber) || pendingRounds.isEmpty()) {
      return;
    }
    for (Round round : pendingRounds) {
      if (round.number <= roundNumber && !source.isHostOfAny(round.repliedSources)) {
        round.repliedSources.add(source);
      }
    }
    if (pendingRounds.getFirst().repliedSources.size() > hosts.getRequiredHostCount()) {
      hosts.confirmClock(loop.nanoTime());
    }
    if (isComplete(pendingRounds.getFirst())) {
      finishRounds();
    }
  }

  private void recordRefusal(long roundNumber) {
    Round oldest = pendingRounds.peekFirst();
    if (oldest != null && oldest.number <= roundNumber && !oldest.hasRefusal) {
      oldest.hasRefusal = true;
      askSources();
    }
  }

  private boolean isComplete(Round round) {
    return round.listOtherHosts().size() >= hosts.getRequiredHostCount() && isClockConfirmed();
  }

  /** Ends the rounds that are complete or have timed out, and asks again for the others. */
  private void finishRounds() {
    while (!pendingRounds.isEmpty()) {
      Round round = pendingRounds.getFirst();
      long durationNanos = loop.nanoTime() - round.startNanoTime;
      boolean isCurrent = isComplete(round);
      if (!isCurrent && durationNanos < TIMEOUT_NANOS) {
        break;
      }
      pendingRounds.removeFirst();
      if (isCurrent) {
        sources.recordRound(round.listOtherHosts(), durationNanos);
      }
      wasLastRoundSlow =
          clock.getPosition() - round.startPosition > ReadOptions.MAX_POSITION_LAG_NANOS;
      round.listeners.forEach(listener -> listener.onChecked(isCurrent));
    }
    askSources();
  }

  private boolean isClockConfirmed() {
    return hosts.isClockConfirmed(loop.nanoTime());
  }

  private static final class Round {
    final long number;
    final List<Listener> listeners = new ArrayList<>();
    final List<CheckedRead> reads = new ArrayList<>();

    /** The other hosts of the site from which a prompt reply is expected. */
    final List<Source> askedSources = new ArrayList<>(2);

    /** One for each host, in the order of the replies. */
    final List<Source> repliedSources = new ArrayList<>(2);

    long startNanoTime;

    /** Every request of the round carries at least this position. */
    long startPosition;

    boolean hasRefusal;

    Round(long number) {
      this.number = number;
    }

    void addAskedSource(Source source) {
      if (source.isLocal() && !source.isOnRouterHost() && !source.isHostOfAny(askedSources)) {
        askedSources.add(source);
      }
    }

    List<Source> listOtherHosts() {
      List<Source> otherHosts = new ArrayList<>(repliedSources);
      otherHosts.removeIf(Source::isOnRouterHost);
      return otherHosts;
    }
  }

  /**
   * A read whose reply is held until its check ends. If the check shows that the request's position
   * may have lagged by more than the replica allows for, the read is sent again.
   */
  private final class CheckedRead implements Listener {
    private final ShardLinks.Member member;
    private final CutRequest.Read request;
    private final boolean isAnsweredAtOnce;
    private final Consumer<Reply> callback;
    private boolean isCheckPending;
    private boolean isCurrent = true;
    private boolean needsRepetition;
    private @Nullable Reply heldReply;

    CheckedRead(
        ShardLinks.Member member,
        CutRequest.Read request,
        boolean isAnsweredAtOnce,
        Consumer<Reply> callback) {
      this.member = member;
      this.request = request;
      this.isAnsweredAtOnce = isAnsweredAtOnce;
      this.callback = callback;
    }

    void start(Round round) {
      Source source = sources.getSource(member, round.number);
      NodeLink link = member.link();
      isCheckPending = isCheckRequired(source.isOnRouterHost());
      if (isCheckPending && !mayPrecedeCheck()) {
        round.listeners.add(isChecked -> callIfCurrent(isChecked, link, request, callback));
        return;
      }
      if (isCheckPending) {
        round.listeners.add(this);
      }
      if (isAnsweredAtOnce) {
        round.addAskedSource(source);
      }
      link.call(
          request,
          reply -> {
            if (reply instanceof Reply.Rows || reply instanceof Reply.TooOld) {
              recordReply(source, link, round.number);
            } else if (isAnsweredAtOnce) {
              recordRefusal(round.number);
            }
            onReply(reply);
          });
    }

    /** Replicas allow for a lagging position from version 9 on, and only in the default bound. */
    private boolean mayPrecedeCheck() {
      return request.options().maxStalenessNanos() >= Cluster.MAX_STALENESS_NANOS
          && !wasLastRoundSlow
          && ClusterVersion.PROCESS.isActive(ClusterVersion.VERSION_9);
    }

    @Override
    public void onChecked(boolean newIsCurrent) {
      isCheckPending = false;
      isCurrent = newIsCurrent;
      needsRepetition = wasLastRoundSlow;
      if (heldReply != null) {
        onReply(heldReply);
      }
    }

    private void onReply(Reply reply) {
      if (reply instanceof Reply.Unavailable) {
        callback.accept(reply);
      } else if (isCheckPending) {
        heldReply = reply;
      } else if (isCurrent && !needsRepetition) {
        callback.accept(reply);
      } else {
        repeatedReadCount.add(isCurrent ? 1 : 0);
        callIfCurrent(isCurrent, member.link(), request, callback);
      }
    }
  }
}
