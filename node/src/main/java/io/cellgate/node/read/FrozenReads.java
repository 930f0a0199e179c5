package io.cellgate.node.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.topology.NodeSpec;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.service.ProgramRunner;
import io.cellgate.storage.Checkpoint;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.storage.StateChunk;
import io.cellgate.transport.Network;
import io.cellgate.transport.protocol.FrozenCutStatus;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Stream;

/** Serves the requests that name a frozen cut, from routers, exports and other copies. */
public final class FrozenReads {
  private static final int MAX_CONCURRENT_SCANS = 4;

  /** A copy whose applied position trails its committed one by this much has no time to spare. */
  private static final long MAX_APPLY_LAG_NANOS = MILLISECONDS.toNanos(250);

  private final NodeContext context;
  private final FrozenCuts cuts;
  private final ReadService reads;
  private final LongAdder scannedPages;
  private final LongAdder yieldedPages;
  private final PeerLinks links;
  private final HolderMonitor holders;
  private final CutReceiver receiver;
  private int scanCount;

  public FrozenReads(
      NodeContext context,
      FrozenCuts cuts,
      ReadService reads,
      Engine engine,
      List<NodeSpec> copies,
      Network network) {
    this.context = context;
    this.cuts = cuts;
    this.reads = reads;
    this.scannedPages = context.counters().getCounter("node_export_pages_total");
    this.yieldedPages = context.counters().getCounter("node_export_pages_yielded_total");
    this.links = new PeerLinks(context, copies, network);
    this.holders = new HolderMonitor(context, cuts, copies, links);
    this.receiver = new CutReceiver(context, engine, cuts, links, this::isBusy);
  }

  /** Returns the cuts that this copy holds, and the one that it is receiving. */
  public List<FrozenCutStatus> getStatuses() {
    return Stream.concat(cuts.getStatuses().stream(), receiver.findStatus().stream()).toList();
  }

  public void runMaintenance(boolean primary) {
    cuts.runMaintenance();
    receiver.runMaintenance();
    holders.runMaintenance(() -> listCuts(primary));
    if (receiver.findStatus().isEmpty() && cuts.getReplicatedCuts().isEmpty()) {
      links.closeConnections();
    }
  }

  public void handle(Call call, Request.ForFrozenCut request, boolean primary) {
    switch (request) {
      case Request.ReadFrozen read ->
          reads.getQueue().submit(call, true, () -> readPage(call, read));
      case Request.ScanFrozen scan -> scanPage(call, scan, primary);
      case Request.MeasureFrozen measure ->
          readCheckpoint(
              call,
              measure.frozenId(),
              checkpoint -> new Reply.Size(checkpoint.estimateBytes(measure.range())));
      case Request.RenewFrozen renewal -> {
        cuts.renew(renewal);
        call.reply(listCuts(primary));
      }
      case Request.ListFrozen _ -> call.reply(listCuts(primary));
      case Request.OfferFrozen offer -> receiver.handleOffer(call, offer);
      case Request.ReadFrozenChunk read -> readChunk(call, read);
    }
  }

  private Reply.FrozenList listCuts(boolean primary) {
    return new Reply.FrozenList(primary, reads.isReadable(), getStatuses());
  }

  private void readChunk(Call call, Request.ReadFrozenChunk request) {
    if (request.yields() && isBusy()) {
      refuseScan(call);
      return;
    }
    KeyRange range = new KeyRange(request.startKey(), HeldCut.DATA_KEYS.end());
    int chunkBytes = context.limits().cutChunkBytes();
    readCheckpoint(
        call,
        request.frozenId(),
        checkpoint -> new Reply.Chunk(StateChunk.readChunk(checkpoint, range, chunkBytes).bytes()));
  }

  private void readPage(Call call, Request.ReadFrozen request) {
    HeldCut cut = cuts.findOrFail(request.frozenId(), call);
    if (cut != null) {
      try {
        reads.sendRows(call, context.programs().run(request.work(), new ReadOnlyView(cut.view)));
      } catch (EngineCorruptedException e) {
        failDamagedCut(call, cut);
      }
    }
  }

  private void scanPage(Call call, Request.ScanFrozen request, boolean primary) {
    if (receiver.findStatus().filter(cut -> cut.id() == request.frozenId()).isPresent()) {
      call.fail(
          ClusterError.OVERLOADED,
          "Refused: copy " + context.spec().id() + " is still receiving the frozen cut");
    } else if (cuts.findOrFail(request.frozenId(), call) == null) {
      return;
    } else if (primary) {
      call.fail(
          ClusterError.NOT_FRESH,
          "Refused: copy " + context.spec().id() + " is a primary, which serves no export");
    } else if (request.yields() && isBusy()) {
      yieldedPages.increment();
      refuseScan(call);
    } else {
      ProgramRunner programs = context.programs().createWithEmptyCache();
      readCheckpoint(
          call,
          request.frozenId(),
          checkpoint -> {
            scannedPages.increment();
            return programs.run(request.work(), new ReadOnlyView(checkpoint));
          });
    }
  }

  private boolean isBusy() {
    return reads.getQueue().hasBacklog()
        || context.log().getCommitted().position() - context.state().getClosedPosition()
            > MAX_APPLY_LAG_NANOS;
  }

  /** Answers {@code call} with the result of {@code read}, which runs off the event loop. */
  private void readCheckpoint(Call call, long frozenId, Function<Checkpoint, Reply> read) {
    HeldCut cut = cuts.findOrFail(frozenId, call);
    if (cut == null) {
      return;
    }
    if (!(cut.view instanceof Checkpoint checkpoint) || scanCount >= MAX_CONCURRENT_SCANS) {
      refuseScan(call);
      return;
    }
    scanCount++;
    cuts.<Optional<Reply>>runInBackground(
        cut,
        () -> {
          try {
            return Optional.of(read.apply(checkpoint));
          } catch (EngineCorruptedException | UncheckedIOException _) {
            return Optional.empty();
          }
        },
        reply -> {
          scanCount--;
          reply.ifPresentOrElse(call::reply, () -> failDamagedCut(call, cut));
        });
  }

  private void refuseScan(Call call) {
    call.fail(ClusterError.OVERLOADED, "Refused: copy " + context.spec().id() + " is busy");
  }

  private void failDamagedCut(Call call, HeldCut cut) {
    cuts.release(cut, "its files are damaged");
    cuts.findOrFail(cut.getId(), call);
  }
}
