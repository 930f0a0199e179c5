package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Message;
import io.cellgate.transport.Network;
import io.cellgate.transport.Service;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A tracking connection to one peer that reconnects until it is cancelled. */
final class Subscription implements Connection.Handler {
  private static final long RECONNECT_DELAY_NANOS = MILLISECONDS.toNanos(250);

  private final String peerId;
  private final EventLoop loop;
  private final Network network;
  private final Consumer<ByteReader> onMessage;
  private final Runnable onDisconnected;
  private @Nullable Connection connection;
  private boolean isCancelled;

  Subscription(
      String peerId,
      EventLoop loop,
      Network network,
      Consumer<ByteReader> onMessage,
      Runnable onDisconnected) {
    this.peerId = peerId;
    this.loop = loop;
    this.network = network;
    this.onMessage = onMessage;
    this.onDisconnected = onDisconnected;
    loop.execute(this::openConnection);
  }

  void cancel() {
    isCancelled = true;
    if (connection != null) {
      connection.close();
    }
  }

  void send(Message message) {
    if (connection != null && connection.isWritable()) {
      connection.send(message);
    }
  }

  @Override
  public void onMessage(ByteReader message) {
    onMessage.accept(message);
  }

  @Override
  public void onClose() {
    connection = null;
    if (!isCancelled) {
      onDisconnected.run();
      loop.schedule(RECONNECT_DELAY_NANOS, this::openConnection);
    }
  }

  private void openConnection() {
    if (!isCancelled) {
      connection = network.connect(peerId, Service.TRACKING, this);
    }
  }
}
