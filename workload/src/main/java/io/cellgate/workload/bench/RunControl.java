package io.cellgate.workload.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.workload.report.Event;
import io.cellgate.workload.report.TimelineRecorder;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A {@link Scenario}'s access to the running clients. */
public final class RunControl {
  private final RunClock clock;
  private final RouterSelector routerSelector;
  private final TimelineRecorder timeline;
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();

  RunControl(RunClock clock, RouterSelector routerSelector, TimelineRecorder timeline) {
    this.timeline = timeline;
    this.clock = clock;
    this.routerSelector = routerSelector;
  }

  public void sleepUntilSecond(int second) throws InterruptedException {
    clock.sleepUntil(SECONDS.toNanos(second));
  }

  /** Returns the time since the warmup ended. */
  public double getElapsedSeconds() {
    return clock.getElapsedSeconds();
  }

  /** Adds an event to the result, at the current time. */
  public void recordEvent(String description) {
    events.add(new Event(clock.getElapsedSeconds(), description));
  }

  /**
   * Sends {@code share} of a site's clients, from 0 to 1, to the other sites. Clients leave a
   * router that stops answering pings by themselves.
   */
  public void setEvacuatedShare(String site, double share) {
    routerSelector.setEvacuatedShare(site, share);
  }

  /** Returns whether a router of {@code site} answers the clients' pings. */
  public boolean hasReachableRouter(String site) {
    return routerSelector.getRouters(site).stream().anyMatch(routerSelector::isReachable);
  }

  TimelineRecorder getTimeline() {
    return timeline;
  }

  List<Event> getEvents() {
    return List.copyOf(events);
  }
}
