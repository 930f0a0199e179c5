package io.cellgate.node.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.ErrorCode;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import io.cellgate.node.state.Suspension;
import io.cellgate.storage.CacheMissException;
import io.cellgate.storage.LoadedRows;
import io.cellgate.storage.VersionStore;
import io.cellgate.transport.protocol.Reply;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the programs of one request, and loads what they miss in memory off the event loop. See
 * journal/disk-reads.md.
 */
public final class RowLoader {
  /** How long a read may queue for the disk if it is cheap to send it elsewhere. */
  public static final long SHORT_WAIT_NANOS = MILLISECONDS.toNanos(40);

  public static final long LONG_WAIT_NANOS = SECONDS.toNanos(2);

  /** Enough for a table's guard, a unique index entry and its row. */
  private static final int MAX_SINGLE_KEY_LOADS = 3;

  private static final long MAX_TOTAL_NANOS = SECONDS.toNanos(30);

  /** A dry run ends once it has added this much, which is about the rows of a page. */
  private static final int MAX_DRY_RUN_BYTES = 8 << 20;

  /** Enough for a page that joins several of the largest rows. */
  private static final int MAX_LOADED_BYTES = 96 << 20;

  /** An error of the statement, like that for too many computed values. */
  private static final ErrorCode PAGE_TOO_LARGE =
      new ErrorCode() {
        @Override
        public int getCode() {
          return 3170;
        }

        @Override
        public String getSqlState() {
          return "HY000";
        }
      };

  private final NodeContext context;
  private final DiskQueues queues;

  /** Null while another thread has them. */
  private @Nullable LoadedRows rows;

  private int loadCount;
  private long totalNanos;

  /** Creates the loader of a read at a cut. */
  public RowLoader(NodeContext context) {
    this(context, context.loop().getBudgets().readLoads());
  }

  private RowLoader(NodeContext context, DiskQueues queues) {
    this.context = context;
    this.queues = queues;
  }

  /** Returns the loader of a request of a read-write transaction. */
  public static RowLoader createForTransaction(NodeContext context) {
    return new RowLoader(context, context.loop().getBudgets().transactionLoads());
  }

  /** Does {@link ProgramRunner#run} with the rows that were loaded. */
  public Reply run(ShardRequest work, ShardView view) {
    VersionStore versions = context.state().getVersions();
    if (rows == null || !versions.useLoadedRows(rows)) {
      discardRows();
      return context.programs().run(work, view);
    }
    long loadedBytes = rows.getMemoryBytes();
    try {
      return context.programs().run(work, view);
    } catch (Suspension.OnDisk miss) {
      if (loadedBytes < MAX_LOADED_BYTES) {
        throw miss;
      }
      discardRows();
      return new Reply.Failed(
          PAGE_TOO_LARGE,
          "The statement reads more than %d bytes of rows at once".formatted(MAX_LOADED_BYTES));
    } catch (Suspension other) {
      if (!queues.memory().tryChargeWaiting(this, loadedBytes)) {
        discardRows();
      }
      throw other;
    } finally {
      versions.dropLoadedRows();
    }
  }

  /**
   * Returns whether {@link #load} would read only the key of {@code miss}. A later page of a
   * program reads many keys.
   */
  public boolean isSingleKeyLoad(List<ShardRequest> works, Suspension.OnDisk miss) {
    return miss.getRead() instanceof CacheMissException.Get
        && loadCount < MAX_SINGLE_KEY_LOADS
        && works.stream().allMatch(work -> work.continuation() == null);
  }

  /**
   * Loads what {@code miss} lacks. For a scan, or after several keys, it first runs {@code works}
   * on the engine's older state. That reads nearly all that they need, in one round.
   */
  public void load(
      List<ShardRequest> works,
      Suspension.OnDisk miss,
      long maxWaitNanos,
      Runnable onLoaded,
      Consumer<Reply> onRefused) {
    ReplicaScope scope = context.loop();
    Consumer<Reply> onFailure =
        reply -> {
          discardRows();
          onRefused.accept(reply);
        };
    Runnable refusal = () -> onFailure.accept(createRefusal(context));
    LoadedRows target = rows == null ? context.state().getVersions().createLoadedRows() : rows;
    long earlierBytes = target.getMemoryBytes();
    if (totalNanos > MAX_TOTAL_NANOS || !queues.memory().tryChargeWaiting(this, earlierBytes)) {
      scope.execute(refusal);
      return;
    }
    ProgramRunner dryRunner = isSingleKeyLoad(works, miss) ? null : context.programs();
    TimedReader timedRows = new TimedReader(target, scope::nanoTime);
    long startNanoTime = scope.nanoTime();
    rows = null;
    loadCount++;
    scope.readDisk(
        dryRunner == null ? queues.point() : queues.bulk(),
        maxWaitNanos,
        () -> {
          if (dryRunner != null) {
            DryRunView view =
                new DryRunView(
                    timedRows, () -> target.getMemoryBytes() - earlierBytes >= MAX_DRY_RUN_BYTES);
            works.forEach(work -> dryRunner.runWithoutResult(work, view));
          }
          return loadMiss(target, miss);
        },
        timedRows::getSlowestReadNanos,
        failure -> {
          rows = target;
          queues.memory().chargeRunnable(this, target.getMemoryBytes());
          totalNanos += scope.nanoTime() - startNanoTime;
          failure.ifPresentOrElse(onFailure, onLoaded);
        },
        refusal);
  }

  /** Runs off the event loop. Returns the reply for an I/O error that leaves the files intact. */
  private Optional<Reply> loadMiss(LoadedRows target, Suspension.OnDisk miss) {
    try {
      target.load(miss.getRead());
      return Optional.empty();
    } catch (UncheckedIOException e) {
      return Optional.of(ProgramRunner.refuseRead(context.spec().shard(), e));
    }
  }

  /** Frees the rows, when the request ends and before a wait that can be long. */
  public void discardRows() {
    rows = null;
    queues.memory().release(this);
  }

  /** Returns {@code call} with a reply that also frees the rows. */
  public Call discardRowsOnReply(Call call) {
    return new Call(
        call.connection(),
        call.requestId(),
        call.clock(),
        () -> {
          discardRows();
          call.onAnswered().run();
        });
  }

  /** Frees the rows between two pages or parts, unless they are few enough to keep for the next. */
  public void discardLargeRows() {
    if (rows != null && rows.getMemoryBytes() >= MAX_DRY_RUN_BYTES) {
      discardRows();
    }
  }

  public static Reply createRefusal(NodeContext context) {
    return new Reply.Failed(
        ClusterError.OVERLOADED,
        "Refused: the disk of node " + context.spec().nodeId() + " is overloaded");
  }
}
