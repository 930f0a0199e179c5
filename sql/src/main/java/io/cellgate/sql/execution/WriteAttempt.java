package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.catalog.IdCounter;
import io.cellgate.sql.program.EntryProgram;
import io.cellgate.sql.program.RemoteStore;
import io.cellgate.sql.program.ShardSet;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * One computation of a write in the router. For what the router has not read yet it makes the
 * assumptions of {@link EntryProgram}, and collects those reads and the writes for each shard.
 */
final class WriteAttempt implements ShardSet {
  /**
   * Above what the rows of one page need on a shard, unless they have many foreign keys or
   * children.
   */
  private static final int MAX_UNSPLIT_STEPS = 6 * ShardProgram.MAX_KEYS_PER_PAGE;

  /** Bounds the time for which one computation occupies the router's event loop. */
  private static final int MAX_CASCADED_ROWS = 100_000;

  private final int shardCount;
  private final ForeignKeyGraph foreignKeys;
  private final StatementEnvironment environment;
  private final Map<Integer, ShardAttempt> attemptsByShard = new TreeMap<>();
  private final Map<Integer, ShardReads> readsByShard;
  private long idCheckPosition = IdCounter.NO_RANGE_USED;
  private int cascadedRowCount;
  private boolean isIncomplete;

  /** {@code readsByShard} has the results of earlier attempts, and gets those of this one. */
  WriteAttempt(
      int shardCount,
      ForeignKeyGraph foreignKeys,
      StatementEnvironment environment,
      Map<Integer, ShardReads> readsByShard) {
    this.environment = environment;
    this.shardCount = shardCount;
    this.foreignKeys = foreignKeys;
    this.readsByShard = readsByShard;
  }

  @Override
  public boolean hasAllShards() {
    return true;
  }

  @Override
  public ForeignKeyGraph getForeignKeys() {
    return foreignKeys;
  }

  @Override
  public RemoteStore getStore(long shardHash) {
    return getShardAttempt(ShardHash.getShard(shardHash, shardCount));
  }

  @Override
  public List<RemoteStore> getAllStores() {
    return IntStream.range(0, shardCount).<RemoteStore>mapToObj(this::getShardAttempt).toList();
  }

  @Override
  public void countCascadedRow() {
    if (++cascadedRowCount > MAX_CASCADED_ROWS) {
      throw SqlError.unsupported(
          "a cascade to more than %d rows at once; change the child rows first, in batches"
              .formatted(MAX_CASCADED_ROWS));
    }
  }

  @Override
  public void requireCheckedRange(long idCheckPosition) {
    this.idCheckPosition = idCheckPosition;
  }

  void checkRelatedTableLock(TableDefinition table) {
    environment.checkRelatedTableLock(table);
  }

  boolean hasAssumptions() {
    return attemptsByShard.values().stream().anyMatch(shard -> shard.getReadCount() > 0);
  }

  /** Returns whether a shard has more work than one request may have. */
  boolean needsSeveralBatches() {
    return attemptsByShard.values().stream()
        .anyMatch(shard -> shard.getReadCount() + shard.getWriteCount() > MAX_UNSPLIT_STEPS);
  }

  /** Returns whether the writes are void even if all assumptions hold. */
  boolean isIncomplete() {
    return isIncomplete;
  }

  void markIncomplete() {
    isIncomplete = true;
  }

  /** {@code request} encodes {@code steps}. */
  record StepRequest(ShardRequest request, List<EntryProgram.Step> steps) {}

  /** Returns batches to send in order, each with at most one request per shard. */
  List<List<StepRequest>> createBatches(byte[] program) {
    int maxStepCount = needsSeveralBatches() ? ShardProgram.MAX_KEYS_PER_PAGE : MAX_UNSPLIT_STEPS;
    List<List<StepRequest>> batches = new ArrayList<>(1);
    attemptsByShard.forEach((shard, attempt) -> {
      List<List<EntryProgram.Step>> pages =
          WriteExecution.splitIntoPages(attempt.listSteps(), maxStepCount, Long.MAX_VALUE, _ -> 0);
      for (int index = 0; index < pages.size(); index++) {
        if (index == batches.size()) {
          batches.add(new ArrayList<>());
        }
        batches
            .get(index)
            .add(
                new StepRequest(
                    new ShardRequest(
                        shard,
                        program,
                        attempt.encodeArguments(idCheckPosition, pages.get(index)),
                        null),
                    pages.get(index)));
      }
    });
    return batches;
  }

  void addResults(StepRequest sent, byte[] output) {
    getShardAttempt(sent.request.shard()).addResults(sent.steps, new ByteReader(output));
  }

  private ShardAttempt getShardAttempt(int shard) {
    return attemptsByShard.computeIfAbsent(
        shard,
        _ -> new ShardAttempt(this, readsByShard.computeIfAbsent(shard, _ -> new ShardReads())));
  }
}
