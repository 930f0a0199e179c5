package io.cellgate.simulation.runtime;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Cancellable;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Simulated real time: one thread runs all events, ordered by time and then by creation. */
public final class Scheduler {
  public static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final @Nullable Consumer<String> traceOutput;
  private long now;
  private long nextSequence;
  private long eventCount;

  private long digest;
  private boolean stalling;

  /** Creates a scheduler that passes a line per message and fault to {@code traceOutput}. */
  public Scheduler(@Nullable Consumer<String> traceOutput) {
    this.traceOutput = traceOutput;
  }

  /** Returns the nanoseconds since the start of the run. No simulated process can read this. */
  public long getTime() {
    return now;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns a hash of every event's time and every message so far. Replays have the same one. */
  public long getDigest() {
    return digest;
  }

  void addToDigest(long value) {
    digest = Long.rotateLeft(digest ^ value, 23) * 0x9E3779B97F4A7C15L;
  }

  public boolean isTracing() {
    return traceOutput != null;
  }

  public void trace(String line) {
    if (traceOutput != null) {
      traceOutput.accept(formatTime(now) + " " + line);
    }
  }

  public static String formatTime(long nanos) {
    return String.format(Locale.ROOT, "%.6fs", nanos / 1e9);
  }

  public Cancellable schedule(long delayNanos, Runnable task) {
    return schedule(null, delayNanos, task);
  }

  /** A task is part of the {@link MemorySnapshot} of its {@code owner}. */
  Cancellable schedule(@Nullable SimulatedProcess owner, long delayNanos, Runnable task) {
    Event event =
        new Event(now + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2), nextSequence++, owner, task);
    events.add(event);
    return event;
  }

  List<PendingTask> listTasks(SimulatedProcess owner) {
    return events.stream()
        .filter(event -> owner.equals(event.owner) && event.task != null)
        .sorted()
        .map(event -> new PendingTask(event.time - now, requireNonNull(event.task)))
        .toList();
  }

  void replaceTasks(SimulatedProcess owner, List<PendingTask> tasks) {
    events.stream().filter(event -> owner.equals(event.owner)).forEach(Event::cancel);
    tasks.forEach(pending -> schedule(owner, pending.delayNanos(), pending.task()));
  }

  public void runFor(long durationNanos) {
    long deadline = now + durationNanos;
    for (Event event = events.peek();
        event != null && event.time <= deadline;
        event = events.peek()) {
      events.remove();
      Runnable task = event.task;
      if (task != null) {
        advanceTo(event.time);
        task.run();
      }
    }
    now = Math.max(now, deadline);
  }

  /** Runs until {@code condition} holds, polling it at intervals, and returns whether it did. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadline = now + timeoutNanos;
    while (!condition.getAsBoolean()) {
      if (now >= deadline) {
        return false;
      }
      runFor(POLL_INTERVAL_NANOS);
    }
    return true;
  }

  /** Returns whether an event is suspended in {@link #stall}. Only one can be. */
  public boolean isStalling() {
    return stalling;
  }

  /** Suspends the running event, with its stack, while later events run. */
  void stall(long durationNanos) {
    stalling = true;
    runFor(durationNanos);
    stalling = false;
  }

  private void advanceTo(long time) {
    now = time;
    eventCount++;
    addToDigest(time);
  }

  record PendingTask(long delayNanos, Runnable task) {}

  static final class Event implements Comparable<Event>, Cancellable {
    final long time;
    final long sequence;
    final @Nullable SimulatedProcess owner;
    @Nullable Runnable task;

    Event(long time, long sequence, @Nullable SimulatedProcess owner, Runnable task) {
      this.owner = owner;
      this.time = time;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public int compareTo(Event other) {
      return time != other.time
          ? Long.compare(time, other.time)
          : Long.compare(sequence, other.sequence);
    }

    @Override
    public void cancel() {
      task = null;
    }
  }
}
