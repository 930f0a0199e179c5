package io.cellgate.simulation.workload;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.Transaction;
import io.cellgate.simulation.runtime.InvariantViolation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Runs a statement as batches of {@link ListProgram}. */
final class ListStatementRun extends StatementRun {
  private record ResultKey(int shard, int operationIndex, int key) {}

  private final Map<ResultKey, int[]> results = new HashMap<>();
  private List<ShardRequest> requests = new ArrayList<>();

  /** Whether each operation has its own request, as the keys of a short SQL key list do. */
  private boolean isSplit;

  ListStatementRun(SessionRecord session, int statementIndex, int firstWriteId, long startTime) {
    super(session, statementIndex, firstWriteId, startTime);
    int writeId = firstWriteId;
    for (Map.Entry<Integer, List<Operation>> entry : statement.operations().entrySet()) {
      requests.add(
          ListProgram.createRequest(
              entry.getKey(), entry.getValue(), writeId, statement.pageSize()));
      writeId += entry.getValue().size();
    }
    if (!session.getPlan().mode().isTransaction()) {
      splitKeyList();
    }
  }

  @Override
  Footprint getFootprint() {
    if (accesses.stream().anyMatch(access -> access.kind().isWrite())) {
      return Footprint.LOCK;
    }
    if (accesses.stream().anyMatch(access -> access.kind().isLocking())) {
      return Footprint.LOCKING_READ;
    }
    return accesses.stream().allMatch(access -> access.kind() == Operation.Kind.GET)
        ? Footprint.KEY_READ
        : Footprint.SCAN;
  }

  @Override
  void execute(ShardSession shards, boolean commits, Callback<Long> callback) {
    if (shards instanceof Transaction transaction
        && !accesses.stream().allMatch(access -> access.kind().isLocking())) {
      transaction.requireSnapshot();
    }
    if (!commits || session.getPlan().mode() != SessionPlan.Mode.DIRECT_AUTOCOMMIT) {
      sendBatch(shards, commits, callback);
      return;
    }
    Consumer<Boolean> onResult =
        isCommitted -> {
          if (isCommitted) {
            callback.onSuccess(shards.getPosition());
          } else {
            sendBatch(shards, true, callback);
          }
        };
    ((Transaction) shards)
        .tryCommitDirectly(
            createRequestPerOperation(),
            new CheckedCallback<>(session, onResult, callback::onFailure));
  }

  private void sendBatch(ShardSession shards, boolean commits, Callback<Long> callback) {
    Consumer<List<Page>> onPages =
        pages -> {
          addPages(pages);
          if (requests.isEmpty()) {
            recordObservations();
            callback.onSuccess(shards.getPosition());
          } else {
            sendBatch(shards, commits, callback);
          }
        };
    Callback<List<Page>> onBatch = new CheckedCallback<>(session, onPages, callback::onFailure);
    if (commits) {
      ((Transaction) shards).executeAndCommit(requests, onBatch);
    } else {
      shards.execute(requests, onBatch);
    }
  }

  /** Splits a read of single keys. Odd key counts keep one request per shard covered. */
  private void splitKeyList() {
    List<Operation> operations =
        statement.operations().values().stream().flatMap(List::stream).toList();
    isSplit =
        operations.size() % 2 == 0
            && operations.stream().allMatch(operation -> operation.endKey() == operation.key() + 1);
    if (isSplit) {
      requests = createRequestPerOperation();
    }
  }

  private List<ShardRequest> createRequestPerOperation() {
    List<ShardRequest> split = new ArrayList<>();
    statement
        .operations()
        .forEach((shard, operations) ->
            operations.forEach(operation ->
                split.add(
                    ListProgram.createRequest(
                        shard,
                        List.of(operation),
                        firstWriteId + split.size(),
                        Integer.MAX_VALUE))));
    return split;
  }

  private void addPages(List<Page> pages) {
    List<ShardRequest> nextRequests = new ArrayList<>();
    int operationOffset = 0;
    for (int index = 0; index < requests.size(); index++) {
      ShardRequest request = requests.get(index);
      boolean continuesShard =
          isSplit && index > 0 && requests.get(index - 1).shard() == request.shard();
      operationOffset = continuesShard ? operationOffset + 1 : 0;
      Page page = pages.get(index);
      for (ByteReader reader = new ByteReader(page.output()); reader.getRemaining() > 0; ) {
        ResultKey key =
            new ResultKey(
                request.shard(), operationOffset + reader.readVarInt(), reader.readByte());
        if (results.put(key, ListValue.decode(reader.readBytes())) != null) {
          throw new InvariantViolation("AtomicVisibility", session + " saw " + key + " twice");
        }
      }
      if (page.continuation() != null) {
        nextRequests.add(request.withContinuation(page.continuation()));
      }
    }
    requests = nextRequests;
  }

  /** Records what the finished statement read, including the rows that it found absent. */
  private void recordObservations() {
    for (Access access : accesses) {
      ResultKey key =
          new ResultKey(access.row().shard(), access.operationIndex(), access.row().key());
      recordObservation(access, results.getOrDefault(key, new int[0]));
    }
  }
}
