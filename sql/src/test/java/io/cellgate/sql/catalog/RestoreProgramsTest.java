package io.cellgate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.sql.program.ProgramDecoder;
import io.cellgate.sql.testing.MemoryCluster;
import java.util.List;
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
