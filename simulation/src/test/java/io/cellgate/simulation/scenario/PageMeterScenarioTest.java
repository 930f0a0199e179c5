package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.PageMeter;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.simulation.workload.ListProgram;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions on replicas and on primaries report each page of a batch to their meter. */
final class PageMeterScenarioTest extends Scenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void meterCountsReturnedPages(boolean isOnPrimaries) {
    AtomicLong meteredBytes = new AtomicLong();
    PageMeter meter =
        byteCount -> {
          meteredBytes.addAndGet(byteCount);
          return null;
        };
    List<Page> pages = scanShards(isOnPrimaries, meter).resultNow();
    assertThat(meteredBytes.get())
        .isPositive()
        .isEqualTo(pages.stream().mapToLong(page -> page.output().length).sum());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalFailsBatch(boolean isOnPrimaries) {
    PageMeter meter =
        byteCount -> byteCount > 0 ? ClusterError.OVERLOADED.toException("no memory") : null;
    assertThat(scanShards(isOnPrimaries, meter).exceptionNow()).hasMessage("no memory");
  }

  @Test
  void refusalFailsBatchOfANamedCut() {
    ScriptedNamedCut cut = new ScriptedNamedCut(this, run("a", planWrite(X)).getPosition());
    assertThat(
            cut.scanShard(0, _ -> ClusterError.OVERLOADED.toException("no memory")).exceptionNow())
        .hasMessage("no memory");
    cut.releaseCut();
  }

  private CompletableFuture<List<Page>> scanShards(boolean isOnPrimaries, PageMeter meter) {
    Gateway gateway = getRouter("a").findGateway();
    CompletableFuture<List<Page>> result = new CompletableFuture<>();
    gateway
        .process()
        .execute(() -> {
          ShardSession session =
              isOnPrimaries
                  ? gateway
                      .cluster()
                      .beginTransaction(new TransactionOptions(0, SECONDS.toNanos(2)))
                  : gateway.cluster().openCut(new CutOptions(0, Cluster.MAX_STALENESS_NANOS));
          session.setPageMeter(meter);
          session.execute(
              List.of(ListProgram.createFullScan(0, 100), ListProgram.createFullScan(1, 100)),
              Callback.of(result::complete, result::completeExceptionally));
          var _ = result.whenComplete((_, _) -> session.close());
        });
    simulation.waitUntilSolved(() -> result.isDone() ? null : "the batch does not finish");
    return result;
  }
}
