package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.position.PositionClock;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.SnapshotStore;
import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** A state machine whose state is a checksum of every entry applied. */
final class ChecksumStateMachine implements ReplicatedLog.Listener, SnapshotStore {
  /** The state after the entry {@code last}. {@code configuration} is null before the first. */
  record State(EntryId last, long checksum, ShardConfiguration configuration) {
    static final State INITIAL = new State(EntryId.NONE, 0, null);

    State apply(LogEntry entry) {
      return new State(
          entry.getId(),
          31 * checksum + Arrays.hashCode(entry.payload()),
          ShardConfiguration.isEntry(entry.payload())
              ? ShardConfiguration.decode(entry.payload())
              : configuration);
    }
  }

  private final SimulatedReplica replica;
  private final SimulatedProcess process;
  private final LogInvariants invariants;
  private final PositionClock clock;
  private ReplicatedLog log;
  private State state;
  private boolean primary;
  private long firstIndex;
  private boolean installing;
  private boolean stopped;
  private boolean applySuspended;
  private int openSourceCount;
  private boolean sinkOpen;
  private long proofTime = Long.MIN_VALUE;
  private long proofIndex;
  private long missedNanos;
  private long chunkDelayNanos;

  ChecksumStateMachine(
      SimulatedReplica replica,
      SimulatedProcess process,
      PositionClock clock,
      LogInvariants invariants) {
    this.replica = replica;
    this.process = process;
    this.clock = clock;
    this.invariants = invariants;
    this.state = replica.storedState;
  }

  ReplicatedLog start(ReplicatedLog.Factory factory) {
    log = factory.start(this, this, state.last());
    flushPeriodically();
    return log;
  }

  private void flushPeriodically() {
    process.schedule(
        MILLISECONDS.toNanos(300),
        () -> {
          if (stopped) {
            return;
          }
          if (!installing) {
            replica.storedState = state;
            log.compactThrough(state.last());
          }
          flushPeriodically();
        });
  }

  /** Ends all writes to the replica's stored state. */
  void stop() {
    stopped = true;
  }

  boolean isPrimary() {
    return primary;
  }

  /** Returns whether this replica is primary and has applied its term's first entry. */
  boolean isServing() {
    return primary && state.last().index() >= firstIndex;
  }

  State getState() {
    return state;
  }

  int getOpenSourceCount() {
    return openSourceCount;
  }

  long getProofAgeNanos() {
    return process.nanoTime() + missedNanos - proofTime;
  }

  /** Makes each chunk of an image take as long as one of a large shard would. */
  void setChunkDelay(long delayNanos) {
    chunkDelayNanos = delayNanos;
  }

  void setApplySuspended(boolean applySuspended) {
    this.applySuspended = applySuspended;
  }

  /** Serves the highest snapshot that a node may, as after hearing from a clock that is ahead. */
  void serveHighestSnapshot() {
    if (isServing() && log.hasLease() && !replica.isBehindItsRevert()) {
      long position = log.getCommitted().position() + ReplicatedLog.LEASE_NANOS;
      clock.observe(position);
      invariants.recordSnapshot(log.getTerm(), position);
    }
  }

  @Override
  public void onCommit() {
    while (!installing && !applySuspended && state.last().index() < log.getCommitted().index()) {
      LogEntry entry = log.getCommittedEntry(state.last().index() + 1);
      if (entry.payload().length > 0) {
        invariants.checkWrite(entry.getId());
      }
      state = state.apply(entry);
      invariants.checkState(state);
    }
  }

  @Override
  public void onElected(long term, long termFirstIndex) {
    assertThat(primary).isFalse();
    invariants.checkElection(replica, term, termFirstIndex);
    primary = true;
    firstIndex = termFirstIndex;
  }

  @Override
  public void onDeposed() {
    assertThat(primary).isTrue();
    primary = false;
  }

  @Override
  public void onFreshnessProof(long nanoTime, long index) {
    if (nanoTime <= proofTime || index <= proofIndex || index > log.getCommitted().index()) {
      throw new InvariantViolation("ProofOrder", "proof for index " + index + " is out of order");
    }
    proofTime = nanoTime;
    missedNanos = clock.getMissedNanos();
    proofIndex = index;
    // Real time is read first, because the process can stall just after it reads its own clock.
    long realTime = replica.machine.getDetectableTime();
    if (!replica.isBehindItsRevert()) {
      invariants.checkProof(
          index, realTime - (long) (getProofAgeNanos() / (1 + replica.clockDrift)));
    }
  }

  @Override
  public byte[] readStoredConfiguration() {
    return encodeConfiguration(state);
  }

  private static byte[] encodeConfiguration(State source) {
    return source.configuration() == null ? null : source.configuration().encode();
  }

  @Override
  public Source openSource() {
    State image = state;
    ByteWriter writer = new ByteWriter();
    image.last().writeTo(writer.writeLong(image.checksum()));
    writer.writeNullableBytes(encodeConfiguration(image));
    byte[] chunk = Arrays.copyOf(writer.toByteArray(), replica.shard.snapshotChunkBytes);
    openSourceCount++;
    return new Source() {
      private int readCount;

      @Override
      public EntryId getLastEntry() {
        return image.last();
      }

      @Override
      public void readChunk(Consumer<byte[]> callback) {
        byte[] next = readCount++ < replica.shard.snapshotChunkCount ? chunk : new byte[0];
        if (chunkDelayNanos == 0) {
          process.executeBlocking(() -> next, callback);
        } else {
          process.schedule(chunkDelayNanos, () -> callback.accept(next));
        }
      }

      @Override
      public void close() {
        assertThat(--openSourceCount).isNotNegative();
      }
    };
  }

  @Override
  public Sink openSink() {
    assertThat(sinkOpen).isFalse();
    sinkOpen = true;
    return new ImageSink();
  }

  private final class ImageSink implements Sink {
    private final List<byte[]> chunks = new ArrayList<>();
    private boolean busy;

    @Override
    public void writeChunk(byte[] chunk, Consumer<Boolean> onResult) {
      runOperation(() -> chunks.add(chunk), () -> onResult.accept(true));
    }

    @Override
    public void install(Runnable onInstalled) {
      assertThat(chunks).hasSize(replica.shard.snapshotChunkCount);
      ByteReader reader = new ByteReader(chunks.getFirst());
      long checksum = reader.readLong();
      EntryId last = EntryId.readFrom(reader);
      byte[] configuration = reader.readNullableBytes();
      State image =
          new State(
              last,
              checksum,
              configuration == null ? null : ShardConfiguration.decode(configuration));
      assertThat(image.last().index()).isGreaterThan(state.last().index());
      installing = true;
      runOperation(
          () -> {
            replica.storedState = stopped ? replica.storedState : image;
            return null;
          },
          () -> {
            state = image;
            invariants.checkState(state);
            sinkOpen = false;
            onInstalled.run();
            installing = false;
          });
    }

    private void runOperation(Callable<?> work, Runnable callback) {
      assertThat(busy).isFalse();
      busy = true;
      process.executeBlocking(
          work,
          _ -> {
            busy = false;
            callback.run();
          });
    }

    @Override
    public void abort() {
      assertThat(busy).isFalse();
      sinkOpen = false;
    }
  }
}
