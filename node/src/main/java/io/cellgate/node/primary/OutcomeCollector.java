package io.cellgate.node.primary;

import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.Command;
import io.cellgate.node.state.LoggedOutcome;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Raises the shard's watermark, and deletes the outcomes below it that no participant needs. A
 * participant that finds no record there aborts, so a commit stays until each one's RESOLVE is
 * confirmed. No outcome waits for any other shard. See journal/outcome-collection.md.
 */
final class OutcomeCollector {
  private static final int MAX_IDS_PER_ENTRY = 4096;
  private static final int PASSES_PER_RETENTION = 4;

  private final NodeContext context;
  private final int shardCount;
  private final CommitParticipant commits;
  private final ResolveReports reports;
  private long nextPassPosition;
  private long lastEntryIndex;

  OutcomeCollector(
      NodeContext context, int shardCount, CommitParticipant commits, ResolveReports reports) {
    this.context = context;
    this.shardCount = shardCount;
    this.commits = commits;
    this.reports = reports;
  }

  void collectOutcomes() {
    long closedPosition = context.state().getClosedPosition();
    if (closedPosition < nextPassPosition
        || lastEntryIndex > context.state().getApplied().index()) {
      return;
    }
    long retentionNanos = context.limits().outcomeRetentionNanos();
    long watermark = closedPosition - retentionNanos;
    List<TransactionId> ids = new ArrayList<>();
    BitSet unconfirmedShards = new BitSet();
    for (LoggedOutcome outcome : context.state().getOutcomes().getLogged()) {
      if (!outcome.isBelow(watermark) || ids.size() == MAX_IDS_PER_ENTRY) {
        break;
      }
      if (context.state().isSealed(outcome.id())) {
        continue;
      }
      if (!outcome.isCommitted() || checkResolves(outcome, unconfirmedShards)) {
        ids.add(outcome.id());
      }
    }
    reports.markMissing(unconfirmedShards);
    reports.markMissingAfterOutage();
    if (!ids.isEmpty()) {
      lastEntryIndex = commits.expireOutcomes(new Command.ExpireOutcomes(watermark, ids));
    }
    if (ids.size() < MAX_IDS_PER_ENTRY) {
      nextPassPosition = closedPosition + retentionNanos / PASSES_PER_RETENTION;
    }
  }

  /**
   * Returns whether all RESOLVEs are confirmed, and adds the others to {@code unconfirmedShards}.
   */
  private boolean checkResolves(LoggedOutcome outcome, BitSet unconfirmedShards) {
    boolean isConfirmed = true;
    for (int shard : outcome.getPossibleParticipants(shardCount).toArray()) {
      if (shard != context.spec().shard() && !reports.confirmsResolve(shard, outcome)) {
        unconfirmedShards.set(shard);
        isConfirmed = false;
      }
    }
    return isConfirmed;
  }
}
