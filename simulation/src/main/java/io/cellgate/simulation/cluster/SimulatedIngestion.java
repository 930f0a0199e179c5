package io.cellgate.simulation.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.node.NodeStatus;
import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.simulation.workload.IngestionProgram;
import io.cellgate.simulation.workload.IngestionProgram.Action;
import io.cellgate.storage.MemoryEngine;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Commits a series of table files, writes and discards on one shard, repeating each until it
 * succeeds, and requires that every replica then has the entries of a model.
 */
public final class SimulatedIngestion {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final long ATTEMPT_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** Their writes fit the smallest limit on a transaction. */
  private static final int KEY_COUNT = 12;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final int shard;
  private final NavigableMap<byte[], byte[]> expected = new TreeMap<>(KeyRange.KEY_ORDER);
  private final Deque<ShardRequest> requests = new ArrayDeque<>();
  private final Set<HostedReplica> unreadReplicas = new LinkedHashSet<>();
  private int step;
  private long position;
  private long nextAttemptTime;
  private boolean addsRounds;
  private @Nullable DatabaseException refusal;

  public SimulatedIngestion(
      SimulatedCluster cluster, Scheduler scheduler, RandomGenerator random, int shard) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.random = random;
    this.shard = shard;
    poll();
  }

  /** Adds random rounds for as long as {@code addsRounds} is set. */
  public void setAddsRounds(boolean addsRounds) {
    this.addsRounds = addsRounds;
  }

  /** Writes or deletes the keys from {@code first} below {@code end} in a transaction. */
  public void addWrites(int first, int end, boolean deletes) {
    List<Write> writes = updateModel(first, end, deletes);
    addStep(Action.WRITE, new ByteWriter().writeList(writes, Write::writeTo).toByteArray());
  }

  public void addFile(int first, int end) {
    addStep(Action.INGEST, MemoryEngine.encodeTableFile(updateModel(first, end, false)));
  }

  /** Sends {@code file}, which must be refused. */
  public void addInvalidFile(byte[] file) {
    addStep(Action.INGEST, file);
  }

  /** A file or {@link #addWait} must follow before any write. */
  public void addDiscard() {
    expected.clear();
    addStep(Action.DISCARD, new byte[0]);
  }

  public void addWait() {
    addStep(Action.AWAIT_INGESTION, new byte[0]);
  }

  /** Compares all replicas with the model, once the steps so far have committed. */
  public void addComparison() {
    unreadReplicas.addAll(cluster.getReplicas(shard));
  }

  /** Describes what has not ended yet, or returns null. */
  public @Nullable String findUnfinishedWork() {
    if (!requests.isEmpty()) {
      return requests.size() + " requests of the ingestion have not committed";
    }
    return unreadReplicas.isEmpty() ? null : unreadReplicas + " serve no ingested entries";
  }

  /** Returns the error of the last file that was refused as corrupted. */
  public @Nullable DatabaseException findRefusal() {
    return refusal;
  }

  private List<Write> updateModel(int first, int end, boolean deletes) {
    byte[] value = deletes ? null : new ByteWriter().writeInt(step).toByteArray();
    List<Write> writes =
        IntStream.range(first, end)
            .mapToObj(key -> new Write(IngestionProgram.createKey(key), value))
            .toList();
    writes.forEach(write -> expected.compute(write.key(), (_, _) -> value));
    return writes;
  }

  private void addStep(Action action, byte[] content) {
    requests.add(Action.START_STEP.createRequest(shard, ++step, new byte[0]));
    requests.add(action.createRequest(shard, step, content));
  }

  private void addRound() {
    if (random.nextInt(3) == 0) {
      addDiscard();
      if (random.nextBoolean()) {
        addWait();
        addWrites(0, random.nextInt(1, KEY_COUNT), /* deletes= */ false);
      }
    }
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      int first = random.nextInt(KEY_COUNT);
      addFile(first, random.nextInt(first, KEY_COUNT) + 1);
    }
    addWait();
    if (random.nextBoolean()) {
      addWrites(random.nextInt(KEY_COUNT), KEY_COUNT, random.nextBoolean());
    }
    // The others may be down, and are compared in a later round or at the end.
    List<HostedReplica> replicas = cluster.getReplicas(shard);
    unreadReplicas.add(replicas.get(random.nextInt(replicas.size())));
  }

  private void poll() {
    scheduler.schedule(POLL_INTERVAL_NANOS, this::poll);
    List<SimulatedRouter> routers =
        cluster.getRouters().stream().filter(router -> router.findGateway() != null).toList();
    if (routers.isEmpty() || scheduler.getTime() < nextAttemptTime) {
      return;
    }
    unreadReplicas.removeIf(replica ->
        !cluster.getReplicas(shard).contains(replica)
            || (addsRounds && replica.findStatus() == null));
    if (addsRounds && findUnfinishedWork() == null) {
      addRound();
    }
    SimulatedRouter router = routers.get(random.nextInt(routers.size()));
    if (!requests.isEmpty()) {
      commitRequest(requireNonNull(router.findGateway()), requests.getFirst());
    } else {
      nextAttemptTime = scheduler.getTime() + 10 * POLL_INTERVAL_NANOS;
      List.copyOf(unreadReplicas).forEach(replica -> readReplica(router, replica));
    }
  }

  private void commitRequest(Gateway gateway, ShardRequest request) {
    nextAttemptTime = scheduler.getTime() + ATTEMPT_TIMEOUT_NANOS;
    gateway
        .process()
        .execute(() -> {
          Transaction transaction =
              gateway
                  .cluster()
                  .beginTransaction(new TransactionOptions(position, SECONDS.toNanos(1)));
          transaction.executeAndCommit(
              List.of(request),
              Callback.of(
                  _ -> endAttempt(transaction, request, null),
                  error -> endAttempt(transaction, request, error)));
        });
  }

  private void endAttempt(
      Transaction transaction, ShardRequest request, @Nullable DatabaseException error) {
    if (request.equals(requests.peekFirst())) {
      nextAttemptTime = 0;
      if (error == null) {
        position = Math.max(position, transaction.getPosition());
        requests.removeFirst();
      } else if (error.hasCode(ClusterError.INTERNAL)) {
        refusal = error;
        requests.removeFirst();
      }
    }
    transaction.close();
  }

  private void readReplica(SimulatedRouter router, HostedReplica replica) {
    NodeStatus status = replica.findStatus();
    long cut = Math.max(position, status == null ? 0 : status.closedPosition());
    int readStep = step;
    router.call(
        replica,
        List.of(
            new CutRequest.Read(
                new ReadOptions(cut, Cluster.MAX_STALENESS_NANOS, SECONDS.toNanos(1)),
                Action.SCAN.createRequest(shard, 0, new byte[0]))),
        reply -> {
          if (readStep == step && reply instanceof Reply.Rows(Page page, _)) {
            compareEntries(replica, page.output());
          }
        });
  }

  private void compareEntries(HostedReplica replica, byte[] entries) {
    ByteWriter expectedEntries = new ByteWriter();
    expected.forEach((key, value) -> new Write(key, value).writeTo(expectedEntries));
    if (!Arrays.equals(entries, expectedEntries.toByteArray())) {
      throw new InvariantViolation(
          "IngestedEntries", replica + " has other entries after step " + step);
    }
    unreadReplicas.remove(replica);
  }
}
