package io.cellgate.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.service.NodeBudgets;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.service.ReplicaScope;
import io.cellgate.node.state.EntryDecoder;
import io.cellgate.node.state.ShardState;
import io.cellgate.sql.testing.TestLoop;
import io.cellgate.storage.Engine;
import io.cellgate.storage.Eviction;
import io.cellgate.storage.MemoryEngine;
import io.cellgate.storage.RowCache;
import io.cellgate.storage.Version;
import io.cellgate.storage.VersionStore;
import io.cellgate.storage.Write;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RowPreloaderTest {
  private static final int ROW_COUNT = 2000;
  private static final int CACHE_BYTES = 1 << 20;

  private final TestLoop loop = new TestLoop();
  private final Counters counters = new Counters();
  private long estimatedBytes;
  private final Engine engine = createEngine();
  private final NodeContext context = createContext();
  private final VersionStore versions = context.state().getVersions();
  private final RowPreloader preloader = new RowPreloader(context, engine);

  @Test
  void missesStartOneScanAfterWhichReadsHit() {
    readRows(RowPreloader.MIN_MISS_COUNT - 1);
    runPreloader();
    assertThat(getPreloadedCount()).isZero();

    readRows(RowPreloader.MIN_MISS_COUNT);
    runPreloader();
    runPreloader();
    assertThat(getPreloadedCount()).isEqualTo(ROW_COUNT);
    readRows(ROW_COUNT);
    assertThat(versions.takeCacheMissCount()).isLessThan(ROW_COUNT / 100);
  }

  @Test
  void dataBeyondTheShareOfTheCacheIsNotScanned() {
    estimatedBytes = CACHE_BYTES;
    readRows(ROW_COUNT / 2);
    runPreloader();

    assertThat(getPreloadedCount()).isZero();
  }

  @Test
  void batchFromBeforeAnEvictionIsReadAgain() {
    readRows(RowPreloader.MIN_MISS_COUNT);
    preloader.startScanIfDue();
    // The size arrives, and the first batch takes its snapshot.
    loop.runNextTask();
    Write update = new Write(encodeNumber(100), encodeNumber(-1));
    versions.add(
        new VersionStore.Change(1, 1, 1, List.of(new Version(update, 1, 1)), List.of(), List.of()));
    Eviction eviction = context.state().startEviction(1);
    versions.finishEviction(eviction, eviction.tryWrite());
    versions.releaseStored();
    runPreloader();
    assertThat(getPreloadedCount()).isZero();

    runPreloader();
    assertThat(getPreloadedCount()).isEqualTo(ROW_COUNT);
    assertThat(versions.get(update.key(), 1)).isEqualTo(update.value());
  }

  private void runPreloader() {
    preloader.startScanIfDue();
    while (loop.runNextTask()) {}
  }

  private void readRows(int rowCount) {
    for (int key = 0; key < rowCount; key++) {
      assertThat(versions.get(encodeNumber(key), 0)).isEqualTo(encodeNumber(key));
    }
  }

  private long getPreloadedCount() {
    return counters.getCounter("node_rows_preloaded_total").sum();
  }

  private static byte[] encodeNumber(int number) {
    return new ByteWriter().writeInt(number).toByteArray();
  }

  private Engine createEngine() {
    Engine delegate = new MemoryEngine();
    delegate.tryWrite(
        IntStream.range(0, ROW_COUNT)
            .mapToObj(key -> new Write(encodeNumber(key), encodeNumber(key)))
            .toList(),
        List.of());
    return (Engine)
        Proxy.newProxyInstance(
            Engine.class.getClassLoader(),
            new Class<?>[] {Engine.class},
            (_, method, arguments) ->
                method.getName().equals("estimateBytes")
                    ? estimatedBytes
                    : method.invoke(delegate, arguments));
  }

  private NodeContext createContext() {
    NodeBudgets budgets = NodeBudgets.create(1 << 20, 1, loop, counters);
    ShardState state =
        new ShardState(
            engine,
            new RowCache(CACHE_BYTES),
            budgets.preparedWrites().openAccount(),
            new EntryDecoder(Long.MAX_VALUE, (_, _) -> {}));
    return new NodeContext(
        new ReplicaSpec("a-0", "a", 0, "node-a-0"),
        new ReplicaScope(loop, budgets, _ -> {}),
        /* clock= */ null,
        /* log= */ null,
        state,
        /* historyMemory= */ null,
        /* loggedOutcomeMemory= */ null,
        /* probeVisitMemory= */ null,
        /* transactionGrowth= */ null,
        /* programs= */ null,
        /* primaryQueue= */ null,
        /* limits= */ null,
        counters,
        /* startedVerified= */ true);
  }
}
