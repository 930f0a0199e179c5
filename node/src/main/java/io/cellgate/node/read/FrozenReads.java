package io.cellgate.node.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.service.ProgramRunner;
import io.cellgate.storage.Checkpoint;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** Serves the requests that name a frozen cut. */
public final class FrozenReads {
  private static final int MAX_CONCURRENT_SCANS = 4;

  /** A copy whose applied position trails its committed one by this much has no time to spare. */
  private static final long MAX_APPLY_LAG_NANOS = MILLISECONDS.toNanos(250);

  private final NodeContext context;
  private final FrozenCuts cuts;
  private final ReadService reads;
  private final LongAdder scannedPages;
  private final LongAdder yieldedPages;
  private int scanCount;

  public FrozenReads(NodeContext context, FrozenCuts cuts, ReadService reads) {
    this.context = context;
    this.cuts = cuts;
    this.reads = reads;
    this.scannedPages = context.counters().getCounter("node_export_pages_total");
    this.yieldedPages = context.counters().getCounter("node_export_pages_yielded_total");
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
      case Request.RenewFrozen renewal -> cuts.renew(renewal);
      case Request.ListFrozen _ ->
          call.reply(new Reply.FrozenList(primary, reads.isReadable(), cuts.getStatuses()));
    }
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
    if (primary) {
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
          } catch (EngineCorruptedException _) {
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
