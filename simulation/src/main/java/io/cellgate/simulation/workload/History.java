package io.cellgate.simulation.workload;

import io.cellgate.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts client sessions, and keeps the record of each. A session's id is its index. */
public final class History {
  private final Scheduler scheduler;
  private final Consumer<SessionRecord> onFinished;
  private final List<SessionRecord> sessions = new ArrayList<>();
  private final List<SessionRun> runs = new ArrayList<>();
  private @Nullable SqlTable table;

  /** Creates a history that passes each session to {@code onFinished} at the moment it ends. */
  public History(Scheduler scheduler, Consumer<SessionRecord> onFinished) {
    this.scheduler = scheduler;
    this.onFinished = onFinished;
  }

  /** Makes all sessions run as SQL on {@code newTable}. Call it before the first one starts. */
  public void useSql(SqlTable newTable) {
    table = newTable;
  }

  boolean isUsingSql() {
    return table != null;
  }

  public List<SessionRecord> getSessions() {
    return sessions;
  }

  /** Returns the sessions that still wait for an answer from a live router. */
  public List<SessionRecord> getPendingSessions() {
    runs.removeIf(run -> !run.isPending());
    return runs.stream().map(SessionRun::getRecord).toList();
  }

  public SessionRecord startSession(Gateway gateway, SessionPlan plan) {
    return startRun(gateway, plan, _ -> {}).getRecord();
  }

  SessionRun startRun(Gateway gateway, SessionPlan plan, Consumer<SessionRecord> callback) {
    SessionRecord record =
        new SessionRecord(
            sessions.size(), gateway.process().getMachine().getId(), plan, scheduler.getTime());
    sessions.add(record);
    if (scheduler.isTracing()) {
      scheduler.trace("start session " + record.getId() + " " + plan);
    }
    SessionRun run =
        new SessionRun(
            record,
            gateway,
            table,
            scheduler,
            () -> {
              if (scheduler.isTracing()) {
                scheduler.trace("end " + record);
              }
              onFinished.accept(record);
              callback.accept(record);
            });
    runs.add(run);
    gateway.process().execute(run::start);
    return run;
  }
}
