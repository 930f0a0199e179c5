package io.cellgate.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.replication.disk.FileSystemDisk;
import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.LogStore;
import io.cellgate.replication.log.SharedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One replica of five. A test supplies its messages, its time and its fsyncs. */
final class ScriptedReplica
    implements ConsensusHost, ReplicatedLog.Listener, EventLoop, LogStore.Owner {
  final EntryLog log;
  final LocalReplica replica;
  final Consensus consensus;
  final List<Long> provenIndexes = new ArrayList<>();

  private record Sent(int recipient, RaftMessage message) {}

  private final List<Sent> sent = new ArrayList<>();
  private final LogStore store;
  private final RandomGenerator random;
  private long now;

  ScriptedReplica(Path directory, boolean verified) throws IOException {
    this(directory, 0, verified);
  }

  ScriptedReplica(Path directory, int index, boolean verified) throws IOException {
    random = new SplittableRandom(directory.getFileName().toString().hashCode());
    ReplicationOptions options = ReplicationOptions.createDefault(1);
    SharedLog sharedLog =
        new SharedLog(
            this, new FileSystemDisk(directory), 1, List.of(0), options, new Counters(), _ -> {});
    sharedLog.recover(/* createCluster= */ true);
    store = sharedLog.getStore(0);
    log = new EntryLog(store, options, EntryId.NONE);
    store.attach(log, this);
    PositionClock clock = new PositionClock(() -> 0, 0);
    replica = new LocalReplica(List.of("0", "1", "2", "3", "4"), List.of("a", "a", "b", "b", "c"), index, log, clock, this, this);
    if (verified) {
      replica.markVerified();
    }
    consensus = new Consensus(replica, options, new Counters());
  }

  void receive(int sender, RaftMessage message) {
    consensus.onMessage(sender, message);
    consensus.poll();
  }

  void syncLog() {
    store.flush();
    consensus.poll();
  }

  void advanceMillis(long millis) {
    now += MILLISECONDS.toNanos(millis);
    consensus.poll();
  }

  /** Returns the messages of {@code type} sent since the last call, and discards the others. */
  <T extends RaftMessage> List<T> takeSent(Class<T> type) {
    List<T> messages =
        sent.stream().map(Sent::message).filter(type::isInstance).map(type::cast).toList();
    sent.clear();
    return messages;
  }

  /** Removes and returns the messages sent to {@code recipient}. */
  List<RaftMessage> takeSentTo(int recipient) {
    List<RaftMessage> messages =
        sent.stream().filter(item -> item.recipient() == recipient).map(Sent::message).toList();
    sent.removeIf(item -> item.recipient() == recipient);
    return messages;
  }

  @Override
  public long nanoTime() {
    return now;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public boolean isConnected(int peer) {
    return true;
  }

  @Override
  public boolean isWritable(int peer) {
    return true;
  }

  @Override
  public void send(int peer, RaftMessage message) {
    sent.add(new Sent(peer, message));
  }

  @Override
  public SnapshotTransfer sendSnapshot(int peer, long term) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isOnlyReplicaInSite() {
    return false;
  }

  @Override
  public boolean isDiskStalled() {
    return false;
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    task.run();
    return Cancellable.NONE;
  }

  @Override
  public <T> void executeBlocking(Callable<T> work, Consumer<T> callback) {
    try {
      callback.accept(work.call());
    } catch (Exception error) {
      throw new AssertionError(error);
    }
  }

  @Override
  public void onDurable() {}

  @Override
  public long getNeededIndex() {
    return Long.MAX_VALUE;
  }

  @Override
  public void onCommit() {}

  @Override
  public void onElected(long term, long firstIndex) {}

  @Override
  public void onDeposed() {}

  @Override
  public void onFreshnessProof(long nanoTime, long index) {
    provenIndexes.add(index);
  }
}
