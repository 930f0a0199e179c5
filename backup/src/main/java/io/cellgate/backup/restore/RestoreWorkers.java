package io.cellgate.backup.restore;

import static java.util.Objects.requireNonNull;

import io.cellgate.backup.BackupException;
import io.cellgate.backup.load.TargetCluster;
import io.cellgate.backup.load.Worker;
import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.catalog.RestorePrograms;
import io.cellgate.storage.Write;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Lets several commands load one backup. The first worker runs the restore, and stores an {@link
 * Assignment} on shard 0. Each other one loads its share, and then stores the same under its key.
 */
final class RestoreWorkers {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private record Assignment(RestorePrograms.Step step, String backupId, int workerCount) {
    byte[] encode() {
      return new ByteWriter()
          .writeLong(step.restoreId())
          .writeLong(step.number())
          .writeString(backupId)
          .writeVarInt(workerCount)
          .toByteArray();
    }

    static Assignment decode(ByteReader reader) {
      return new Assignment(
          new RestorePrograms.Step(reader.readLong(), reader.readLong()),
          reader.readString(),
          reader.readVarInt());
    }
  }

  private final TargetCluster target;
  private final BackupLoader loader;
  private final String backupId;
  private final Worker worker;
  private final PrintWriter output;

  RestoreWorkers(
      TargetCluster target,
      BackupLoader loader,
      String backupId,
      Worker worker,
      PrintWriter output) {
    this.target = target;
    this.loader = loader;
    this.backupId = backupId;
    this.worker = worker;
    this.output = output;
  }

  /** As the first worker, returns once all workers have loaded their shares in {@code step}. */
  void loadAllShares(RestorePrograms.Step step) throws InterruptedException {
    Assignment assignment = new Assignment(step, backupId, worker.count());
    storeAssignment(assignment);
    loader.loadShare(step, worker, output);
    List<Integer> printedNumbers = List.of();
    while (true) {
      Map<ByteKey, Assignment> stored = readAssignments();
      if (!assignment.equals(stored.get(getKey(1)))) {
        throw RestorePrograms.createTakeoverError();
      }
      List<Integer> missingNumbers =
          IntStream.rangeClosed(1, worker.count())
              .filter(number -> !assignment.equals(stored.get(getKey(number))))
              .boxed()
              .toList();
      if (missingNumbers.isEmpty()) {
        return;
      }
      if (!missingNumbers.equals(printedNumbers)) {
        printedNumbers = missingNumbers;
        printLine("Waiting for workers %s of %d.".formatted(missingNumbers, worker.count()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns the deletions of what the workers have stored. */
  List<Write> listDeletions() {
    return IntStream.rangeClosed(1, worker.count())
        .mapToObj(number -> new Write(RestorePrograms.getWorkerKey(number), null))
        .toList();
  }

  /** As another worker, loads its share for each restore that begins, until one has ended. */
  void followFirstWorker() throws InterruptedException {
    printLine("Waiting for worker 1/%d.".formatted(worker.count()));
    Assignment attempted = null;
    while (attempted == null || isLoading()) {
      Assignment assignment = readAssignments().get(getKey(1));
      if (assignment != null && !assignment.equals(attempted)) {
        attempted = assignment;
        loadOwnShare(assignment);
      } else if (assignment == null && target.readCatalog().hasHadTables() && attempted == null) {
        throw new BackupException("the cluster has tables already, so no restore is loading it");
      }
      Thread.sleep(POLL_INTERVAL);
    }
    printLine("The load has ended. Worker 1 reports the result of the restore.");
  }

  private void loadOwnShare(Assignment assignment) throws InterruptedException {
    if (!assignment.equals(new Assignment(assignment.step, backupId, worker.count()))) {
      throw new BackupException(
          "worker 1/%d restores backup %s, but this is worker %d/%d of backup %s; give all workers the same --backup and count"
              .formatted(
                  assignment.workerCount,
                  assignment.backupId,
                  worker.number(),
                  worker.count(),
                  backupId));
    }
    try {
      loader.loadShare(assignment.step, worker, output);
      storeAssignment(assignment);
    } catch (DatabaseException e) {
      if (!e.hasCode(ClusterError.INTERRUPTED)) {
        throw e;
      }
      printLine("Stopped loading, because " + e.getMessage() + ".");
    }
  }

  private boolean isLoading() throws InterruptedException {
    return RestorePrograms.decodeIsLoading(readShard(RestorePrograms.createMarkerRequest(0)));
  }

  private void storeAssignment(Assignment assignment) throws InterruptedException {
    ByteWriter entry = new ByteWriter();
    new Write(RestorePrograms.getWorkerKey(worker.number()), assignment.encode()).writeTo(entry);
    target.commitRequests(List.of(RestorePrograms.createWriteRequest(0, assignment.step, entry)));
  }

  private Map<ByteKey, Assignment> readAssignments() throws InterruptedException {
    Map<ByteKey, Assignment> assignments = new HashMap<>();
    ByteReader entries = new ByteReader(readShard(RestorePrograms.createWorkersRequest()));
    while (entries.getRemaining() > 0) {
      Write entry = Write.readFrom(entries);
      assignments.put(
          new ByteKey(entry.key()),
          Assignment.decode(new ByteReader(requireNonNull(entry.value()))));
    }
    return assignments;
  }

  private byte[] readShard(ShardRequest request) throws InterruptedException {
    return target.executeAndRollBack(List.of(request)).getFirst().output();
  }

  private static ByteKey getKey(int workerNumber) {
    return new ByteKey(RestorePrograms.getWorkerKey(workerNumber));
  }

  private void printLine(String line) {
    output.println(line);
    output.flush();
  }
}
