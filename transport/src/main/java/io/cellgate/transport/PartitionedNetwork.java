package io.cellgate.transport;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.PartitionedLoop;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A network that the partitions of a loop can use. In a parallel phase they only encode their
 * messages, and the loop sends them at its end, in order. Each connection belongs to one partition,
 * and its handler runs exclusively.
 */
public final class PartitionedNetwork implements Network {
  /** A connection with this much to send at the end of the phase is not writable. */
  private static final int MAX_DEFERRED_BYTES = 1 << 20;

  private static final int INITIAL_MESSAGE_BYTES = 128;

  /** The {@code bytes} that {@code source} has written earlier. */
  public record EncodedMessage(Message source, ByteWriter bytes) implements Message {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeRaw(bytes.getBuffer(), 0, bytes.getSize());
    }

    @Override
    public String toString() {
      return source.toString();
    }
  }

  private final PartitionedLoop loop;
  private final Network network;

  public PartitionedNetwork(PartitionedLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  @Override
  public void listen(Service service, Function<Connection, Connection.Handler> acceptor) {
    network.listen(
        service,
        accepted -> {
          DeferringConnection connection = new DeferringConnection(accepted.getPeerId());
          connection.opened = accepted;
          return acceptor.apply(connection);
        });
  }

  @Override
  public Connection connect(String peerId, Service service, Connection.Handler handler) {
    DeferringConnection connection = new DeferringConnection(peerId);
    loop.emitOutput(() -> connection.opened = network.connect(peerId, service, handler));
    return connection;
  }

  private final class DeferringConnection implements Connection {
    private final String peerId;

    /** Null until the end of the phase that has asked for the connection. */
    private @Nullable Connection opened;

    private long deferredBytes;

    DeferringConnection(String peerId) {
      this.peerId = peerId;
    }

    @Override
    public String getPeerId() {
      return peerId;
    }

    @Override
    public void send(Message message) {
      if (!loop.isParallel()) {
        requireNonNull(opened).send(message);
        return;
      }
      ByteWriter bytes = new ByteWriter(INITIAL_MESSAGE_BYTES);
      message.writeTo(bytes);
      deferredBytes += bytes.getSize();
      loop.emitOutput(() -> {
        deferredBytes = 0;
        requireNonNull(opened).send(new EncodedMessage(message, bytes));
      });
    }

    @Override
    public boolean isWritable() {
      return deferredBytes < MAX_DEFERRED_BYTES && (opened == null || opened.isWritable());
    }

    @Override
    public boolean canQueue(long messageBytes) {
      return opened == null || opened.canQueue(deferredBytes + messageBytes);
    }

    @Override
    public void close() {
      loop.emitOutput(() -> requireNonNull(opened).close());
    }
  }
}
