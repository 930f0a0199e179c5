package io.cellgate.simulation.workload;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.simulation.runtime.InvariantViolation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One statement in progress: its remaining requests, and the rows of its pages so far. */
final class StatementRun {
  private record ResultKey(int shard, int operationIndex, int key) {}

  private final SessionRecord session;
  private final Statement statement;
  private final int firstWriteId;
  private final long startTime;
  private final Map<ResultKey, int[]> results = new HashMap<>();
  private List<ShardRequest> requests = new ArrayList<>();
  private int nextWriteId;

  /** Whether each operation has its own request, as the keys of a short SQL key list do. */
  private boolean isSplit;

  StatementRun(SessionRecord session, Statement statement, int firstWriteId, long startTime) {
    this.session = session;
    this.statement = statement;
    this.firstWriteId = firstWriteId;
    this.startTime = startTime;
    this.nextWriteId = firstWriteId;
    statement
        .operations()
        .forEach((shard, operations) -> {
          requests.add(
              ListProgram.createRequest(shard, operations, nextWriteId, statement.pageSize()));
          for (Operation operation : operations) {
            if (operation.kind().isWrite()) {
              session.writes.put(nextWriteId, new Row(shard, operation.key()));
            }
            nextWriteId++;
          }
        });
  }

  int getNextWriteId() {
    return nextWriteId;
  }

  /** Returns the next batch, which is empty after the last page. */
  List<ShardRequest> getRequests() {
    return requests;
  }

  /** Splits a read of single keys. Odd key counts keep one request per shard covered. */
  void splitKeyList() {
    List<Operation> operations =
        statement.operations().values().stream().flatMap(List::stream).toList();
    isSplit =
        operations.size() % 2 == 0
            && operations.stream().allMatch(operation -> operation.endKey() == operation.key() + 1);
    if (isSplit) {
      requests = createRequestPerOperation();
    }
  }

  List<ShardRequest> createRequestPerOperation() {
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

  void addPages(List<Page> pages) {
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
  void recordObservations() {
    int writeId = firstWriteId;
    for (Map.Entry<Integer, List<Operation>> entry : statement.operations().entrySet()) {
      int shard = entry.getKey();
      for (int index = 0; index < entry.getValue().size(); index++, writeId++) {
        Operation operation = entry.getValue().get(index);
        for (int key = operation.key(); key < operation.endKey(); key++) {
          Row row = new Row(shard, key);
          int[] writeIds = results.getOrDefault(new ResultKey(shard, index, key), new int[0]);
          session.observations.add(
              new Observation(
                  row, removeOwnWrites(row, writeIds, writeId), operation.kind(), startTime));
        }
      }
    }
  }

  void discardWrites() {
    session.writes.tailMap(firstWriteId).clear();
  }

  private int[] removeOwnWrites(Row row, int[] writeIds, int endWriteId) {
    int length = writeIds.length;
    for (var write : session.writes.headMap(endWriteId, false).descendingMap().entrySet()) {
      if (write.getValue().equals(row) && (length == 0 || writeIds[--length] != write.getKey())) {
        throw new InvariantViolation(
            "ReadYourWrites", session + " did not see its write " + write.getKey() + " in " + row);
      }
    }
    return length == writeIds.length ? writeIds : Arrays.copyOf(writeIds, length);
  }
}
