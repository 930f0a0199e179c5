package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.router.routing.HostDirectory;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings the router's position clock up to date from another host, for one event loop. A suspended
 * machine may learn of the time that it missed only from a message, so no answer may rest on the
 * clocks of one host alone. See journal/second-host.md.
 *
 * <p>A check uses only replies to requests that were sent after it began. All checks that begin in
 * one iteration of the loop share those requests.
 */
public final class ClockChecks {
  /** After this, a round asks every source in the router's site instead of the preferred ones. */
  private static final long LOCAL_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(4);

  /** After this much more, it asks other sites too. */
  private static final long REMOTE_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(8);

  private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(600);

  /** Receives the result of a check, once and later. */
  @FunctionalInterface
  public interface Listener {
    /** {@code isCurrent} is false if no suitable host answered in time. */
    void onChecked(boolean isCurrent);
  }

  private final EventLoop loop;
  private final HostDirectory hosts;
  private final ClockSources sources;
  private final LongAdder requestCount;
  private @Nullable Round nextRound;

  ClockChecks(ClusterClient client) {
    this.loop = client.getLoop();
    this.hosts = client.getMonitor().getHosts();
    this.sources = new ClockSources(client);
    this.requestCount = client.getMonitor().getCounters().getCounter("router_clock_requests_total");
  }

  /**
   * Returns whether a request over {@code link} that depends on a lease or a freshness proof must
   * follow a check. Otherwise the request itself gives the replica another host's position.
   */
  public boolean isCheckRequired(NodeLink link) {
    return hosts.getRequiredHostCount() > 1
        || !isClockConfirmed()
        || hosts.isRouterHost(hosts.getHost(link.getNodeId()));
  }

  /** Like {@link NodeLink#call}, after a check if {@link #isCheckRequired}. */
  void callAfterCheck(NodeLink link, Request request, Consumer<Reply> callback) {
    if (!isCheckRequired(link)) {
      link.call(request, callback);
      return;
    }
    checkClock(isCurrent -> {
      if (isCurrent) {
        link.call(request, callback);
      } else {
        callback.accept(new Reply.Unavailable(false));
      }
    });
  }

  public void checkClock(Listener listener) {
    if (nextRound == null) {
      nextRound = new Round();
      loop.execute(nextRound::startRound);
    }
    nextRound.listeners.add(listener);
  }

  private boolean isClockConfirmed() {
    return hosts.isClockConfirmed(loop.nanoTime());
  }

  private final class Round {
    final List<Listener> listeners = new ArrayList<>();
    private final List<NodeLink> awaitedLinks = new ArrayList<>(1);
    private final long deadlineNanoTime = loop.nanoTime() + TIMEOUT_NANOS;
    private Cancellable timer = Cancellable.NONE;
    private final Set<String> repliedHosts = new HashSet<>();
    private final List<ClockSources.Source> repliedSources = new ArrayList<>();
    private boolean isHedged;
    private boolean isFinished;

    void startRound() {
      nextRound = null;
      List<ClockSources.Source> preferred = sources.listPreferredSources();
      if (preferred.size() >= hosts.getRequiredHostCount() && isClockConfirmed()) {
        preferred.forEach(this::sendRequest);
        timer = loop.schedule(LOCAL_HEDGE_DELAY_NANOS, this::askLocalSources);
      } else {
        askAllSources();
      }
    }

    private void askLocalSources() {
      isHedged = true;
      sources.listSources().stream()
          .filter(ClockSources.Source::isLocal)
          .forEach(this::sendRequest);
      timer = loop.schedule(REMOTE_HEDGE_DELAY_NANOS, this::askAllSources);
    }

    private void askAllSources() {
      isHedged = true;
      if (loop.nanoTime() - deadlineNanoTime >= 0) {
        finishRound(false);
        return;
      }
      sources.listSources().forEach(this::sendRequest);
      timer = loop.schedule(RETRY_INTERVAL_NANOS, this::askAllSources);
    }

    private void sendRequest(ClockSources.Source source) {
      NodeLink link = source.link();
      if (!awaitedLinks.contains(link) && link.isWritable()) {
        awaitedLinks.add(link);
        requestCount.increment();
        link.call(new ReplicaRequest.GetClock(), reply -> recordReply(source, reply));
      }
    }

    /** The link has already raised the clock to the position of {@code reply}. */
    private void recordReply(ClockSources.Source source, Reply reply) {
      awaitedLinks.remove(source.link());
      if (isFinished) {
        return;
      }
      if (!(reply instanceof Reply.CurrentClock)) {
        if (!isHedged) {
          timer.cancel();
          askLocalSources();
        }
        return;
      }
      String host = hosts.getHost(source.link().getNodeId());
      if (repliedHosts.add(host) && !hosts.isRouterHost(host)) {
        repliedSources.add(source);
      }
      int requiredCount = hosts.getRequiredHostCount();
      if (repliedHosts.size() > requiredCount) {
        hosts.confirmClock(loop.nanoTime());
      }
      if (isClockConfirmed() && repliedSources.size() >= requiredCount) {
        sources.recordFirstReplies(repliedSources.subList(0, requiredCount));
        finishRound(true);
      }
    }

    private void finishRound(boolean isCurrent) {
      isFinished = true;
      timer.cancel();
      listeners.forEach(listener -> listener.onChecked(isCurrent));
    }
  }
}
