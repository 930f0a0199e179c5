package io.cellgate.mysql;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Serves the clients of one event loop's pass in stages: it reads their sockets, then runs their
 * commands, and then sends the responses. Each stage finds its code in the processor's caches, and
 * a later write finds the client's threads awake. See journal/loop-pacing.md.
 */
public final class ClientBatch {
  /** Bounds how long a connection waits for a stage in the long pass of an overloaded loop. */
  private static final int MAX_CONNECTION_COUNT = 32;

  final BufferStack buffers = new BufferStack();
  private final Stage<MysqlConnection> inputs;
  private final Stage<PacketWriter> outputs;

  /** Creates the batch for all connections of {@code loop}, which runs tasks after its I/O. */
  public ClientBatch(Executor loop) {
    this.inputs = new Stage<>(loop, MysqlConnection::processBatchedInput);
    // Behind the task that sends this pass's requests, on which the nodes can then work meanwhile.
    this.outputs = new Stage<>(task -> loop.execute(() -> loop.execute(task)), PacketWriter::flush);
  }

  void addInput(MysqlConnection connection) {
    inputs.addItem(connection);
  }

  void addOutput(PacketWriter writer) {
    outputs.addItem(writer);
  }

  /** Sends the waiting responses now, so that this batch refers to none of their connections. */
  void flushOutputs() {
    outputs.run();
  }

  private static final class Stage<T> implements Runnable {
    private final Executor loop;
    private final Consumer<T> action;
    private final Queue<T> items = new ArrayDeque<>();

    Stage(Executor loop, Consumer<T> action) {
      this.loop = loop;
      this.action = action;
    }

    void addItem(T item) {
      items.add(item);
      if (items.size() == 1) {
        loop.execute(this);
      } else if (items.size() >= MAX_CONNECTION_COUNT) {
        run();
      }
    }

    @Override
    public void run() {
      while (!items.isEmpty()) {
        action.accept(items.remove());
      }
    }
  }
}
