package io.cellgate.node.read;

import static java.util.Objects.requireNonNull;

import io.cellgate.node.service.Call;
import io.cellgate.node.service.NodeContext;
import io.cellgate.storage.Checkpoint;
import io.cellgate.transport.protocol.PendingCutName;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces the {@link PendingCutName} of a cut by its name, on disk and then in the lists. */
final class CutPublisher {
  private static final Logger LOGGER = LoggerFactory.getLogger(CutPublisher.class);

  private final NodeContext context;
  private final RetainedSnapshots cuts;

  /** Has the cuts whose name is being written. */
  private final Map<RetainedSnapshot, List<Call>> waitingCallsByCut = new HashMap<>();

  CutPublisher(NodeContext context, RetainedSnapshots cuts) {
    this.context = context;
    this.cuts = cuts;
  }

  void publishCut(Call call, long snapshotId) {
    RetainedSnapshot cut = cuts.findOrFail(snapshotId, call);
    if (cut != null && cut.isPending() && cut.view instanceof Checkpoint checkpoint) {
      startWrite(cut, checkpoint).add(call);
    } else if (cut != null) {
      sendReply(call, cut);
    }
  }

  /** Publishes the cuts that a peer's {@code list} has with their names. */
  void adoptNames(Reply.SnapshotList list) {
    for (RetainedSnapshotStatus status : list.cuts()) {
      RetainedSnapshot cut = cuts.findCut(status.id());
      if (cut != null
          && cut.isPending()
          && !PendingCutName.hasSuffix(status.owner())
          && cut.view instanceof Checkpoint checkpoint) {
        var _ = startWrite(cut, checkpoint);
      }
    }
  }

  /** Returns the calls that wait for the write, which may already be running. */
  private List<Call> startWrite(RetainedSnapshot cut, Checkpoint checkpoint) {
    List<Call> waitingCalls = waitingCallsByCut.get(cut);
    if (waitingCalls != null) {
      return waitingCalls;
    }
    List<Call> calls = new ArrayList<>();
    waitingCallsByCut.put(cut, calls);
    Runnable releaseView = cuts.retainView(cut);
    context
        .loop()
        .executeBlocking(
            () -> tryStoreName(cut, checkpoint),
            isStored -> {
              releaseView.run();
              if (isStored) {
                cut.retention = cut.retention.asPublished();
              }
              requireNonNull(waitingCallsByCut.remove(cut)).forEach(call -> sendReply(call, cut));
            });
    return calls;
  }

  private static boolean tryStoreName(RetainedSnapshot cut, Checkpoint checkpoint) {
    try {
      cut.storeName(checkpoint);
      return true;
    } catch (UncheckedIOException e) {
      LOGGER.warn("Cannot store the name of the cut {}", cut.retention.owner(), e);
      return false;
    }
  }

  private void sendReply(Call call, RetainedSnapshot cut) {
    if (cuts.findOrFail(cut.getId(), call) == null) {
      return;
    }
    if (cut.isPending() || !cut.isDurable()) {
      cuts.failCall(call, "its name is not stored on the disk");
    } else {
      call.reply(new Reply.Reached(cut.logIndex, cut.recoveryEpoch));
    }
  }
}
