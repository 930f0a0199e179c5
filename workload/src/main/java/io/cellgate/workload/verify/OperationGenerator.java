package io.cellgate.workload.verify;

import io.cellgate.workload.verify.history.IsolationLevel;
import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.history.Step;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Generates one client's random operations. Not thread-safe. */
final class OperationGenerator {
  /** Beyond the staleness bound and the retained history, so that both limits are reached. */
  private static final int MAX_THINK_MILLIS = 9000;

  /**
   * The padding of a large row: from one log entry to more than a node evicts on its event loop.
   */
  private static final int MIN_LARGE_BYTES = 150_000;

  private static final int MAX_LARGE_BYTES = 1_000_000;
  private static final int APPENDS_PER_LARGE_APPEND = 400;

  /** The newest operation of any client that passed its token on, and the group that it used. */
  record Handoff(RecordingSession.Token token, long groupId) {}

  private final RecordingSession session;
  private final ListTable table;
  private final KeySpace keySpace;
  private final AtomicReference<@Nullable Handoff> latestHandoff;
  private final RandomGenerator random;

  OperationGenerator(
      RecordingSession session,
      ListTable table,
      KeySpace keySpace,
      AtomicReference<@Nullable Handoff> latestHandoff,
      RandomGenerator random) {
    this.session = session;
    this.table = table;
    this.keySpace = keySpace;
    this.latestHandoff = latestHandoff;
    this.random = random;
  }

  void runOperation(Operation.Kind kind) throws InterruptedException {
    if (kind.isWrite()) {
      runWrite(kind);
    } else {
      runRead(kind);
    }
  }

  /** Reads, without a token, the group that another connection has just written. */
  void readGroup(long groupId) throws InterruptedException {
    Operation.Kind kind =
        drawChance(70) ? Operation.Kind.REPLICA_READ : Operation.Kind.REPLICA_TRANSACTION;
    session.runOperation(kind, () -> runReads(kind, groupId));
  }

  void runSweepAppend(Step.Row append) throws InterruptedException {
    List<Step.Row> appends = List.of(append);
    session.runOperation(
        Operation.Kind.SHARD_SWEEP,
        () -> {
          session.appendAndCommit(table.formatAppend(appends), appends);
          return true;
        });
  }

  /** Returns the id of the group that it tried to write. */
  long runWrite(Operation.Kind kind) throws InterruptedException {
    drawIsolation(kind);
    KeySpace.Group group = keySpace.drawActiveGroup(random);
    boolean succeeded =
        session.runOperation(
            kind,
            () ->
                kind == Operation.Kind.AUTOCOMMIT_WRITE
                    ? runAutocommitWrite(group)
                    : runWriteTransaction(group));
    if (succeeded && publishToken(group.getId()) && drawChance(25)) {
      // Reads its own write while the replicas are still behind it.
      session.runOperation(
          Operation.Kind.REPLICA_READ, () -> runReads(Operation.Kind.REPLICA_READ, group.getId()));
    }
    return group.getId();
  }

  private void runRead(Operation.Kind kind) throws InterruptedException {
    drawIsolation(kind);
    boolean isCurrent = kind.isOnPrimaries() || kind.isStrong();
    Handoff handoff = drawChance(isCurrent ? 60 : 20) ? latestHandoff.get() : null;
    long groupId = handoff == null ? keySpace.drawGroupToRead(random) : handoff.groupId();
    boolean succeeded =
        session.runOperation(
            kind,
            () -> {
              // A current read must see the newest write without being given its token.
              if (handoff != null && !isCurrent) {
                if (kind == Operation.Kind.REPLICA_READ && drawChance(50)) {
                  session.setTokenHint(handoff.token());
                } else {
                  session.setToken(handoff.token());
                }
              }
              return runReads(kind, groupId);
            });
    if (succeeded && drawChance(10)) {
      publishToken(groupId);
    }
  }

  private boolean runReads(Operation.Kind kind, long groupId)
      throws SQLException, InterruptedException {
    if (kind == Operation.Kind.REPLICA_READ
        || ((kind == Operation.Kind.PRIMARY_READ || kind == Operation.Kind.STRONG_READ)
            && drawChance(60))) {
      session.read(drawQuery(groupId));
      return true;
    }
    boolean isLong = kind == Operation.Kind.LONG_SNAPSHOT;
    session.execute(
        isLong ? "START TRANSACTION WITH CONSISTENT SNAPSHOT" : "START TRANSACTION READ ONLY");
    session.read(drawQuery(groupId));
    if (isLong || (kind == Operation.Kind.REPLICA_TRANSACTION && drawChance(2))) {
      Thread.sleep(random.nextInt(MAX_THINK_MILLIS));
    }
    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
      session.read(drawQuery(drawChance(70) ? groupId : keySpace.drawGroupToRead(random)));
    }
    session.commit();
    return true;
  }

  private ListTable.Query drawQuery(long groupId) {
    return switch (random.nextInt(5)) {
      case 0 -> table.selectGroups(groupId, 1);
      case 1, 2 -> table.selectKey(KeySpace.drawKeys(groupId, 1, random).getFirst());
      default ->
          table.selectKeys(
              KeySpace.drawKeys(groupId, random.nextInt(2, KeySpace.GROUP_SIZE + 1), random));
    };
  }

  private boolean runAutocommitWrite(KeySpace.Group group) throws SQLException {
    if (drawChance(group.isNew() ? 70 : 1)) {
      List<Step.Row> appends = group.createAppends(random.nextInt(1, 4), random);
      return session.insertAndCommit(table.formatInsert(appends), appends);
    }
    List<Step.Row> appends = group.createAppends(drawChance(60) ? 1 : random.nextInt(2, 4), random);
    session.appendAndCommit(
        appends.size() == 1 && drawChance(30)
            ? table.formatUpdate(appends.getFirst())
            : drawAppendStatement(appends),
        appends);
    return true;
  }

  private boolean runWriteTransaction(KeySpace.Group group) throws SQLException {
    session.execute("BEGIN");
    for (int remaining = random.nextInt(2, 5); remaining > 0; remaining--) {
      runTransactionStatement(drawChance(70) ? group : keySpace.drawActiveGroup(random));
    }
    if (drawChance(5)) {
      session.execute("ROLLBACK");
      return false;
    }
    session.commit();
    return true;
  }

  private void runTransactionStatement(KeySpace.Group group) throws SQLException {
    switch (random.nextInt(12)) {
      case 0, 1, 2 ->
          session.read(
              table.selectKeys(KeySpace.drawKeys(group.getId(), random.nextInt(1, 3), random)));
      case 3 -> session.read(drawQuery(group.getId()));
      case 4 ->
          session.read(
              drawQuery(group.getId()).withLockClause(drawChance(50) ? "FOR UPDATE" : "FOR SHARE"));
      case 5, 6 -> readAndOverwrite(group.createAppends(1, random).getFirst());
      case 7 -> {
        List<Step.Row> appends = group.createAppends(random.nextInt(1, 3), random);
        session.execute("SAVEPOINT before_append");
        session.append(table.formatAppend(appends), appends);
        session.execute("ROLLBACK TO SAVEPOINT before_append");
        session.markLastAppendUndone();
      }
      default -> {
        List<Step.Row> appends = group.createAppends(random.nextInt(1, 3), random);
        session.appendOrContinue(drawAppendStatement(appends), appends);
      }
    }
  }

  /** READ COMMITTED may lose an update, unless the row exists and is locked. */
  private void readAndOverwrite(Step.Row append) throws SQLException {
    boolean needsLock = session.getIsolation() == IsolationLevel.READ_COMMITTED;
    ListTable.Query query = table.selectKeys(List.of(append.key()));
    String elements =
        session.read(needsLock ? query.withLockClause("FOR UPDATE") : query).getFirst().elements();
    session.append(
        needsLock && elements.isEmpty()
            ? table.formatAppend(List.of(append))
            : table.formatOverwrite(new Step.Row(append.key(), elements + append.elements())),
        List.of(append));
  }

  /** As in MySQL, only REPEATABLE READ can start with a consistent snapshot. */
  private void drawIsolation(Operation.Kind kind) {
    IsolationLevel[] levels = IsolationLevel.values();
    session.setIsolation(
        kind == Operation.Kind.LONG_SNAPSHOT
            ? IsolationLevel.REPEATABLE_READ
            : levels[random.nextInt(levels.length)]);
  }

  private String drawAppendStatement(List<Step.Row> appends) {
    return random.nextInt(APPENDS_PER_LARGE_APPEND) == 0
        ? table.formatAppend(appends, random.nextInt(MIN_LARGE_BYTES, MAX_LARGE_BYTES))
        : table.formatAppend(appends);
  }

  private boolean publishToken(long groupId) {
    RecordingSession.Token token = session.fetchToken();
    if (token != null) {
      latestHandoff.set(new Handoff(token, groupId));
    }
    return token != null;
  }

  private boolean drawChance(int percent) {
    return random.nextInt(100) < percent;
  }
}
