package io.cellgate.simulation.check;

import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.workload.Observation;
import io.cellgate.simulation.workload.Operation;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the reads imply about the order of all snapshots and commits. */
final class OrderGraph {
  /** A session's snapshot or commit. */
  static final class Point {
    final SessionRecord session;
    final boolean commit;

    /** A commit's successors may have its position only if they are snapshots. */
    final List<Point> successors = new ArrayList<>();

    final List<Point> predecessors = new ArrayList<>();
    private int unsortedPredecessorCount;

    private Point(SessionRecord session, boolean commit) {
      this.session = session;
      this.commit = commit;
    }

    private void addSuccessor(Point successor) {
      if (!equals(successor)) {
        successors.add(successor);
        successor.predecessors.add(this);
        successor.unsortedPredecessorCount++;
      }
    }

    @Override
    public String toString() {
      return (commit ? "the commit of " : "the snapshot of ") + session;
    }
  }

  private final List<Point> snapshots = new ArrayList<>();
  private final List<Point> commits = new ArrayList<>();
  private final List<Point> sorted = new ArrayList<>();

  /** Holds each session to its own level, but at most to {@code maxLevel}. */
  OrderGraph(VersionOrder order, IsolationLevel maxLevel) {
    order.getSessions().forEach(session -> commits.add(new Point(session, true)));
    for (int[] writeIds : order.getFinalRows().values()) {
      for (int version = 1; version < writeIds.length; version++) {
        getCommit(writeIds[version - 1]).addSuccessor(getCommit(writeIds[version]));
      }
    }
    order.getSessions().forEach(session -> addSession(order, session, maxLevel));
    sortPoints();
  }

  /** Returns the points that are in or after no cycle, each after its predecessors. */
  List<Point> getSortedPoints() {
    return sorted;
  }

  /** Returns the points of one cycle in order, or nothing. */
  List<Point> findCycle() {
    List<Point> path = new ArrayList<>();
    Point point = findUnsorted(snapshots);
    point = point != null ? point : findUnsorted(commits);
    while (point != null && !path.contains(point)) {
      path.add(point);
      point = findUnsorted(point.predecessors);
    }
    return point == null ? List.of() : path.subList(path.indexOf(point), path.size()).reversed();
  }

  private void addSession(VersionOrder order, SessionRecord session, IsolationLevel maxLevel) {
    IsolationLevel level = Collections.min(List.of(session.getPlan().isolation(), maxLevel));
    Map<Integer, Point> statementSnapshots = new TreeMap<>();
    IntFunction<Point> getSnapshot =
        statementIndex ->
            statementSnapshots.computeIfAbsent(
                level == IsolationLevel.READ_COMMITTED ? statementIndex : 0,
                _ -> new Point(session, false));
    Point commit = commits.get(session.getId());
    boolean wrote = order.hasEffect(session);
    for (Observation read : session.getObservations()) {
      Point snapshot = getSnapshot.apply(read.statementIndex());
      int[] finalWrites = order.getFinalWrites(read.row());
      int version = read.writeIds().length;
      if (version > 0) {
        getCommit(finalWrites[version - 1]).addSuccessor(snapshot);
      }
      if (version < finalWrites.length) {
        // A lock or a guard keeps the row unchanged until the commit, not just in the snapshot.
        boolean held =
            read.holdsLock(level) || (read.kind() == Operation.Kind.GUARD && version > 0);
        (wrote && held ? commit : snapshot).addSuccessor(getCommit(finalWrites[version]));
      }
    }
    if (session.getOutcome() == SessionRecord.Outcome.COMMITTED) {
      addOverwrittenVersions(order, session, getSnapshot);
    }
    List<Point> points = new ArrayList<>(statementSnapshots.values());
    snapshots.addAll(points);
    if (wrote) {
      points.add(commit);
    }
    for (int index = 1; index < points.size(); index++) {
      points.get(index - 1).addSuccessor(points.get(index));
    }
  }

  /** A write has read the version that it replaces, even if it did not return it. */
  private void addOverwrittenVersions(
      VersionOrder order, SessionRecord session, IntFunction<Point> getSnapshot) {
    session
        .getWrites()
        .forEach((writeId, row) -> {
          int version = order.findVersion(writeId);
          Point previous = version > 0 ? getCommit(order.getFinalWrites(row)[version - 1]) : null;
          if (previous != null && !previous.session.equals(session)) {
            previous.addSuccessor(getSnapshot.apply(session.getStatementIndex(writeId)));
          }
        });
  }

  private Point getCommit(int writeId) {
    return commits.get(SessionRecord.getSessionId(writeId));
  }

  private void sortPoints() {
    Stream.concat(snapshots.stream(), commits.stream())
        .filter(point -> point.predecessors.isEmpty())
        .forEach(sorted::add);
    for (int index = 0; index < sorted.size(); index++) {
      for (Point successor : sorted.get(index).successors) {
        if (--successor.unsortedPredecessorCount == 0) {
          sorted.add(successor);
        }
      }
    }
  }

  private static @Nullable Point findUnsorted(List<Point> points) {
    return points.stream()
        .filter(point -> point.unsortedPredecessorCount > 0)
        .findFirst()
        .orElse(null);
  }
}
