package io.cellgate.router.commit;

import io.cellgate.transport.protocol.LockWaitGroup;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The lock waits of all shards. An edge leads from a transaction to each group in which it waits,
 * and from a group to each of its holders.
 */
final class WaitForGraph {
  private static final class Vertex {
    final List<Vertex> successors = new ArrayList<>(1);
    final List<Vertex> predecessors = new ArrayList<>(1);
    int degree;
    boolean isPruned;
    boolean isSurvivor;
    @Nullable Vertex lastSearchStart;

    void addSuccessor(Vertex successor) {
      successors.add(successor);
      successor.predecessors.add(this);
    }
  }

  private final Map<TransactionId, Vertex> transactions = new HashMap<>();
  private final List<Vertex> vertices = new ArrayList<>();

  /** Adds the waits of {@code group} that have lasted for at least {@code minWaitNanos}. */
  void addGroup(LockWaitGroup group, long minWaitNanos) {
    Vertex lock = createVertex();
    group.holders().forEach(holder -> lock.addSuccessor(getVertex(holder)));
    for (LockWaitGroup.Waiter waiter : group.waiters()) {
      if (waiter.waitNanos() >= minWaitNanos) {
        getVertex(waiter.id()).addSuccessor(lock);
      }
    }
  }

  /**
   * Returns transactions without which the graph has no cycle. Each is the youngest of a cycle
   * whose other members are not victims, so every router finds the same, and none is needless.
   */
  List<TransactionId> findVictims() {
    pruneVertices(vertex -> vertex.successors, vertex -> vertex.predecessors);
    pruneVertices(vertex -> vertex.predecessors, vertex -> vertex.successors);
    List<Map.Entry<TransactionId, Vertex>> candidates =
        transactions.entrySet().stream()
            .filter(entry -> !entry.getValue().isPruned)
            .sorted(Map.Entry.comparingByKey())
            .toList();
    List<TransactionId> victims = new ArrayList<>();
    for (Map.Entry<TransactionId, Vertex> candidate : candidates) {
      if (closesCycle(candidate.getValue())) {
        victims.add(candidate.getKey());
      } else {
        candidate.getValue().isSurvivor = true;
      }
    }
    return victims;
  }

  /** Repeatedly removes the vertices without a remaining edge in one direction, in linear time. */
  private void pruneVertices(
      Function<Vertex, List<Vertex>> getEdges, Function<Vertex, List<Vertex>> getReverseEdges) {
    Deque<Vertex> removable = new ArrayDeque<>();
    for (Vertex vertex : vertices) {
      vertex.degree = 0;
      getEdges.apply(vertex).forEach(neighbor -> vertex.degree += neighbor.isPruned ? 0 : 1);
      if (vertex.degree == 0 && !vertex.isPruned) {
        removable.add(vertex);
      }
    }
    while (!removable.isEmpty()) {
      Vertex vertex = removable.remove();
      vertex.isPruned = true;
      for (Vertex neighbor : getReverseEdges.apply(vertex)) {
        if (--neighbor.degree == 0 && !neighbor.isPruned) {
          removable.add(neighbor);
        }
      }
    }
  }

  /** Returns whether {@code start} waits for itself through at least one survivor. */
  private static boolean closesCycle(Vertex start) {
    Deque<Vertex> pending = new ArrayDeque<>();
    start.successors.forEach(group -> addSurvivingHolders(group, start, pending));
    while (!pending.isEmpty()) {
      for (Vertex group : pending.remove().successors) {
        if (!group.isPruned && !start.equals(group.lastSearchStart)) {
          group.lastSearchStart = start;
          if (addSurvivingHolders(group, start, pending)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Queues the survivors that this search has not seen. Returns whether {@code start} holds. */
  private static boolean addSurvivingHolders(Vertex group, Vertex start, Deque<Vertex> pending) {
    boolean hasStart = false;
    for (Vertex holder : group.successors) {
      hasStart |= holder.equals(start);
      if (holder.isSurvivor && !start.equals(holder.lastSearchStart)) {
        holder.lastSearchStart = start;
        pending.add(holder);
      }
    }
    return hasStart;
  }

  private Vertex getVertex(TransactionId id) {
    return transactions.computeIfAbsent(id, _ -> createVertex());
  }

  private Vertex createVertex() {
    vertices.add(new Vertex());
    return vertices.getLast();
  }
}
