package io.cellgate.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.ShardState;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.transport.Connection;
import io.cellgate.transport.protocol.ReplicaReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Sends this replica's progress to the trackers that subscribe, and hears their clocks. */
final class ReplicaReporter {
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  /** Above the minimum by one batch interval, so that a busy replica reports without a timer. */
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(45);

  /** Without progress, a report is repeated after this long to show that the replica is running. */
  private static final long LIVENESS_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private final NodeContext context;
  private final BooleanSupplier isReadable;
  private final List<Connection> trackers = new ArrayList<>();
  private long lastReportNanoTime;
  private ReplicaReport lastReport = ReplicaReport.DOWN;
  private @Nullable Cancellable delayedReport;

  ReplicaReporter(NodeContext context, BooleanSupplier isReadable) {
    this.context = context;
    this.isReadable = isReadable;
    this.lastReportNanoTime = context.loop().nanoTime();
  }

  Connection.Handler accept(Connection tracker) {
    trackers.add(tracker);
    return new Connection.Handler() {
      @Override
      public void onMessage(ByteReader message) {
        context.clock().observe(message.readLong());
      }

      @Override
      public void onClose() {
        trackers.remove(tracker);
      }
    };
  }

  void reportProgress() {
    long elapsedNanos = context.loop().nanoTime() - lastReportNanoTime;
    if (elapsedNanos >= MIN_INTERVAL_NANOS) {
      sendReport(false);
    } else if (delayedReport == null) {
      delayedReport =
          context.loop().schedule(MAX_DELAY_NANOS - elapsedNanos, () -> sendReport(false));
    }
  }

  void reportIfUnresponsive() {
    if (context.loop().nanoTime() - lastReportNanoTime >= LIVENESS_INTERVAL_NANOS) {
      sendReport(true);
    }
  }

  private void sendReport(boolean toAllTrackers) {
    lastReportNanoTime = context.loop().nanoTime();
    if (delayedReport != null) {
      delayedReport.cancel();
      delayedReport = null;
    }
    ShardState state = context.state();
    ReplicaReport report =
        new ReplicaReport(
            isReadable.getAsBoolean(),
            context.log().getTerm(),
            context.log().getPrimaryIndex(),
            state.getClosedPosition(),
            state.getResolvedPosition(),
            RecoveryEpoch.fromTerm(state.getApplied().term()));
    boolean onlyProgress =
        !toAllTrackers
            && report.readable() == lastReport.readable()
            && report.term() == lastReport.term()
            && report.recoveryEpoch() == lastReport.recoveryEpoch()
            && report.primaryIndex() == lastReport.primaryIndex();
    lastReport = report;
    // Every router hears both trackers, so they take turns at relaying progress.
    Collections.rotate(trackers, 1);
    for (Connection tracker : trackers) {
      if (tracker.isWritable()) {
        tracker.send(writer -> report.writeTo(writer.writeLong(context.clock().getPosition())));
        if (onlyProgress) {
          return;
        }
      }
    }
  }
}
