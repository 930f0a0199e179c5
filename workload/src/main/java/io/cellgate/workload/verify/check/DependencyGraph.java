package io.cellgate.workload.verify.check;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Decides the isolation levels. Each operation has a snapshot vertex, or one for each statement at
 * READ COMMITTED, and then a commit vertex. An edge means "is at or before", so any cycle is a
 * violation: G0, G1c or a long fork at every level, and a lost update or read skew with one
 * snapshot. Write skew makes a cycle only through the edges of locks, which SERIALIZABLE takes for
 * all reads.
 *
 * <p>Edges are linked lists in arrays, because a long run has tens of millions.
 */
final class DependencyGraph {
  private static final int MAX_CYCLE_COUNT = 20;
  private static final int NONE = -1;

  enum Dependency {
    /** From an operation's snapshot to its next one, or to its commit. */
    PROGRAM_ORDER,
    WRITE_WRITE,
    WRITE_READ,
    /** From the snapshot of a reader to the commit of the first write that it missed. */
    READ_WRITE,
    /** From the commit of a reader with a lock to the commit of the first write that it missed. */
    LOCK,
    TOKEN
  }

  record Edge(int fromOperation, Dependency dependency, int toOperation) {}

  private final int[] firstVertices;
  private final int[] firstEdges;
  private final List<Dependency> dependencies = new ArrayList<>();
  private int[] targets = new int[1024];
  private int[] nextEdges = new int[1024];

  DependencyGraph(int[] snapshotCounts) {
    firstVertices = new int[snapshotCounts.length + 1];
    for (int index = 0; index < snapshotCounts.length; index++) {
      firstVertices[index + 1] = firstVertices[index] + snapshotCounts[index] + 1;
    }
    firstEdges = new int[firstVertices[snapshotCounts.length]];
    Arrays.fill(firstEdges, NONE);
    for (int index = 0; index < snapshotCounts.length; index++) {
      for (int vertex = firstVertices[index]; vertex < getCommit(index); vertex++) {
        addEdge(vertex, Dependency.PROGRAM_ORDER, vertex + 1);
      }
    }
  }

  /** Returns the vertex of the snapshot that the step {@code stepIndex} reads. */
  int getSnapshot(int operationIndex, int stepIndex) {
    return Math.min(firstVertices[operationIndex] + stepIndex, getCommit(operationIndex) - 1);
  }

  int getCommit(int operationIndex) {
    return firstVertices[operationIndex + 1] - 1;
  }

  void addEdge(int source, Dependency dependency, int target) {
    int edge = dependencies.size();
    if (edge == targets.length) {
      targets = Arrays.copyOf(targets, 2 * edge);
      nextEdges = Arrays.copyOf(nextEdges, 2 * edge);
    }
    dependencies.add(dependency);
    targets[edge] = target;
    nextEdges[edge] = firstEdges[source];
    firstEdges[source] = edge;
  }

  /** Returns some short cycles, and at least one if the graph has any. */
  List<List<Edge>> findCycles() {
    List<List<Edge>> cycles = new ArrayList<>();
    BitSet visited = new BitSet();
    boolean[] isOnStack = new boolean[firstEdges.length];
    Set<Integer> reportedOperations = new HashSet<>();
    int[] pendingEdges = firstEdges.clone();
    Deque<Integer> stack = new ArrayDeque<>();
    for (int root = 0; root < firstEdges.length; root = visited.nextClearBit(root)) {
      stack.push(root);
      while (!stack.isEmpty() && cycles.size() < MAX_CYCLE_COUNT) {
        int vertex = stack.element();
        visited.set(vertex);
        int edge = pendingEdges[vertex];
        isOnStack[vertex] = edge != NONE;
        if (edge == NONE) {
          stack.pop();
          continue;
        }
        pendingEdges[vertex] = nextEdges[edge];
        int target = targets[edge];
        if (!visited.get(target)) {
          stack.push(target);
        } else if (isOnStack[target] && !reportedOperations.contains(findOperation(target))) {
          cycles.add(findShortestCycle(target));
          cycles.getLast().forEach(cycleEdge -> reportedOperations.add(cycleEdge.toOperation()));
        }
      }
      if (cycles.size() == MAX_CYCLE_COUNT) {
        break;
      }
    }
    return cycles;
  }

  private int findOperation(int vertex) {
    int index = Arrays.binarySearch(firstVertices, vertex);
    return index >= 0 ? index : -index - 2;
  }

  /** Searches breadth-first from {@code start}, which must be on a cycle. */
  private List<Edge> findShortestCycle(int start) {
    record Arrival(int source, Dependency dependency) {}
    Map<Integer, Arrival> arrivals = new HashMap<>();
    Queue<Integer> queue = new ArrayDeque<>(List.of(start));
    while (!arrivals.containsKey(start)) {
      int vertex = queue.remove();
      for (int edge = firstEdges[vertex]; edge != NONE; edge = nextEdges[edge]) {
        if (arrivals.putIfAbsent(targets[edge], new Arrival(vertex, dependencies.get(edge)))
            == null) {
          queue.add(targets[edge]);
        }
      }
    }
    List<Edge> cycle = new ArrayList<>();
    int vertex = start;
    do {
      Arrival arrival = requireNonNull(arrivals.get(vertex));
      cycle.add(
          new Edge(findOperation(arrival.source()), arrival.dependency(), findOperation(vertex)));
      vertex = arrival.source();
    } while (vertex != start);
    return cycle.reversed();
  }
}
