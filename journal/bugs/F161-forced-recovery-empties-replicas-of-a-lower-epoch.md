# F161: With recovery epochs out of order, force-recovery empties the current replicas

Verdict: fixed. Test: `RecoveryPlanTest.historyInALowerRecoveryEpochConflictsWithAVerifiedSource`

Found by a model tester of the fix of F140; it is older than that fix. A shard was recovered by force without one site, in epoch 307. All processes stopped, and it was recovered from that site and an empty disk, in epoch 80.
One of those three crashed, and two verified replicas of the first recovery returned. `force-recovery --accept-data-loss` said that the two current replicas "missed an earlier forced recovery", and emptied them.
The 20 rows that were acknowledged after the second recovery were lost, and 20 discarded ones returned.

**Cause.** F137 exempted from its refusal every log in a lower epoch than the newest, verified one. That assumes that a later recovery has a higher epoch, which is false after all processes have stopped (F140).

**Fix.** The exception applies only to a log in epoch 0, which has had no forced recovery. For any other, the newest log must have its commits, or the command changes nothing and names both ways out.
On real processes, the command refused, and kept all 20 rows once the two returning nodes were emptied. The case of F124 still needs only the command.

**Rejected by argument.** Keeping the exception for an epoch that the newest log has passed through: the status has only the last term of each log, so that changes a message.

**Cost.** If replicas with extra commits had one forced recovery and missed the next, the operator must stop or empty them, even if the epochs are in order.

**The exception for epoch 0 had the same fault**, by reading. After a shard is restored to a time before its first forced recovery, epoch 0 is the more recent history.
It is deleted, so the case of F124 now also needs the operator to empty the replicas that missed the recovery (`RecoveryPlanTest.historyWithoutAForcedRecoveryConflictsWithAnySource`).
The command no longer matches the text of a note either: `ReplicationStatus` has a `HistoryComparison` for each peer.
