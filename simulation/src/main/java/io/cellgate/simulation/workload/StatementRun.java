package io.cellgate.simulation.workload;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.simulation.runtime.InvariantViolation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One statement in progress, which records its writes and what it reads in its session. */
abstract class StatementRun {
  /** The operation {@code operationIndex} of {@code row}'s shard, at one of its rows. */
  record Access(Row row, int operationIndex, Operation.Kind kind, int writeId) {}

  final SessionRecord session;
  final Statement statement;
  final int firstWriteId;
  final List<Access> accesses = new ArrayList<>();
  private final int statementIndex;
  private final long startTime;
  private int nextWriteId;

  StatementRun(SessionRecord session, int statementIndex, int firstWriteId, long startTime) {
    this.session = session;
    this.statement = session.getPlan().statements().get(statementIndex);
    this.statementIndex = statementIndex;
    this.firstWriteId = firstWriteId;
    this.startTime = startTime;
    this.nextWriteId = firstWriteId;
    session.statementsByFirstWriteId.put(firstWriteId, statementIndex);
    statement
        .operations()
        .forEach((shard, operations) -> {
          for (int index = 0; index < operations.size(); index++, nextWriteId++) {
            Operation operation = operations.get(index);
            if (operation.kind().isWrite()) {
              session.writes.put(nextWriteId, new Row(shard, operation.key()));
            }
            for (int key = operation.key(); key < operation.endKey(); key++) {
              accesses.add(new Access(new Row(shard, key), index, operation.kind(), nextWriteId));
            }
          }
        });
  }

  abstract Footprint getFootprint();

  /** Runs the statement, which has begun, to its end. It succeeds with the session's position. */
  abstract void execute(ShardSession shards, boolean commits, Callback<Long> callback);

  final int getNextWriteId() {
    return nextWriteId;
  }

  final void discardWrites() {
    session.writes.tailMap(firstWriteId).clear();
  }

  /** Records that {@code access} found {@code writeIds}, which is empty for an absent row. */
  final void recordObservation(Access access, int[] writeIds) {
    if (writeIds.length == 0 && access.kind() == Operation.Kind.UPDATE) {
      session.writes.remove(access.writeId());
    }
    if (writeIds.length > 0 || access.kind() != Operation.Kind.SCAN_SKIP_LOCKED) {
      session.observations.add(
          new Observation(
              access.row(),
              removeOwnWrites(access, writeIds),
              access.kind(),
              statementIndex,
              startTime));
    }
  }

  private int[] removeOwnWrites(Access access, int[] writeIds) {
    int length = writeIds.length;
    Row row = access.row();
    for (var write : session.writes.headMap(access.writeId(), false).descendingMap().entrySet()) {
      if (write.getValue().equals(row) && (length == 0 || writeIds[--length] != write.getKey())) {
        throw new InvariantViolation(
            "ReadYourWrites", session + " did not see its write " + write.getKey() + " in " + row);
      }
    }
    return length == writeIds.length ? writeIds : Arrays.copyOf(writeIds, length);
  }
}
