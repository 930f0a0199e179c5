package io.cellgate.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.state.EntryDecoder;
import io.cellgate.node.state.ShardState;
import io.cellgate.node.state.Suspension;
import io.cellgate.sql.testing.TestLoop;
import io.cellgate.storage.CacheMissException;
import io.cellgate.storage.Engine;
import io.cellgate.storage.HistoryView;
import io.cellgate.storage.MemoryEngine;
import io.cellgate.storage.RowCache;
import io.cellgate.transport.protocol.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A program reads 50 keys, none of which is in memory. */
final class RowLoaderTest {
  private static final int ROW_BYTES = 1 << 20;

  private ShardProgram program =
      (view, _, _, _) -> {
        for (byte key = 0; key < 50; key++) {
          view.get(new byte[] {key});
        }
        return null;
      };

  private final TestLoop loop = new TestLoop();
  private final List<Exception> corruptions = new ArrayList<>();
  private boolean failsReads;

  /** The value of every key on disk. */
  private byte[] storedValue;

  private int diskReadCount;
  private final NodeContext context = createContext();
  private int loadCount;

  @Test
  void firstPageLoadsSingleKeysBeforeItsDryRun() {
    assertThat(runPage(null)).isInstanceOf(Reply.Rows.class);
    assertThat(loadCount).isEqualTo(4);
  }

  @Test
  void laterPageLoadsAllItsKeysAtOnce() {
    assertThat(runPage(new byte[] {1})).isInstanceOf(Reply.Rows.class);
    assertThat(loadCount).isOne();
  }

  @Test
  void ioErrorRefusesTheRequestAndKeepsTheReplica() {
    failsReads = true;
    assertThat(List.of(runPage(null), runPage(new byte[] {1})))
        .allMatch(reply ->
            reply instanceof Reply.Failed failed
                && failed.error().hasCode(ClusterError.OVERLOADED));
    assertThat(corruptions).isEmpty();

    failsReads = false;
    assertThat(runPage(null)).isInstanceOf(Reply.Rows.class);
  }

  @Test
  void transactionLoadsItsRowsWhileTheQueueOfReadsIsFull() {
    fillQueueOfReads();
    assertThat(runPage(null)).isInstanceOf(Reply.Failed.class);

    fillQueueOfReads();
    assertThat(runPage(RowLoader.createForTransaction(context), null))
        .isInstanceOf(Reply.Rows.class);
  }

  @Test
  void dryRunSeesItsOwnDeletions() {
    storedValue = new byte[1];
    int[] deletionCount = {0};
    program =
        (view, _, _, _) -> {
          while (view.getForUpdate(new byte[1]) != null && ++deletionCount[0] < 1000) {
            view.delete(new byte[1]);
          }
          return null;
        };

    assertThat(runPage(new byte[] {1})).isInstanceOf(Reply.Rows.class);

    assertThat(deletionCount[0]).as("deletions of the dry run and the real one").isEqualTo(2);
  }

  @Test
  void dryRunEndsAfterAPageOfLargeRows() {
    storedValue = new byte[ROW_BYTES];
    // ShardState has read its own keys.
    diskReadCount = 0;

    startLoad(new RowLoader(context), new byte[] {1}, () -> {});
    runReadyTasks();

    assertThat(diskReadCount).isEqualTo(8);
  }

  @Test
  void programThatNeedsTooManyRowsAtOnceFailsWithoutARetry() {
    storedValue = new byte[4 * ROW_BYTES];

    assertThat(runPage(null))
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.error().getCode()).isEqualTo(3170));
  }

  @Test
  void noLoadStartsUntilLoadedRowsAreUsed() {
    storedValue = new byte[8 * ROW_BYTES];
    RowLoader first = new RowLoader(context);
    startLoad(first, null, () -> {});
    runReadyTasks();
    boolean[] isLoaded = {false};

    startLoad(new RowLoader(context), null, () -> isLoaded[0] = true);
    runFor(10 * DiskQueue.TICK_NANOS);
    assertThat(isLoaded[0]).isFalse();

    first.discardRows();
    runFor(2 * DiskQueue.TICK_NANOS);
    assertThat(isLoaded[0]).isTrue();
  }

  @Test
  void rowsOfADroppedRequestBlockNoLaterLoad() {
    storedValue = new byte[8 * ROW_BYTES];
    startLoad(new RowLoader(context), null, () -> {});
    runFor(2 * RowLoader.LONG_WAIT_NANOS);
    boolean[] isLoaded = {false};

    startLoad(new RowLoader(context), null, () -> isLoaded[0] = true);
    runReadyTasks();

    assertThat(isLoaded[0]).isTrue();
  }

  private void startLoad(RowLoader loader, byte[] continuation, Runnable onLoaded) {
    loader.load(
        List.of(new ShardRequest(0, new byte[0], new byte[0], continuation)),
        new Suspension.OnDisk(new CacheMissException.Get(new byte[1])),
        RowLoader.LONG_WAIT_NANOS,
        onLoaded,
        _ -> {});
  }

  private void runFor(long nanos) {
    boolean[] hasElapsed = {false};
    loop.schedule(nanos, () -> hasElapsed[0] = true);
    loop.runUntil(() -> hasElapsed[0]);
  }

  private void runReadyTasks() {
    runFor(DiskQueue.TICK_NANOS);
  }

  private void fillQueueOfReads() {
    ReplicaScope scope = context.loop();
    DiskQueue queue = scope.getBudgets().readLoads().point();
    scope.readDisk(queue, RowLoader.LONG_WAIT_NANOS, () -> true, _ -> {}, () -> {});
  }

  private Reply runPage(byte[] continuation) {
    return runPage(new RowLoader(context), continuation);
  }

  private Reply runPage(RowLoader loader, byte[] continuation) {
    ShardRequest work = new ShardRequest(0, new byte[0], new byte[0], continuation);
    List<Reply> refusals = new ArrayList<>();
    while (refusals.isEmpty()) {
      try {
        return loader.run(
            work, new DryRunView(new HistoryView(context.state().getVersions(), 0), () -> false));
      } catch (Suspension.OnDisk miss) {
        assertThat(++loadCount).as("loads").isLessThan(100);
        loader.load(List.of(work), miss, RowLoader.LONG_WAIT_NANOS, () -> {}, refusals::add);
        runReadyTasks();
      }
    }
    return refusals.getFirst();
  }

  private NodeContext createContext() {
    NodeBudgets budgets = NodeBudgets.create(1 << 20, 1, loop, new Counters());
    ShardState state =
        new ShardState(
            createColdEngine(),
            new RowCache(0),
            budgets.preparedWrites().openAccount(),
            new EntryDecoder(Long.MAX_VALUE, (_, _) -> {}));
    return new NodeContext(
        new ReplicaSpec("a-0", "a", 0, "node-a-0"),
        new ReplicaScope(loop, budgets, corruptions::add),
        /* clock= */ null,
        /* log= */ null,
        state,
        /* historyMemory= */ null,
        /* loggedOutcomeMemory= */ null,
        /* probeVisitMemory= */ null,
        /* transactionGrowth= */ null,
        new ProgramRunner(_ -> program),
        /* primaryQueue= */ null,
        /* limits= */ null,
        /* counters= */ null,
        /* startedVerified= */ true);
  }

  private Engine createColdEngine() {
    Engine engine = new MemoryEngine();
    return (Engine)
        Proxy.newProxyInstance(
            Engine.class.getClassLoader(),
            new Class<?>[] {Engine.class},
            (_, method, arguments) -> {
              if (failsReads) {
                throw new UncheckedIOException(new IOException("Too many open files"));
              }
              if (method.getName().equals("get")) {
                diskReadCount++;
                return storedValue;
              }
              return method.getName().equals("getMemoryTier")
                  ? new EmptyMemoryTier()
                  : method.invoke(engine, arguments);
            });
  }

  private static final class EmptyMemoryTier implements KeyValueReader {
    @Override
    public byte[] get(byte[] key) {
      throw new CacheMissException(new CacheMissException.Get(key));
    }

    @Override
    public Cursor scan(KeyRange range, boolean descending) {
      throw new CacheMissException(new CacheMissException.Scan(range, descending, 0));
    }
  }
}
