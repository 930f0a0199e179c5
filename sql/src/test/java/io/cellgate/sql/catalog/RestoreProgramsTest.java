package io.cellgate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.sql.program.ProgramDecoder;
import io.cellgate.sql.schema.EntryPlacement;
import io.cellgate.sql.testing.MemoryCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RestoreProgramsTest {
  private static final RestorePrograms.Step STEP = new RestorePrograms.Step(1, 0);
  private static final RestorePrograms.Step RESUMED_STEP = new RestorePrograms.Step(2, 0);

  private final MemoryCluster cluster = new MemoryCluster(1, new ProgramDecoder());

  @BeforeEach
  void publishProgress() {
    commitRequest(RestorePrograms.createBeginRequest(0, STEP, /* onlyEnds= */ false));
    commitRequest(createProgressRequest());
  }

  @Test
  void forcedRecoveryLeavesOnlyTheEndOfARestore() {
    cluster.raiseRecoveryEpoch(0);
    assertThatThrownBy(() -> commitRequest(createProgressRequest()))
        .hasMessageContaining("forced recovery");
    assertThatThrownBy(() ->
            commitRequest(
                RestorePrograms.createBeginRequest(0, RESUMED_STEP, /* onlyEnds= */ false)))
        .hasMessageContaining("forced recovery");

    commitRequest(RestorePrograms.createBeginRequest(0, RESUMED_STEP, /* onlyEnds= */ true));
    commitRequest(createEndRequest(RESUMED_STEP));
    assertThat(cluster.getEntries(0).containsKey(CatalogKeys.RESTORE_KEY)).isFalse();
  }

  @Test
  void onlyTheLastStepCanRepeatAfterTheEnd() {
    commitRequest(createEndRequest(STEP));
    commitRequest(createEndRequest(STEP));
    assertThatThrownBy(() -> commitRequest(createProgressRequest()))
        .hasMessageContaining("has ended");
  }

  @Test
  void repairedEpochRisesOnlyWithTheRepair() {
    cluster.raiseRecoveryEpoch(0);
    assertThat(readRepairedEpoch()).isZero();
    commitRequest(CatalogPrograms.Kind.ACKNOWLEDGE_DATA_LOSS.createRequest(0, new byte[0]));
    assertThat(readRepairedEpoch()).isEqualTo(1);
  }

  @Test
  void firstCatalogHasNoTraceOfTablesThatWereDropped() {
    RestoredCatalog catalog = new RestoredCatalog(1, 1, new EntryPlacement());
    for (long tableId = 1; tableId < 100; tableId++) {
      for (byte[] key :
          List.of(CatalogKeys.getVersionKey(tableId), CatalogKeys.getCounterKey(tableId))) {
        catalog.addEntry(0, key, CatalogKeys.encodeNumber(1));
        catalog.addEntry(0, key, null);
      }
    }
    List<byte[]> keys = new ArrayList<>(catalog.takeStagedEntries().keySet());
    catalog.publishEntries(new byte[1], (_, key, _) -> keys.add(key));

    assertThat(keys).containsExactly(RestoredCatalog.PROGRESS_KEY);
  }

  @Test
  void stagedObjectsAreHiddenAndClearedUntilProgressIsPublished() {
    cluster.replaceEntries(0, new TreeMap<>(KeyRange.KEY_ORDER));
    commitRequest(RestorePrograms.createBeginRequest(0, STEP, /* onlyEnds= */ false));
    byte[] accountKey = CatalogKeys.getAccountKey("ann");
    ByteWriter entries = new ByteWriter();
    entries.writeBytes(CatalogKeys.GENERATION_KEY).writeNullableBytes(CatalogKeys.encodeNumber(5));
    entries.writeBytes(accountKey).writeNullableBytes(new byte[1]);
    commitRequest(RestorePrograms.createWriteRequest(0, STEP, entries));
    ShardRequest read =
        CatalogPrograms.Kind.READ.createRequest(
            0,
            new ByteWriter().writeBoolean(false).writeVarLong(0).writeVarInt(1000).toByteArray());
    assertThat(commitRequest(read)).containsExactly(5);

    commitRequest(RestorePrograms.createBeginRequest(0, RESUMED_STEP, /* onlyEnds= */ false));
    commitRequest(
        RestorePrograms.createClearRequest(0, RESUMED_STEP, RestoredCatalog.getFirstLoadedKey()));
    assertThat(List.copyOf(cluster.getEntries(0).keySet()))
        .containsExactly(CatalogKeys.GENERATION_KEY, CatalogKeys.RESTORE_KEY);
  }

  private long readRepairedEpoch() {
    return RestorePrograms.decodeRepairedEpoch(
        commitRequest(RestorePrograms.createRepairedEpochRequest(0)));
  }

  private static ShardRequest createProgressRequest() {
    return RestorePrograms.createWriteRequest(
        0,
        STEP,
        new ByteWriter().writeBytes(RestoredCatalog.PROGRESS_KEY).writeNullableBytes(new byte[1]));
  }

  private static ShardRequest createEndRequest(RestorePrograms.Step step) {
    return RestorePrograms.createEndStepRequest(0, step.getNext(), List.of(), /* isLast= */ true);
  }

  private byte[] commitRequest(ShardRequest request) {
    CompletableFuture<List<Page>> pages = new CompletableFuture<>();
    Transaction transaction = cluster.beginTransaction(new TransactionOptions(0, 0));
    transaction.executeAndCommit(
        List.of(request), Callback.of(pages::complete, pages::completeExceptionally));
    transaction.close();
    return pages.getNow(List.of()).getFirst().output();
  }
}
