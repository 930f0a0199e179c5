package io.cellgate.node.read;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/** One FIFO queue for each key. The queues take turns, and the caller decides when a turn ends. */
final class RoundRobinQueue<T> {
  /** No queue is empty. The first one has the turn. */
  private final SequencedMap<Integer, Queue<T>> queues = new LinkedHashMap<>();

  private int size;
  private int lastKey;

  void add(int key, T element) {
    queues.computeIfAbsent(key, _ -> new ArrayDeque<>()).add(element);
    size++;
  }

  /** Removes the oldest element of the queue that has the turn. There must be one. */
  T removeFirst() {
    Map.Entry<Integer, Queue<T>> first = queues.firstEntry();
    T element = first.getValue().remove();
    if (first.getValue().isEmpty()) {
      queues.remove(first.getKey());
    }
    lastKey = first.getKey();
    size--;
    return element;
  }

  /** Moves the queue of the last removed element, if it has more, behind all others. */
  void endTurn() {
    Queue<T> queue = queues.get(lastKey);
    if (queue != null) {
      queues.putLast(lastKey, queue);
    }
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }
}
