package io.cellgate.workload.verify;

import static io.cellgate.workload.verify.history.Operation.Kind.AUTOCOMMIT_WRITE;
import static io.cellgate.workload.verify.history.Operation.Kind.FINAL_PRIMARY_READ;
import static io.cellgate.workload.verify.history.Operation.Kind.FINAL_REPLICA_READ;
import static io.cellgate.workload.verify.history.Operation.Kind.LONG_SNAPSHOT;
import static io.cellgate.workload.verify.history.Operation.Kind.PRIMARY_READ;
import static io.cellgate.workload.verify.history.Operation.Kind.REPLICA_READ;
import static io.cellgate.workload.verify.history.Operation.Kind.REPLICA_TRANSACTION;
import static io.cellgate.workload.verify.history.Operation.Kind.STRONG_READ;
import static io.cellgate.workload.verify.history.Operation.Kind.WRITE_TRANSACTION;

import io.cellgate.workload.bench.ArrivalSchedule;
import io.cellgate.workload.bench.RunClock;
import io.cellgate.workload.client.RetryingConnection;
import io.cellgate.workload.client.Statements;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.client.Tasks;
import io.cellgate.workload.verify.history.Event;
import io.cellgate.workload.verify.history.History;
import io.cellgate.workload.verify.history.HistoryFile;
import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.locks.GuardWorkload;
import io.cellgate.workload.verify.schema.SchemaWorkload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs open-loop list-append traffic through every router, and records its history. */
public final class Verification {
  private static final int MIN_RATE = 10;
  private static final int MAX_RATE = 10_000;
  private static final int SLOTS_PER_SHARD = 16;
  private static final int OPERATIONS_PER_SECOND_PER_GROUP = 6;
  private static final int GROUPS_PER_FINAL_READ = 16;
  private static final Duration MAX_START_DELAY = Duration.ofSeconds(2);
  private static final Duration FINAL_READ_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration FINAL_READ_RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration INDEX_REBUILD_INTERVAL = Duration.ofSeconds(30);
  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(5);
  private static final Duration TIGHT_STALENESS = Duration.ofMillis(700);

  /** {@code rate} is in operations per second, over all routers. */
  public record Options(long seed, double rate, Duration duration) {
    public Options {
      if (!(rate >= MIN_RATE && rate <= MAX_RATE)) {
        throw new IllegalArgumentException(
            "the rate is %s, expected %s to %s".formatted(rate, MIN_RATE, MAX_RATE));
      }
      if (!duration.isPositive()) {
        throw new IllegalArgumentException("the duration must be positive");
      }
    }
  }

  /** One connection and the generator of its operations. One thread uses it at a time. */
  private record Client(
      RecordingSession session, OperationGenerator generator, RandomGenerator random) {
    /** Returns false, and records the operation as unsent, if it is too late to start it. */
    boolean prepareOperation(Recording recording, Operation.Kind kind, long intendedNanos) {
      if (random.nextInt(10) == 0) {
        session.returnToHomeRouter();
      }
      if (recording.getElapsedNanos() - intendedNanos > MAX_START_DELAY.toNanos()) {
        session.recordUnsentOperation(kind, intendedNanos);
        return false;
      }
      return true;
    }
  }

  private interface ArrivalHandler {
    void onArrival(long intendedNanos) throws InterruptedException;
  }

  private interface ClientOperation {
    void run(Client client, long intendedNanos) throws InterruptedException;
  }

  private final Target target;
  private final Options options;
  private final ListTable table;
  private final KeySpace keySpace;
  private final SplittableRandom seeds;
  private final AtomicReference<OperationGenerator.@Nullable Handoff> latestHandoff =
      new AtomicReference<>();

  public Verification(Target target, Options options) {
    this.target = target;
    this.options = options;
    this.table =
        new ListTable(
            "cellgate_verify_" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt()),
            SLOTS_PER_SHARD * target.shardCount());
    this.keySpace = new KeySpace((int) Math.ceil(options.rate() / OPERATIONS_PER_SECOND_PER_GROUP));
    this.seeds = new SplittableRandom(options.seed());
  }

  /** Runs the clients and {@code activities} in a new database, then reads every list. */
  public void recordHistory(Path file, List<Recording.Activity> activities)
      throws IOException, SQLException, InterruptedException {
    try (RetryingConnection connection = target.openRetryingConnection()) {
      connection.run(opened -> {
        table.createTable(opened);
        return true;
      });
      GuardWorkload.createTables(connection, table.database());
    }
    List<Integer> shardsBySlot = queryShardsBySlot();
    RunClock clock = new RunClock(System.nanoTime());
    History.Header header =
        new History.Header(
            options.seed(), System.currentTimeMillis(), table.database(), shardsBySlot);
    try (HistoryFile historyFile = new HistoryFile(file, header)) {
      Recording recording = new Recording(clock, options.duration().toNanos(), table, historyFile);
      List<Tasks.Task> tasks = new ArrayList<>();
      activities.forEach(activity -> tasks.add(() -> activity.run(recording)));
      for (int routerIndex = 0; routerIndex < target.routers().size(); routerIndex++) {
        tasks.addAll(createClients(recording, routerIndex));
      }
      tasks.add(() -> rebuildIndexes(recording));
      SchemaWorkload schemaChanges = new SchemaWorkload(target, seeds.split());
      tasks.add(() -> schemaChanges.run(recording));
      GuardWorkload guards = new GuardWorkload(target, recording, seeds.split());
      tasks.addAll(guards.createClients());
      tasks.addAll(createSweepClients(recording, new ShardSweep(keySpace, header)));
      Tasks.runAll(tasks, List.of());
      // After this, a replica may miss nothing, and commits with an unknown outcome have ended.
      Thread.sleep(RecordingSession.DEFAULT_STALENESS);
      for (int routerIndex = 0; routerIndex < target.routers().size(); routerIndex++) {
        readAllLists(recording, routerIndex, FINAL_REPLICA_READ);
      }
      readAllLists(recording, 0, FINAL_PRIMARY_READ);
      guards.recordFinalEntries();
    }
  }

  public void dropDatabase() throws SQLException, InterruptedException {
    try (RetryingConnection connection = target.openRetryingConnection()) {
      connection.run(opened -> {
        Statements.execute(opened, "DROP DATABASE IF EXISTS " + table.database());
        return true;
      });
    }
  }

  /** In parallel, because each EXPLAIN takes a round trip to another site. */
  private List<Integer> queryShardsBySlot() throws SQLException, InterruptedException {
    int[] shards = new int[table.slotCount()];
    target.runInParallel(
        IntStream.range(0, shards.length).boxed().toList(),
        (connection, slot) ->
            shards[slot] = connection.run(opened -> table.queryShard(opened, slot)));
    return IntStream.of(shards).boxed().toList();
  }

  private List<Tasks.Task> createSweepClients(Recording recording, ShardSweep sweep) {
    int routerCount = target.routers().size();
    double rate = (double) target.shardCount() / SWEEP_INTERVAL.toSeconds() / routerCount;
    ClientOperation operation =
        (client, intendedNanos) -> {
          if (client.prepareOperation(recording, Operation.Kind.SHARD_SWEEP, intendedNanos)) {
            client.generator().runSweepAppend(sweep.createNextAppend());
          }
        };
    return IntStream.range(0, routerCount)
        .mapToObj(routerIndex -> createPool(recording, routerIndex, rate, 2, operation))
        .flatMap(List::stream)
        .toList();
  }

  /** Replica readers have their own connections, so that they go on while writers are blocked. */
  private List<Tasks.Task> createClients(Recording recording, int routerIndex) {
    double rate = options.rate() / target.routers().size();
    List<Tasks.Task> clients = new ArrayList<>();
    clients.addAll(
        createPool(
            recording, routerIndex, 0.45 * rate, 0.5, List.of(REPLICA_READ, REPLICA_TRANSACTION)));
    clients.addAll(createPool(recording, routerIndex, 0.1 * rate, 2, List.of(STRONG_READ)));
    clients.addAll(createSharedPool(recording, routerIndex, 0.05 * rate));
    clients.addAll(
        createPool(
            recording,
            routerIndex,
            0.35 * rate,
            2,
            List.of(AUTOCOMMIT_WRITE, AUTOCOMMIT_WRITE, WRITE_TRANSACTION, PRIMARY_READ)));
    // A router holds at most 16 long snapshots.
    clients.addAll(createPool(recording, routerIndex, 0.5, 8, List.of(LONG_SNAPSHOT)));
    return clients;
  }

  private List<Tasks.Task> createPool(
      Recording recording,
      int routerIndex,
      double rate,
      double busySeconds,
      List<Operation.Kind> kinds) {
    return createPool(
        recording,
        routerIndex,
        rate,
        busySeconds,
        (client, intendedNanos) -> {
          Operation.Kind kind = kinds.get(client.random().nextInt(kinds.size()));
          if (client.prepareOperation(recording, kind, intendedNanos)) {
            client.generator().runOperation(kind);
          }
        });
  }

  /** The pool keeps up while its operations take less than {@code busySeconds} on average. */
  private List<Tasks.Task> createPool(
      Recording recording,
      int routerIndex,
      double rate,
      double busySeconds,
      ClientOperation operation) {
    ArrivalSchedule schedule = new ArrivalSchedule(() -> rate, 0);
    List<Tasks.Task> clients = new ArrayList<>();
    for (int i = 0; i < 4 + rate * busySeconds; i++) {
      Client client =
          createClient(
              recording,
              routerIndex,
              i % 10 == 9 ? TIGHT_STALENESS : RecordingSession.DEFAULT_STALENESS);
      clients.add(() -> runClient(recording, client, schedule, operation));
    }
    return clients;
  }

  /**
   * Each arrival writes on one connection of a pool, returns it, and reads that group on the
   * connection that has been idle longest, as an application does.
   */
  private List<Tasks.Task> createSharedPool(Recording recording, int routerIndex, double rate) {
    ArrivalSchedule schedule = new ArrivalSchedule(() -> rate, 0);
    Queue<Client> pool = new ConcurrentLinkedQueue<>();
    List<Tasks.Task> tasks = new ArrayList<>();
    for (int i = 0; i < 4 + 2 * rate; i++) {
      pool.add(createClient(recording, routerIndex, RecordingSession.DEFAULT_STALENESS));
      RandomGenerator random = seeds.split();
      tasks.add(() -> {
        try {
          forEachArrival(
              recording,
              schedule,
              random,
              intendedNanos -> writeThenRead(recording, pool, intendedNanos));
        } finally {
          pool.remove().session().close();
        }
      });
    }
    return tasks;
  }

  private static void writeThenRead(Recording recording, Queue<Client> pool, long intendedNanos)
      throws InterruptedException {
    long groupId;
    Client writer = pool.remove();
    try {
      if (!writer.prepareOperation(recording, AUTOCOMMIT_WRITE, intendedNanos)) {
        return;
      }
      groupId = writer.generator().runWrite(AUTOCOMMIT_WRITE);
    } finally {
      pool.add(writer);
    }
    Client reader = pool.remove();
    try {
      reader.generator().readGroup(groupId);
    } finally {
      pool.add(reader);
    }
  }

  private Client createClient(Recording recording, int routerIndex, Duration maxStaleness) {
    RecordingSession session = new RecordingSession(target, recording, routerIndex, maxStaleness);
    RandomGenerator random = seeds.split();
    return new Client(
        session, new OperationGenerator(session, table, keySpace, latestHandoff, random), random);
  }

  private static void runClient(
      Recording recording, Client client, ArrivalSchedule schedule, ClientOperation operation)
      throws InterruptedException {
    try (RecordingSession _ = client.session()) {
      forEachArrival(
          recording,
          schedule,
          client.random(),
          intendedNanos -> operation.run(client, intendedNanos));
    }
  }

  private static void forEachArrival(
      Recording recording, ArrivalSchedule schedule, RandomGenerator random, ArrivalHandler handler)
      throws InterruptedException {
    for (long intendedNanos = schedule.claimArrivalNanos(random);
        intendedNanos < recording.durationNanos();
        intendedNanos = schedule.claimArrivalNanos(random)) {
      recording.clock().sleepUntil(intendedNanos);
      handler.onArrival(intendedNanos);
    }
  }

  /** Scans then use indexes that were built online, among the writes and the faults. */
  private void rebuildIndexes(Recording recording) throws InterruptedException {
    int generation = 1;
    while (recording.getRemainingNanos() > INDEX_REBUILD_INTERVAL.toNanos()) {
      Thread.sleep(INDEX_REBUILD_INTERVAL);
      List<String> statements = table.formatIndexRebuild(generation);
      int routerIndex = generation % target.routers().size();
      try (RecordingSession session =
          new RecordingSession(
              target, recording, routerIndex, RecordingSession.DEFAULT_STALENESS)) {
        boolean succeeded =
            session.runOperation(
                Operation.Kind.INDEX_REBUILD,
                () -> {
                  for (String statement : statements) {
                    session.execute(statement);
                  }
                  return true;
                });
        generation += succeeded ? 1 : 0;
      }
    }
  }

  private void readAllLists(Recording recording, int routerIndex, Operation.Kind kind)
      throws InterruptedException {
    try (RecordingSession session =
        new RecordingSession(target, recording, routerIndex, RecordingSession.DEFAULT_STALENESS)) {
      for (long groupId = 0; groupId < keySpace.getGroupCount(); groupId += GROUPS_PER_FINAL_READ) {
        ListTable.Query query = table.selectGroups(groupId, GROUPS_PER_FINAL_READ);
        long deadlineNanos = recording.getElapsedNanos() + FINAL_READ_TIMEOUT.toNanos();
        while (!session.runOperation(kind, () -> !session.read(query).isEmpty())) {
          if (recording.getElapsedNanos() > deadlineNanos) {
            recording
                .historyFile()
                .appendClusterFailure(
                    new Event.ClusterFailure(
                        "a %s was refused for %s s".formatted(kind, FINAL_READ_TIMEOUT.toSeconds()),
                        recording.getElapsedNanos()));
            return;
          }
          Thread.sleep(FINAL_READ_RETRY_DELAY);
        }
      }
    }
  }
}
