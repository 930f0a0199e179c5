package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.file.CorruptedFileException;
import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileSink;
import io.cellgate.core.file.FileSource;
import io.cellgate.core.file.MemoryFiles;
import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.SnapshotStore;
import io.cellgate.replication.copy.FileExport;
import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.runtime.SimulatedProcess;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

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
  private final MemoryFiles receivedFiles;
  private ReplicatedLog log;
  private State state;
  private boolean primary;
  private long firstIndex;
  private boolean installing;
  private boolean stopped;
  private boolean applySuspended;
  private int openSourceCount;
  private boolean imageLoaded;
  private boolean corruptsImages;
  private boolean forksImages;
  private int corruptionReportCount;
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
    this.receivedFiles = replica.receivedFiles;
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
          if (!installing && replica.flushEnabled) {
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
      invariants.checkState(state, log.getTerm());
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
  public EventLoop getLoop() {
    return new DiskLoop();
  }

  @Override
  public long getBufferBytes() {
    return replica.shard.snapshotChunkBytes * (chunkDelayNanos == 0 ? 64L : 1);
  }

  /** Besides the state, an image has files that never change, and that differ between nodes. */
  @Override
  public void openImage(Consumer<Optional<FileExport>> callback) {
    MemoryFiles files = new MemoryFiles();
    byte[] nodeId = new ByteWriter().writeString(replica.getId()).toByteArray();
    for (int number = 0; number < replica.shard.snapshotChunkCount; number++) {
      files.addFile("table-" + number, Arrays.copyOf(nodeId, replica.shard.snapshotChunkBytes));
    }
    ByteWriter writer = new ByteWriter();
    state.last().withChecksum(state.last().checksum() + (forksImages ? 1 : 0)).writeTo(writer);
    byte[] description = writer.toByteArray();
    writer.writeLong(state.checksum()).writeNullableBytes(encodeConfiguration(state));
    files.addFile("state", writer.toByteArray());
    openSourceCount++;
    FileSource source = corruptsImages ? new CorruptedFiles(files) : files;
    var image = new FileExport(description, files.listFiles(), source, new ImageOwner());
    process.executeBlocking(() -> Optional.of(image), callback);
  }

  /** Makes the files of later images differ from their fingerprints. */
  void corruptImages() {
    corruptsImages = true;
  }

  /** Makes later images end at an entry of another branch of the log. */
  void forkImages() {
    forksImages = true;
  }

  int getCorruptionReportCount() {
    return corruptionReportCount;
  }

  @Override
  public FileSink getImageSink() {
    return receivedFiles;
  }

  @Override
  public void loadImage(
      List<FileInfo> files, EntryId last, Consumer<Optional<LoadedImage>> callback) {
    assertThat(imageLoaded).isFalse();
    imageLoaded = true;
    List<byte[]> contents = files.stream().map(receivedFiles::getContent).toList();
    assertThat(contents).hasSize(replica.shard.snapshotChunkCount + 1);
    ByteReader reader = new ByteReader(contents.getLast());
    assertThat(EntryId.readFrom(reader)).isEqualTo(last);
    long checksum = reader.readLong();
    byte[] configuration = reader.readNullableBytes();
    State image =
        new State(
            last,
            checksum,
            configuration == null ? null : ShardConfiguration.decode(configuration));
    process.executeBlocking(() -> Optional.of(new Installation(image)), callback);
  }

  private final class Installation implements LoadedImage {
    private final State image;

    Installation(State image) {
      this.image = image;
    }

    @Override
    public void install(Runnable onInstalled) {
      assertThat(image.last().index()).isGreaterThan(state.last().index());
      installing = true;
      process.executeBlocking(
          () -> replica.storedState = stopped ? replica.storedState : image,
          _ -> {
            state = image;
            invariants.checkState(state, log.getTerm());
            imageLoaded = false;
            onInstalled.run();
            installing = false;
          });
    }

    @Override
    public void abort() {
      imageLoaded = false;
    }
  }

  private final class ImageOwner implements FileExport.Owner {
    @Override
    public boolean canKeepFiles() {
      return true;
    }

    @Override
    public void onCorrupted(UncheckedIOException error) {
      corruptionReportCount++;
    }

    @Override
    public void releaseFiles() {
      assertThat(--openSourceCount).isNotNegative();
    }
  }

  private record CorruptedFiles(FileSource files) implements FileSource {
    @Override
    public List<FileInfo> listFiles() {
      return files.listFiles();
    }

    @Override
    public byte[] readBytes(FileInfo file, long offset, int length) {
      return new byte[length];
    }

    @Override
    public void verifyFile(FileInfo file) {
      throw new CorruptedFileException(file + " is corrupted", null);
    }
  }

  /** The process's loop, whose blocking tasks take the delay of {@link #setChunkDelay}. */
  private final class DiskLoop implements EventLoop {
    @Override
    public long nanoTime() {
      return process.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
      process.execute(task);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      return process.schedule(delayNanos, task);
    }

    @Override
    public <T> void executeBlocking(Callable<T> work, Consumer<T> callback) {
      if (chunkDelayNanos == 0) {
        process.executeBlocking(work, callback);
      } else {
        // A chunk is read and then written.
        process.schedule(chunkDelayNanos / 2, () -> process.executeBlocking(work, callback));
      }
    }

    @Override
    public RandomGenerator getRandom() {
      return process.getRandom();
    }
  }
}
