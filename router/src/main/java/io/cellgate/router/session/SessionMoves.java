package io.cellgate.router.session;

import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.router.session.LoopBalancer.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves sessions between a router's event loops as {@link LoopBalancer} plans. A session moves
 * after a command, and only if it leaves nothing on its loop. So an idle one costs nothing, and
 * each plan divides the busiest sessions first. Thread-safe.
 */
final class SessionMoves {
  /** One loop's progress in a plan: a smooth weighted round robin. Only that loop uses it. */
  private static final class TargetChooser {
    private @Nullable Plan plan;
    private double[] credits = {};

    @SuppressWarnings("ReferenceEquality")
    int chooseTarget(Plan currentPlan, int source) {
      if (plan != currentPlan) {
        plan = currentPlan;
        credits = new double[currentPlan.activeCount()];
      }
      int best = source < credits.length ? source : 0;
      Arrays.setAll(credits, loop -> credits[loop] + currentPlan.shares()[source][loop]);
      for (int loop = 0; loop < credits.length; loop++) {
        best = credits[loop] > credits[best] ? loop : best;
      }
      credits[best]--;
      return best;
    }
  }

  private final List<LoopState> loops;
  private final List<TargetChooser> choosers;
  private final LongAdder movedCount;
  private final LongAdder activeLoopCount;
  private final List<CompletableFuture<Boolean>> waitingVisits = new ArrayList<>();
  private volatile Plan plan;
  private int runningMoveCount;
  private int visitCount;

  SessionMoves(List<LoopState> loops, Counters counters) {
    this.loops = loops;
    this.choosers = loops.stream().map(_ -> new TargetChooser()).toList();
    this.movedCount = counters.getCounter("router_moved_sessions_total");
    this.activeLoopCount = counters.getCounter("router_active_loops");
    this.plan = new LoopBalancer(loops.size(), loops.size()).createInitialPlan();
    activeLoopCount.add(loops.size());
  }

  /**
   * Starts to follow the load with at least {@code minLoopCount} loops.
   *
   * @param timerLoop runs the {@link LoopBalancer}
   * @param onActiveCount receives the number of loops that may get new connections
   */
  void startBalancing(int minLoopCount, EventLoop timerLoop, IntConsumer onActiveCount) {
    LoopBalancer balancer = new LoopBalancer(minLoopCount, loops.size());
    setPlan(balancer.createInitialPlan());
    onActiveCount.accept(minLoopCount);
    timerLoop.execute(
        new Runnable() {
          private final long[] lastBusyNanos = new long[loops.size()];
          private long lastNanoTime = timerLoop.nanoTime() - LoopBalancer.SAMPLE_INTERVAL_NANOS;

          @Override
          public void run() {
            long now = timerLoop.nanoTime();
            double[] utilizations = new double[loops.size()];
            for (LoopState loop : loops) {
              long busyNanos = loop.loop.getBusyNanos();
              utilizations[loop.index] =
                  Math.min(
                      1, (double) (busyNanos - lastBusyNanos[loop.index]) / (now - lastNanoTime));
              lastBusyNanos[loop.index] = busyNanos;
            }
            lastNanoTime = now;
            Plan next = balancer.recordUtilizations(utilizations);
            if (next != null) {
              setPlan(next);
              onActiveCount.accept(next.activeCount());
            }
            timerLoop.schedule(LoopBalancer.SAMPLE_INTERVAL_NANOS, this);
          }
        });
  }

  Plan getPlan() {
    return plan;
  }

  synchronized void setPlan(Plan newPlan) {
    activeLoopCount.add(newPlan.activeCount() - plan.activeCount());
    plan = newPlan;
  }

  /** Called on the loop of {@code session} as a command ends. */
  @SuppressWarnings("ReferenceEquality")
  void onCommandEnd(Session session) {
    Plan current = plan;
    SessionState state = session.getState();
    if ((state.appliedPlan != current || state.loop.index >= current.activeCount())
        && state.isMovable()) {
      LoopState source = state.loop;
      // The task of an earlier, pipelined command can have moved it, or begun to.
      source.loop.execute(() -> {
        if (session.equals(source.sessions.get(state.connection.getId()))) {
          tryMove(session, source);
        }
      });
    }
  }

  /**
   * Runs {@code visit} once no session is between two loops, and begins no move until its result is
   * complete. It so finds each session exactly once.
   */
  <T> CompletableFuture<T> runVisit(Supplier<CompletableFuture<T>> visit) {
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    synchronized (this) {
      visitCount++;
      if (runningMoveCount == 0) {
        start.complete(true);
      } else {
        waitingVisits.add(start);
      }
    }
    return start.thenCompose(_ -> visit.get()).whenComplete((_, _) -> finishVisit());
  }

  @SuppressWarnings("ReferenceEquality")
  private void tryMove(Session session, LoopState source) {
    Plan current = plan;
    SessionState state = session.getState();
    if ((state.appliedPlan == current && source.index < current.activeCount())
        || !state.isMovable()
        || !state.connection.prepareMove()
        || !tryBeginMove()) {
      return;
    }
    state.appliedPlan = current;
    LoopState target = loops.get(choosers.get(source.index).chooseTarget(current, source.index));
    if (target.equals(source)) {
      finishMove();
      return;
    }
    source.sessions.remove(state.connection.getId());
    state.namedLocks.cancelRenewals();
    state.connection.moveToLoop(
        target.loop.getExecutor(),
        target.clientBatch,
        hasMoved -> {
          if (hasMoved) {
            state.loop = target;
            target.sessions.put(state.connection.getId(), session);
            state.connection.setIdleTimeout(state.getSettings().getIdleTimeout());
            movedCount.increment();
          }
          finishMove();
        });
  }

  private synchronized boolean tryBeginMove() {
    runningMoveCount += visitCount == 0 ? 1 : 0;
    return visitCount == 0;
  }

  private void finishMove() {
    List<CompletableFuture<Boolean>> visits = List.of();
    synchronized (this) {
      if (--runningMoveCount == 0) {
        visits = List.copyOf(waitingVisits);
        waitingVisits.clear();
      }
    }
    visits.forEach(start -> start.complete(true));
  }

  private synchronized void finishVisit() {
    visitCount--;
  }
}
