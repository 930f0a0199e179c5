package io.cellgate.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.ShardState;
import io.cellgate.transport.Connection;
import io.cellgate.transport.protocol.CopyReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Sends this copy's progress to the trackers that subscribe, and hears the cluster's from them. */
final class CopyReporter {
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(15);

  /** A report is repeated this often without progress, as a sign of life. */
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(80);

  private final NodeContext context;
  private final BooleanSupplier isReadable;
  private final List<Connection> trackers = new ArrayList<>();
  private long lastReportNanoTime;
  private boolean scheduled;
  private long resolvedEverywhere;

  CopyReporter(NodeContext context, BooleanSupplier isReadable) {
    this.context = context;
    this.isReadable = isReadable;
    this.lastReportNanoTime = context.loop().nanoTime();
  }

  /** Returns a position at or below which no shard has anything in doubt. */
  long getResolvedEverywhere() {
    return resolvedEverywhere;
  }

  Connection.Handler accept(Connection tracker) {
    trackers.add(tracker);
    return new Connection.Handler() {
      @Override
      public void onMessage(ByteReader message) {
        context.clock().observe(message.readLong());
        resolvedEverywhere = Math.max(resolvedEverywhere, message.readLong());
      }

      @Override
      public void onClose() {
        trackers.remove(tracker);
      }
    };
  }

  void reportProgress() {
    if (scheduled) {
      return;
    }
    long delayNanos = lastReportNanoTime + MIN_INTERVAL_NANOS - context.loop().nanoTime();
    if (delayNanos <= 0) {
      sendReport();
      return;
    }
    scheduled = true;
    context
        .loop()
        .schedule(
            delayNanos,
            () -> {
              scheduled = false;
              sendReport();
            });
  }

  void reportIfSilent() {
    if (context.loop().nanoTime() - lastReportNanoTime >= MAX_INTERVAL_NANOS) {
      sendReport();
    }
  }

  private void sendReport() {
    lastReportNanoTime = context.loop().nanoTime();
    ShardState state = context.state();
    CopyReport report =
        new CopyReport(
            isReadable.getAsBoolean(),
            context.log().getTerm(),
            context.log().getPrimaryIndex(),
            state.getClosedPosition(),
            state.getResolvedPosition());
    for (Connection tracker : trackers) {
      if (tracker.isWritable()) {
        tracker.send(writer -> report.writeTo(writer.writeLong(context.clock().getPosition())));
      }
    }
  }
}
