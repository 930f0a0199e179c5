package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.NamedCut;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.PageMeter;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A named cut on the last replica of each shard, which the router of site a reads. */
final class ScriptedNamedCut {
  private static final String NAME = "monday";
  private static final long ID = 7;

  private final Scenario scenario;
  private final Gateway gateway;
  private final NamedCut cut;

  ScriptedNamedCut(Scenario scenario, long position) {
    this.scenario = scenario;
    this.gateway = scenario.getRouter("a").findGateway();
    Request request =
        new CutRequest.RetainSnapshot(
            new ReadOptions(position, ReadOptions.UNCHECKED, SECONDS.toNanos(1)),
            new RetentionOptions(ID, SnapshotKind.NAMED, "", NAME, HOURS.toNanos(1), 1 << 30),
            true);
    for (int shard = 0; shard < gateway.cluster().getShardCount(); shard++) {
      assertThat(scenario.callDirectly(scenario.getReplica(shard, 4), request))
          .isInstanceOf(Reply.Reached.class);
    }
    this.cut = findCut().resultNow();
  }

  private CompletableFuture<NamedCut> findCut() {
    return runOperation(callback -> gateway.cluster().findNamedCut(NAME, callback));
  }

  /** Scans {@code shard} with the handle that the router found when the cut was created. */
  CompletableFuture<List<Page>> scanShard(int shard, PageMeter meter) {
    return runOperation(callback -> {
      ShardSession session = cut.openSession();
      session.setPageMeter(meter);
      session.execute(List.of(ListProgram.createFullScan(shard, 100)), callback);
    });
  }

  void releaseCut() {
    for (HostedReplica replica : scenario.cluster.getReplicas()) {
      scenario.callDirectly(replica, new SnapshotRequest.RenewSnapshot(ID, 0, true));
    }
  }

  private <T> CompletableFuture<T> runOperation(Consumer<Callback<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Callback<T> callback = Callback.of(result::complete, result::completeExceptionally);
    gateway.process().execute(() -> operation.accept(callback));
    scenario.simulation.waitUntilSolved(
        () -> result.isDone() ? null : "the router does not answer");
    return result;
  }
}
