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
 * Decides snapshot isolation. Each operation has a snapshot vertex and a commit vertex, and an edge
 * means "is at or before". A history is snapshot isolated exactly when these can be put in one
 * order, so any cycle is a violation: G0, G1c, G-single, G-nonadjacent, a lost update or a long
 * fork. Write skew makes no cycle, because no path leads from a commit back to its own snapshot.
 *
 * <p>Edges are linked lists in arrays, because a long run has tens of millions.
 */
final class DependencyGraph {
  private static final int MAX_CYCLE_COUNT = 20;
  private static final int NONE = -1;

  enum Dependency {
    /** From an operation's snapshot to its own commit. */
    COMMIT,
    WRITE_WRITE,
    WRITE_READ,
    /** From the snapshot of a reader to the commit of the first write that it missed. */
    READ_WRITE,
    TOKEN;

    boolean startsAtSnapshot() {
      return this == COMMIT || this == READ_WRITE;
    }
  }

  record Edge(int fromOperation, Dependency dependency, int toOperation) {}

  private final int[] firstEdges;
  private final List<Dependency> dependencies = new ArrayList<>();
  private int[] targets = new int[1024];
  private int[] nextEdges = new int[1024];

  DependencyGraph(int operationCount) {
    firstEdges = new int[2 * operationCount];
    Arrays.fill(firstEdges, NONE);
    for (int index = 0; index < operationCount; index++) {
      addEdge(index, Dependency.COMMIT, index);
    }
  }

  void addEdge(int fromOperation, Dependency dependency, int toOperation) {
    int edge = dependencies.size();
    if (edge == targets.length) {
      targets = Arrays.copyOf(targets, 2 * edge);
      nextEdges = Arrays.copyOf(nextEdges, 2 * edge);
    }
    // Vertex 2n is the snapshot of operation n, and 2n + 1 its commit.
    int source = 2 * fromOperation + (dependency.startsAtSnapshot() ? 0 : 1);
    dependencies.add(dependency);
    targets[edge] = 2 * toOperation + (dependency.startsAtSnapshot() ? 1 : 0);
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
        } else if (isOnStack[target] && !reportedOperations.contains(target / 2)) {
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
      cycle.add(new Edge(arrival.source() / 2, arrival.dependency(), vertex / 2));
      vertex = arrival.source();
    } while (vertex != start);
    return cycle.reversed();
  }
}
