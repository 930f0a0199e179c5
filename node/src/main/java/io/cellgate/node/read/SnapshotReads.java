package io.cellgate.node.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.topology.Topology;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.service.ProgramRunner;
import io.cellgate.node.service.ReplicaScope;
import io.cellgate.node.service.RowLoader;
import io.cellgate.node.state.Suspension;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.copy.FileSetId;
import io.cellgate.replication.health.BackgroundThrottle;
import io.cellgate.storage.Checkpoint;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.storage.HistoryView;
import io.cellgate.transport.Network;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.SnapshotRequest;
import io.cellgate.transport.protocol.VoterSets;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the requests that name a retained snapshot, from routers, exports and other replicas. */
public final class SnapshotReads {
  private static final int MAX_CONCURRENT_SCANS = 4;
  static final String CORRUPTION_REASON = "its files are corrupted";

  /** A replica that applies this far behind gets no reads, so the throttle sees no congestion. */
  private static final long MAX_APPLY_LAG_NANOS = MILLISECONDS.toNanos(250);

  /** A scan runs beside the event loop, so its time counts for only this fraction. */
  private static final int SCAN_COST_DIVISOR = 4;

  /** One stalled read must not delay the node's other scans for long. */
  private static final long MAX_SCAN_COST_NANOS = MILLISECONDS.toNanos(10);

  /** Long, since few replicas hold the snapshot, and its scan may have sent rows already. */
  private static final long MAX_PAGE_WAIT_NANOS = SECONDS.toNanos(30);

  private final NodeContext context;
  private final RetainedSnapshots cuts;
  private final ReadService reads;
  private final LongAdder scannedPages;
  private final BackgroundThrottle throttle;
  private final PeerReadLinks links;
  private final CutRecorder recorder;
  private final CutPublisher publisher;
  private final HolderMonitor holders;
  private final RetainedSnapshotReceiver receiver;
  private int scanCount;

  /** The cost of the last scan, which is the estimate for the next. */
  private volatile long scanCostNanos = MILLISECONDS.toNanos(1);

  /** Whether this replica has been current since its start, and so applied any earlier recovery. */
  private boolean hasCaughtUp;

  public SnapshotReads(
      NodeContext context,
      RetainedSnapshots cuts,
      ReadService reads,
      Engine engine,
      Network network,
      Supplier<Topology> topology) {
    this.context = context;
    this.cuts = cuts;
    this.reads = reads;
    this.scannedPages = context.counters().getCounter("node_export_pages_total");
    this.throttle = context.log().getBackgroundThrottle();
    this.links = new PeerReadLinks(context, network);
    this.recorder = new CutRecorder(context, cuts);
    this.publisher = new CutPublisher(context, cuts);
    this.holders = new HolderMonitor(context, topology, cuts, links, recorder, publisher);
    this.receiver = new RetainedSnapshotReceiver(context, engine, cuts);
    context
        .log()
        .getCopyService()
        .setProvider(
            FileSetId.Kind.RETAINED_SNAPSHOT, new RetainedSnapshotFiles(cuts, this::canServeCuts));
  }

  /** Returns the cuts that this replica holds, and the one that it is receiving. */
  public List<RetainedSnapshotStatus> getStatuses() {
    return Stream.concat(cuts.getStatuses().stream(), receiver.findStatus().stream()).toList();
  }

  public void runMaintenance(boolean primary) {
    hasCaughtUp = hasCaughtUp || reads.isReadable();
    cuts.runMaintenance();
    receiver.runMaintenance();
    recorder.runMaintenance(primary);
    holders.runMaintenance(primary, () -> listCuts(primary));
    if (receiver.findStatus().isEmpty() && holders.isIdle()) {
      links.closeConnections();
    }
  }

  /** Returns whether this replica has no cut to hold, receive or watch. */
  public boolean isIdle() {
    return hasCaughtUp && cuts.isEmpty() && receiver.findStatus().isEmpty() && holders.isIdle();
  }

  /**
   * Returns whether the learner of that configuration has the cuts of the replica that it replaces.
   */
  public boolean permitsPromotion(long configurationVersion) {
    return holders.permitsPromotion(configurationVersion);
  }

  public void handle(Call call, SnapshotRequest request, boolean primary) {
    switch (request) {
      case SnapshotRequest.ReadSnapshot read -> {
        RowLoader loader = new RowLoader(context);
        enqueuePage(loader.discardRowsOnReply(call), read, loader);
      }
      case SnapshotRequest.ScanSnapshot scan ->
          runInTurn(scan.lowPriority(), () -> scanPage(call, scan, primary, null));
      case SnapshotRequest.ScanChanges changes ->
          runInTurn(changes.scan().lowPriority(), () -> scanChanges(call, changes, primary));
      case SnapshotRequest.MeasureSnapshot measure ->
          readCheckpoint(
              call,
              measure.snapshotId(),
              checkpoint -> new Reply.Size(checkpoint.estimateBytes(measure.range())));
      case SnapshotRequest.RenewSnapshot renewal -> {
        cuts.renew(renewal);
        if (call.requestId() != NodeLink.ONE_WAY) {
          call.reply(listCuts(primary));
        }
      }
      case SnapshotRequest.PublishSnapshot(long snapshotId) ->
          publisher.publishCut(call, snapshotId);
      case SnapshotRequest.ListSnapshots _ -> call.reply(listCuts(primary));
      case SnapshotRequest.OfferSnapshot offer -> {
        if (primary) {
          recorder.recordOffer(offer);
        }
        receiver.handleOffer(call, offer);
      }
    }
  }

  private void runInTurn(boolean lowPriority, Runnable scan) {
    if (lowPriority) {
      throttle.getSnapshotScans().submit(scanCostNanos, context.loop().guardTask(scan));
    } else {
      scan.run();
    }
  }

  private void scanChanges(Call call, SnapshotRequest.ScanChanges request, boolean primary) {
    RetainedSnapshot older = findServableCut(request.sinceId(), call);
    if (older != null) {
      scanPage(call, request.scan(), primary, older);
    }
  }

  private Reply.SnapshotList listCuts(boolean primary) {
    return new Reply.SnapshotList(
        primary,
        reads.isReadable(),
        context.log().canServeReads() || context.log().isVotingSpare(),
        RecoveryEpoch.fromTerm(context.log().getLastAppended().term()),
        getStatuses(),
        cuts.getEndedCuts(),
        getVoterSets());
  }

  private VoterSets getVoterSets() {
    ShardConfiguration configuration = context.log().getConfiguration();
    return new VoterSets(
        configuration.version(),
        configuration.isJoint()
            ? List.of(configuration.voters(), configuration.getTargetVoters())
            : List.of(configuration.voters()));
  }

  /**
   * Like {@link RetainedSnapshots#findOrFail}, but refuses a cut that a forced recovery may have
   * invalidated while this replica was stopped. The caller can retry.
   */
  private @Nullable RetainedSnapshot findServableCut(long snapshotId, Call call) {
    RetainedSnapshot cut = cuts.findOrFail(snapshotId, call);
    if (cut != null && !canServeCuts()) {
      call.fail(
          ClusterError.NOT_FRESH,
          "Refused: replica " + context.spec().id() + " has not caught up since its start");
      return null;
    }
    return cut;
  }

  /**
   * A retired replica can never catch up, and may have the last copy of a cut. If a forced recovery
   * has invalidated that cut, its reader or receiver sees that from the cut's recovery epoch.
   */
  private boolean canServeCuts() {
    return hasCaughtUp || reads.isReadable() || holders.isRetired();
  }

  private void enqueuePage(Call call, SnapshotRequest.ReadSnapshot request, RowLoader loader) {
    reads
        .getQueue()
        .submitLaterPage(call, context.loop().guardTask(() -> readPage(call, request, loader)));
  }

  private void readPage(Call call, SnapshotRequest.ReadSnapshot request, RowLoader loader) {
    RetainedSnapshot cut = findServableCut(request.snapshotId(), call);
    if (cut != null && cut.view instanceof HistoryView history) {
      try {
        sendPage(call, cut, loader.run(request.work(), new ReadOnlyView(history)));
      } catch (Suspension.OnDisk miss) {
        loader.load(
            List.of(request.work()),
            miss,
            MAX_PAGE_WAIT_NANOS,
            () -> enqueuePage(call, request, loader),
            call::reply);
      }
    } else if (cut != null) {
      try {
        ReadOnlyView view = new ReadOnlyView(cut.view.getMemoryTier());
        sendPage(call, cut, context.programs().run(request.work(), view));
      } catch (Suspension.OnDisk _) {
        readPageFromDisk(call, cut, request.work());
      } catch (EngineCorruptedException e) {
        failCorruptedCut(call, cut);
      }
    }
  }

  /** The router compares the page's recovery epoch with the newest that any replica reports. */
  private void sendPage(Call call, RetainedSnapshot cut, Reply reply) {
    reads.sendRows(
        call,
        reply instanceof Reply.Rows rows
            ? new Reply.Rows(rows.page(), new Reply.ReadSet(new int[0], cut.recoveryEpoch))
            : reply);
  }

  /** A retained snapshot never changes, so the whole program runs off the event loop. */
  private void readPageFromDisk(Call call, RetainedSnapshot cut, ShardRequest work) {
    ProgramRunner programs = context.programs();
    ReadOnlyView view = new ReadOnlyView(cut.view);
    Runnable releaseView = cuts.retainView(cut);
    ReplicaScope scope = context.loop();
    scope.readDisk(
        scope.getBudgets().readLoads().bulk(),
        MAX_PAGE_WAIT_NANOS,
        () -> tryRead(() -> programs.run(work, view)),
        reply -> {
          releaseView.run();
          reply.ifPresentOrElse(
              rows -> sendPage(call, cut, rows), () -> failCorruptedCut(call, cut));
        },
        () -> {
          releaseView.run();
          call.reply(RowLoader.createRefusal(context));
        });
  }

  /** Returns nothing if the snapshot's files are corrupted. */
  private Optional<Reply> tryRead(Supplier<Reply> read) {
    try {
      return Optional.of(read.get());
    } catch (EngineCorruptedException _) {
      return Optional.empty();
    } catch (UncheckedIOException e) {
      return Optional.of(ProgramRunner.refuseRead(context.spec().shard(), e));
    }
  }

  /** Scans the changes since {@code older}, unless that is null. */
  private void scanPage(
      Call call,
      SnapshotRequest.ScanSnapshot request,
      boolean primary,
      @Nullable RetainedSnapshot older) {
    if (receiver.findStatus().filter(cut -> cut.id() == request.snapshotId()).isPresent()) {
      call.fail(
          ClusterError.OVERLOADED,
          "Refused: replica " + context.spec().id() + " is still receiving the retained snapshot");
    } else if (findServableCut(request.snapshotId(), call) == null) {
      return;
    } else if (primary) {
      call.fail(
          ClusterError.NOT_FRESH,
          "Refused: replica " + context.spec().id() + " is a primary, which serves no export");
    } else if (request.lowPriority() && hasApplyLag()) {
      refuseScan(call);
    } else {
      ProgramRunner programs = context.programs();
      KeyValueReader olderView = older == null ? null : older.view;
      readCheckpoints(
          call,
          request.snapshotId(),
          older,
          checkpoint -> {
            scannedPages.increment();
            context
                .counters()
                .getCounter(
                    "node_replica_export_pages_total{shard=\"" + context.spec().shard() + "\"}")
                .increment();
            return programs.run(
                request.work(),
                new ReadOnlyView(
                    older == null
                        ? checkpoint
                        : new DifferenceReader(
                            older.getId(), requireNonNull(olderView), checkpoint)));
          });
    }
  }

  private boolean hasApplyLag() {
    return context.log().getCommitted().position() - context.state().getClosedPosition()
        > MAX_APPLY_LAG_NANOS;
  }

  /** Answers {@code call} with the result of {@code read}, which runs off the event loop. */
  private void readCheckpoint(Call call, long snapshotId, Function<Checkpoint, Reply> read) {
    readCheckpoints(call, snapshotId, null, read);
  }

  /** Also keeps the checkpoint of {@code older} open for {@code read}. */
  private void readCheckpoints(
      Call call,
      long snapshotId,
      @Nullable RetainedSnapshot older,
      Function<Checkpoint, Reply> read) {
    RetainedSnapshot cut = cuts.findOrFail(snapshotId, call);
    if (cut == null) {
      return;
    }

    if (!(cut.view instanceof Checkpoint checkpoint)
        || (older != null && !older.isDurable())
        || scanCount >= MAX_CONCURRENT_SCANS) {
      refuseScan(call);
      return;
    }
    scanCount++;
    Runnable releaseOlder = older == null ? () -> {} : cuts.retainView(older);
    cuts.runScan(
        cut,
        () -> {
          long startNanoTime = context.loop().nanoTime();
          Optional<Reply> reply = tryRead(() -> read.apply(checkpoint));
          long elapsedNanos = context.loop().nanoTime() - startNanoTime;
          scanCostNanos = Math.min(elapsedNanos / SCAN_COST_DIVISOR, MAX_SCAN_COST_NANOS);
          return reply;
        },
        reply -> {
          scanCount--;
          releaseOlder.run();
          if (reply.isEmpty() && older != null) {
            // The error does not tell which checkpoint it is from. Other holders replace both.
            cuts.release(older, CORRUPTION_REASON);
          }
          reply.ifPresentOrElse(call::reply, () -> failCorruptedCut(call, cut));
        });
  }

  private void refuseScan(Call call) {
    call.fail(ClusterError.OVERLOADED, "Refused: replica " + context.spec().id() + " is busy");
  }

  private void failCorruptedCut(Call call, RetainedSnapshot cut) {
    cuts.release(cut, CORRUPTION_REASON);
    cuts.findOrFail(cut.getId(), call);
  }
}
