package io.cellgate.simulation.check;

import io.cellgate.simulation.workload.Observation;
import io.cellgate.simulation.workload.Operation;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.ArrayList;
import java.util.List;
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

  OrderGraph(VersionOrder order) {
    for (SessionRecord session : order.getSessions()) {
      snapshots.add(new Point(session, false));
      commits.add(new Point(session, true));
    }
    for (int[] writeIds : order.getFinalRows().values()) {
      for (int version = 1; version < writeIds.length; version++) {
        getCommit(writeIds[version - 1]).addSuccessor(getCommit(writeIds[version]));
      }
    }
    order.getSessions().forEach(session -> addReads(order, session));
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

  private void addReads(VersionOrder order, SessionRecord session) {
    Point snapshot = snapshots.get(session.getId());
    Point commit = commits.get(session.getId());
    boolean wrote = order.hasEffect(session);
    if (wrote) {
      snapshot.addSuccessor(commit);
    }
    for (Observation read : order.getSnapshotReads(session)) {
      int[] finalWrites = order.getFinalWrites(read.row());
      int version = read.writeIds().length;
      if (version > 0) {
        getCommit(finalWrites[version - 1]).addSuccessor(snapshot);
      }
      if (version < finalWrites.length) {
        // A lock or a guard keeps the row unchanged until the commit, not just in the snapshot.
        boolean held = read.isLocking() || (read.kind() == Operation.Kind.GUARD && version > 0);
        (wrote && held ? commit : snapshot).addSuccessor(getCommit(finalWrites[version]));
      }
    }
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
