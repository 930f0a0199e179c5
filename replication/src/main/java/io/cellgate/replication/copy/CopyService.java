package io.cellgate.replication.copy;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.file.FileSink;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.ReplicationEnvironment;
import io.cellgate.replication.SnapshotStore;
import io.cellgate.replication.health.BulkPacer;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Network;
import io.cellgate.transport.Service;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's end of {@link Service#SNAPSHOT}: it sends files to its peers, and copies theirs.
 */
public final class CopyService {
  /** What copies need from the replica's log. */
  public interface Host {
    /**
     * Returns the pacer of the link to {@code replicaId}, or null if the shard has no such peer.
     */
    @Nullable BulkPacer findPacer(String replicaId);

    List<ReplicaSpec> getVoters();

    /** Returns the time since the last health report from the node of {@code peer}. */
    long getReportAgeNanos(ReplicaSpec peer, long now);

    EntryId getCommitted();

    /** Returns whether the primary of {@code term} may replace the log through {@code index}. */
    boolean acceptsSnapshot(long term, long index);

    /** The state machine now durably holds the state through {@code last}. */
    void onInstalled(EntryId last);
  }

  final EventLoop loop;
  final Network network;
  final Counters counters;
  final NodeCopies node;

  /** Unlike {@link #loop}, it also runs tasks once the replica has stopped. */
  private final EventLoop nodeLoop;

  private final Host host;
  private final SnapshotReceiver receiver;
  private final Map<FileSetId.Kind, FileExport.Provider> providers =
      new EnumMap<>(FileSetId.Kind.class);
  private final List<FileDownload> downloads = new ArrayList<>();
  private final List<FileSender> senders = new ArrayList<>();
  private boolean stopped;

  public CopyService(
      ReplicationEnvironment environment, NodeCopies node, SnapshotStore store, Host host) {
    this.loop = store.getLoop();
    this.network = environment.network();
    this.counters = environment.counters();
    this.node = node;
    this.nodeLoop = environment.loop();
    this.host = host;
    this.receiver = new SnapshotReceiver(this, environment.spec(), store, host);
    setProvider(FileSetId.Kind.STATE, (_, callback) -> store.openImage(callback));
  }

  public void start() {
    network.listen(Service.SNAPSHOT, AcceptedChannel::new);
    receiver.scheduleCleanup();
  }

  /** Ends all copies from and to this replica. Received files stay, for its next start. */
  public void stop() {
    stopped = true;
    receiver.stop();
    List.copyOf(downloads).forEach(FileDownload::cancel);
    List.copyOf(senders).forEach(FileSender::close);
  }

  public void setProvider(FileSetId.Kind kind, FileExport.Provider provider) {
    providers.put(kind, provider);
  }

  /**
   * Asks {@code sourceId} for the files {@code id}. Nothing else may use {@code sink} meanwhile.
   */
  public FileDownload startDownload(
      String sourceId,
      FileSetId id,
      FileSink sink,
      LongAdder receivedBytes,
      FileDownload.Listener listener) {
    FileDownload download = new FileDownload(this, sourceId, id, sink, receivedBytes, listener);
    downloads.add(download);
    node.downloads.add(download);
    if (stopped) {
      download.cancel();
    }
    return download;
  }

  /** Returns the progress of this replica's copy of the state, or null if it needs none. */
  public @Nullable CopyStatus findStatus() {
    return receiver.findStatus();
  }

  /**
   * Runs {@code work} off the event loop, and passes its I/O error, if any, to {@code callback}.
   */
  public void runDiskTask(Runnable work, Consumer<Optional<UncheckedIOException>> callback) {
    loop.executeBlocking(
        () -> {
          try {
            work.run();
            return Optional.empty();
          } catch (UncheckedIOException e) {
            return Optional.of(e);
          }
        },
        callback);
  }

  void removeDownload(FileDownload download) {
    downloads.remove(download);
    nodeLoop.runExclusively(() -> node.downloads.remove(download));
  }

  void removeSender(FileSender sender) {
    senders.remove(sender);
    nodeLoop.runExclusively(() -> node.senders.remove(sender));
  }

  /** Returns the handler of a channel that starts with {@code message}, or null to refuse it. */
  private @Nullable CopyChannel openChannel(Connection connection, CopyMessage message) {
    BulkPacer pacer = host.findPacer(connection.getPeerId());
    if (pacer == null || stopped) {
      return null;
    }
    if (message instanceof CopyMessage.Offer offer) {
      return receiver.acceptOffer(connection, offer);
    }
    if (!(message instanceof CopyMessage.OpenFiles(FileSetId id))) {
      return null;
    }
    FileExport.Provider provider = providers.get(id.kind());
    if (provider == null || !node.canAddSender()) {
      return null;
    }
    FileSender sender = new FileSender(this, connection, pacer);
    senders.add(sender);
    node.senders.add(sender);
    provider.openExport(id.number(), sender::onOpened);
    return sender;
  }

  private final class AcceptedChannel implements Connection.Handler {
    private final Connection connection;
    private @Nullable CopyChannel channel;

    AcceptedChannel(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onMessage(ByteReader reader) {
      CopyMessage message = CopyMessage.decode(reader);
      if (channel != null) {
        channel.onMessage(message);
        return;
      }
      channel = openChannel(connection, message);
      if (channel == null) {
        connection.close();
      }
    }

    @Override
    public void onClose() {
      if (channel != null) {
        channel.close();
      }
    }
  }
}
