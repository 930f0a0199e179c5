package io.cellgate.replication.peer;

import static io.cellgate.transport.MalformedMessageException.decodeMessage;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.SnapshotStore;
import io.cellgate.replication.consensus.PeerTable;
import io.cellgate.transport.Connection;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Receives one image at a time from a {@link SnapshotSender}, and installs it. */
public final class SnapshotReceiver {
  private final PeerTable peers;
  private final SnapshotStore store;
  private final BiPredicate<Long, EntryId> acceptsSnapshot;
  private final Consumer<EntryId> onInstalled;
  private @Nullable Transfer active;

  /**
   * Creates a receiver.
   *
   * @param acceptsSnapshot tests the sender's term and the image's last entry, both at the offer
   *     and just before the installation
   */
  public SnapshotReceiver(
      PeerTable peers,
      SnapshotStore store,
      BiPredicate<Long, EntryId> acceptsSnapshot,
      Consumer<EntryId> onInstalled) {
    this.peers = peers;
    this.store = store;
    this.acceptsSnapshot = acceptsSnapshot;
    this.onInstalled = onInstalled;
  }

  public Connection.Handler accept(Connection connection) {
    return new Transfer(connection);
  }

  private final class Transfer implements Connection.Handler {
    private final Connection connection;
    private final Deque<byte[]> chunks = new ArrayDeque<>();
    private final ByteArrayOutputStream partialChunk = new ByteArrayOutputStream();
    private SnapshotStore.@Nullable Sink sink;
    private long term;
    private EntryId last = EntryId.NONE;
    private boolean sinkBusy;
    private boolean closed;

    Transfer(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onMessage(ByteReader message) {
      if (closed) {
        return;
      }
      if (sink == null) {
        onOffer(
            decodeMessage(message, ByteReader::readVarLong),
            decodeMessage(message, EntryId::readFrom));
      } else if (chunks.size() < SnapshotSender.MAX_UNACKNOWLEDGED_CHUNKS) {
        addPart(message);
      } else {
        closeTransfer();
      }
    }

    private void addPart(ByteReader part) {
      int chunkBytes = decodeMessage(part, ByteReader::readVarInt);
      partialChunk.writeBytes(part.readRaw(part.getRemaining()));
      if (partialChunk.size() >= chunkBytes) {
        chunks.addLast(partialChunk.toByteArray());
        partialChunk.reset();
        startNextOperation();
      }
    }

    private void onOffer(long offerTerm, EntryId offerLast) {
      term = offerTerm;
      last = offerLast;
      if (active != null
          || !peers.contains(connection.getPeerId())
          || !acceptsSnapshot.test(term, last)) {
        closeTransfer();
        return;
      }
      active = this;
      sink = store.openSink();
      sink.waitUntilReady(this::sendAcknowledgement);
    }

    /** Starts the sink's next operation, unless one is outstanding. */
    private void startNextOperation() {
      if (sink == null || sinkBusy) {
        return;
      }
      if (closed) {
        sink.abort();
        releaseSink();
      } else if (!chunks.isEmpty()) {
        byte[] chunk = chunks.removeFirst();
        sinkBusy = true;
        if (chunk.length > 0) {
          sink.writeChunk(chunk, this::finishWrite);
        } else {
          sink.flushChunks(this::finishFlush);
        }
      }
    }

    private void finishFlush(boolean written) {
      if (written && sink != null && acceptsSnapshot.test(term, last)) {
        sink.install(this::finishInstall);
      } else {
        sinkBusy = false;
        closeTransfer();
      }
    }

    private void finishWrite(boolean written) {
      sinkBusy = false;
      if (written) {
        sendAcknowledgement();
        startNextOperation();
      } else {
        closeTransfer();
      }
    }

    private void finishInstall() {
      releaseSink();
      closed = true;
      onInstalled.accept(last);
      sendAcknowledgement();
    }

    private void releaseSink() {
      sink = null;
      active = null;
    }

    private void sendAcknowledgement() {
      connection.send(writer -> writer.writeBoolean(true));
    }

    private void closeTransfer() {
      connection.close();
      onClose();
    }

    @Override
    public void onClose() {
      closed = true;
      startNextOperation();
    }
  }
}
