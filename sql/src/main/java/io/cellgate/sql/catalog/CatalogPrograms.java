package io.cellgate.sql.catalog;

import io.cellgate.core.shard.BackgroundProgram;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;

/** The shard programs that read and change the catalog, reserve ids and backfill indexes. */
public final class CatalogPrograms {
  /** Ordinals are sent to nodes, so new constants go last. */
  enum Kind {
    READ(CatalogReader::readEntries),
    WRITE(RestorePrograms.refuseDuringRestore(CatalogChange::applyChange)),
    RESERVE_IDS(IdCounter::reserveRange),
    SCAN_KEYS(
        (BackgroundProgram)
            RestorePrograms.refuseDuringRestore(BackfillPrograms::scanKeys)::execute),
    WRITE_INDEX_ENTRIES((BackgroundProgram) BackfillPrograms::writeEntries),
    RAISE_ID_FENCE(IdCounter::raiseFence),
    READ_ID_COUNTER(IdCounter::readCounter),
    SCAN_MAX_ID(MaxIdScan::scanPage),
    READ_ACCOUNT(AccountReader::readAccount),
    WRITE_GLOBAL_ENTRIES((BackgroundProgram) BackfillPrograms::writeGlobalEntries),
    READ_CHECKPOINT(JobCheckpoint::readCheckpoint),
    READ_DATA_LOSS(CatalogRepair::readDataLoss),
    ACKNOWLEDGE_DATA_LOSS(CatalogRepair::acknowledgeDataLoss),
    READ_NAMED_LOCK(NamedLockStore::readLock),
    WRITE_NAMED_LOCK(NamedLockStore::writeLock),
    SCAN_STATISTICS(StatisticsScan::scanPage),
    SCAN_ENTRIES(RestorePrograms::scanEntries),
    BEGIN_RESTORE(RestorePrograms::beginRestore),
    CLEAR_ENTRIES(RestorePrograms::clearEntries),
    RESTORE_ENTRIES(RestorePrograms::writeEntries),
    END_RESTORE_STEP(RestorePrograms::endStep),
    REQUIRE_NO_DATA_LOSS(CatalogRepair::requireNoDataLoss),
    FIND_ENTRIES(RestorePrograms::findEntries),
    REPEAT_LOST_COPY(LostCopy::copyPage),
    FIND_ROW(EmptyTableScan::scanPage),
    READ_PRIOR_CATALOG(PriorCatalogReader::readPage),
    READ_BINLOG_ENTRIES(BinlogPrograms::readEntries),
    WRITE_BINLOG_ENTRIES(BinlogPrograms::writeEntries),
    READ_FILE_OPTIONS(LoadPrograms::readFileOptions),
    INGEST_RESTORED_FILE((BackgroundProgram) RestorePrograms::ingestFile),
    INGEST_LOADED_FILE((BackgroundProgram) LoadPrograms::ingestFile),
    LOCK_EMPTY_TABLE(LoadPrograms::lockEmptyTable),
    MARK_LOADED(LoadPrograms::markLoaded),
    READ_LOADED(LoadPrograms::readLoaded),
    PUBLISH_LOADED(LoadPrograms::publishLoaded),
    SAMPLE_RANGE(RangeSample::samplePage);

    @SuppressWarnings("ImmutableEnumChecker") // A ShardProgram is immutable by contract.
    private final ShardProgram program;

    Kind(ShardProgram program) {
      this.program = program;
    }

    ShardRequest createRequest(int shard, byte[] arguments) {
      return new ShardRequest(shard, new byte[] {0, (byte) ordinal()}, arguments, null);
    }
  }

  private CatalogPrograms() {}

  /** Decodes a program whose first byte is 0. */
  public static ShardProgram decode(byte[] program) {
    return Kind.values()[program[1]].program;
  }
}
