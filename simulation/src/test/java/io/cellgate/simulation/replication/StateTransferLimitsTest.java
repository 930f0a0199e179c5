package io.cellgate.simulation.replication;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Counters;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.ReplicationEnvironment;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.replication.SnapshotStore;
import io.cellgate.replication.health.BulkPacer;
import io.cellgate.replication.peer.SnapshotSender;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Message;
import io.cellgate.transport.Network;
import io.cellgate.transport.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a state transfer may queue, and how long commits wait for one. */
final class StateTransferLimitsTest {
  private static final byte[] LARGE_CHUNK = new byte[4 << 20];

  /** Long enough for two large chunks at the initial rate of a {@link BulkPacer}. */
  private static final long SEND_MILLIS = 40_000;

  private final SimulatedShard shard = SimulatedShard.create();
  private final SharedLink link = new SharedLink();

  @Test
  void receiverGetsOneLargeChunkAtATime() {
    startSender();
    acknowledgeAll();
    link.drain();
    link.drain();
    assertThat(link.chunkBytes).isEqualTo(LARGE_CHUNK.length);

    acknowledgeAll();
    assertThat(link.chunkBytes).isEqualTo(2 * LARGE_CHUNK.length);
  }

  @Test
  void transfersToOneNodeQueueOneLargeChunkAtATime() {
    for (int count = 0; count < 8; count++) {
      startSender();
    }
    acknowledgeAll();
    for (int expectedCount = 1; expectedCount <= 8; expectedCount++) {
      assertThat(link.chunkBytes).isEqualTo(expectedCount * LARGE_CHUNK.length);
      link.drain();
    }
  }

  @Test
  void transferThatCommitsWaitForIsNotRateLimited() {
    // The image of 20,000 bytes takes 50 s at this rate.
    ReplicationOptions slow =
        new ReplicationOptions(
            MILLISECONDS.toNanos(50), SECONDS.toNanos(5), 4096, 16384, 4096, 1 << 20, 400);
    assertThat(measureOutageMillis(new SimulatedShard(1, 40, slow).createCluster()))
        .isLessThan(5000);
  }

  @Test
  @ExpectedToFail(
      value = "N58: after a site loss, commits wait for the whole state transfer of a large shard",
      withExceptions = AssertionError.class)
  void siteLossDuringALongTransferStopsWritesForAtMost30Seconds() {
    shard.replicas.forEach(replica -> replica.stateMachine.setChunkDelay(SECONDS.toNanos(2)));
    assertThat(measureOutageMillis(shard)).isLessThan(30_000);
  }

  /** Loses site a just after a replica has returned that needs the whole state. */
  private static long measureOutageMillis(SimulatedShard target) {
    target.startWrites();
    target.getReplica(3).kill();
    target.runFor(10_000);
    target.getReplica(3).start();
    target.runFor(3000);
    assertThat(target.getReplica(3).getCounter("replication_snapshots_installed_total")).isZero();
    target.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    return target.waitUntil("a primary that has committed", () -> target.getPrimaryIndex() >= 0);
  }

  private void startSender() {
    SimulatedProcess process = requireNonNull(shard.getReplica(0).machine.getProcess());
    var environment =
        new ReplicationEnvironment(
            shard.topology.getReplicas().getFirst(),
            shard.topology.getReplicas(),
            process,
            link,
            null,
            null,
            new Counters());
    var _ =
        new SnapshotSender(
            environment,
            new LargeSource(process),
            "b-0",
            1,
            Long.MAX_VALUE,
            new BulkPacer(process.nanoTime()));
  }

  private void acknowledgeAll() {
    link.handlers.forEach(handler -> handler.onMessage(new ByteReader(new byte[] {1})));
    shard.runFor(SEND_MILLIS);
  }

  private record LargeSource(SimulatedProcess process) implements SnapshotStore.Source {
    @Override
    public EntryId getLastEntry() {
      return EntryId.NONE;
    }

    @Override
    public void readChunk(Consumer<byte[]> callback) {
      process.executeBlocking(() -> LARGE_CHUNK, callback);
    }

    @Override
    public void close() {}
  }

  /** One connection for all channels, which a large chunk fills until it is drained. */
  private final class SharedLink implements Network, Connection {
    final List<Connection.Handler> handlers = new ArrayList<>();
    int chunkBytes;
    private boolean full;

    void drain() {
      full = false;
      shard.runFor(SEND_MILLIS);
    }

    @Override
    public void listen(Service service, Function<Connection, Connection.Handler> acceptor) {}

    @Override
    public Connection connect(String peerId, Service service, Connection.Handler handler) {
      handlers.add(handler);
      return this;
    }

    @Override
    public String getPeerId() {
      return "b-0";
    }

    @Override
    public void send(Message message) {
      ByteWriter writer = new ByteWriter();
      message.writeTo(writer);
      if (writer.getSize() >= BulkPacer.MAX_MESSAGE_BYTES) {
        chunkBytes += BulkPacer.MAX_MESSAGE_BYTES;
        full |= chunkBytes % LARGE_CHUNK.length == 0;
      }
    }

    @Override
    public boolean isWritable() {
      return !full;
    }

    @Override
    public void close() {}
  }
}
