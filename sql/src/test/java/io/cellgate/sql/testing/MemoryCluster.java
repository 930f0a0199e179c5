package io.cellgate.sql.testing;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A single-threaded cluster for tests of the SQL layer. Sessions read a snapshot, and the first of
 * two transactions that lock the same key and commit wins: the other fails with CONFLICT. Nothing
 * waits for a lock. Callbacks run on the given executor, by default before the call returns.
 */
public final class MemoryCluster implements Cluster {
  private final ShardProgram.Decoder decoder;
  private final Consumer<Runnable> executor;
  private final List<MemoryShard> shards;
  private final List<List<ShardRequest>> batches = new ArrayList<>();
  private final List<String> operations = new ArrayList<>();
  private @Nullable RandomGenerator restartRandom;
  private boolean recording;
  private long position = 1;

  /** The size of all pages that sessions have reported to a meter. */
  public long meteredBytes;

  /** The most bytes of values that one program call has read. */
  public long maxReadBytesPerCall;

  /** The largest output of one program call. */
  public long maxOutputBytes;

  /** While true, a view gives its snapshot as the state before an undecided write of any key. */
  public volatile boolean hasUndecidedWrites;

  public Consumer<Runnable> jobPermitHandler = Runnable::run;

  public MemoryCluster(int shardCount, ShardProgram.Decoder decoder) {
    this(shardCount, decoder, Runnable::run);
  }

  public MemoryCluster(int shardCount, ShardProgram.Decoder decoder, Consumer<Runnable> executor) {
    this.decoder = decoder;
    this.executor = executor;
    this.shards = Stream.generate(MemoryShard::new).limit(shardCount).toList();
  }

  /** Suspends every program call once, at a random view operation, and runs it again. */
  public void enableRestarts(long seed) {
    restartRandom = new SplittableRandom(seed);
  }

  /** Clears {@link #getBatches} and {@link #getOperations}, and records them from now on. */
  public void startRecording() {
    recording = true;
    batches.clear();
    operations.clear();
  }

  public List<List<ShardRequest>> getBatches() {
    return batches;
  }

  /** Returns the names of the view methods that programs called, and "commit" for each commit. */
  public List<String> getOperations() {
    return operations;
  }

  /** Returns the committed keys and values of {@code shard}. */
  public NavigableMap<byte[], byte[]> getEntries(int shard) {
    return shards.get(shard).copyEntries(position);
  }

  /** Makes {@code entries} the only ones of {@code shard}, as a forced recovery can. */
  public void replaceEntries(int shard, NavigableMap<byte[], byte[]> entries) {
    Set<byte[]> keys = new TreeSet<>(entries.navigableKeySet());
    keys.addAll(getEntries(shard).keySet());
    long writePosition = allocatePosition();
    keys.forEach(
        key -> shards.get(shard).write(key, Optional.ofNullable(entries.get(key)), writePosition));
  }

  public void restartPrimary(int shard) {
    shards.get(shard).processStartPosition = allocatePosition();
  }

  public void raiseRecoveryEpoch(int shard) {
    shards.get(shard).recoveryEpoch++;
  }

  @Override
  public void acquireJobPermit(int shard, long costNanos, Runnable onGranted) {
    jobPermitHandler.accept(onGranted);
  }

  @Override
  public boolean isRecovering() {
    return false;
  }

  @Override
  public int getShardCount() {
    return shards.size();
  }

  @Override
  public ShardSession openCut(CutOptions options) {
    return new MemoryCut(new MemorySession(this, true));
  }

  @Override
  public void openLongSnapshot(CutOptions options, Callback<ShardSession> callback) {
    MemorySession session = new MemorySession(this, true);
    session.takeSnapshot();
    executor.accept(() -> callback.onSuccess(new MemoryCut(session)));
  }

  @Override
  public Transaction beginTransaction(TransactionOptions options) {
    return new MemorySession(this, false);
  }

  @Override
  public long chooseCut(long minPosition) {
    return position;
  }

  @Override
  public void getLogIndexes(long position, Callback<List<Long>> callback) {
    executor.accept(() -> callback.onSuccess(Collections.nCopies(shards.size(), position)));
  }

  @Override
  public String findReplicaId(int shard, boolean primary) {
    return "shard-" + shard + (primary ? "-primary" : "-replica");
  }

  MemoryShard getShard(int shard) {
    return shards.get(shard);
  }

  ShardProgram decodeProgram(byte[] program) {
    return decoder.decode(program);
  }

  public void advancePosition(long distance) {
    position += distance;
  }

  long allocatePosition() {
    return ++position;
  }

  void execute(Runnable task) {
    executor.accept(task);
  }

  /** Returns how many view operations the first attempt of a call may make. */
  int chooseOperationLimit() {
    return restartRandom == null ? Integer.MAX_VALUE : restartRandom.nextInt(12);
  }

  void recordBatch(List<ShardRequest> requests) {
    if (recording) {
      batches.add(List.copyOf(requests));
    }
  }

  void recordOperation(String name) {
    if (recording) {
      operations.add(name);
    }
  }
}
