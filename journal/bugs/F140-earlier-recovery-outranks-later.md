# F140: Nodes of an earlier forced recovery erase the three verified replicas of a later one

Verdict: fixed. Test: `AbandonedHistoryTest.recoveredReplicasKeepTheirCommitsAgainstAHigherEpochOfAnEarlierRecovery`

Found by a model tester of the operator's commands; a regression of F124. A shard was recovered by force without one site. All processes stopped, and it was recovered again, from that site and an empty disk.
Two nodes of the first recovery returned 38 s later and won the election. The three verified replicas set their data aside, and 20 writes that were acknowledged after the second recovery were lost.

**Cause.** A recovery epoch derives from the position clock, which resumes from the running logs after all processes have stopped, so a later recovery can get a lower epoch.
For 55 s after the command, a verified replica named no commit in its vote for any log of a higher epoch, even once the recovery was complete.

**Fix.** It omits its commit only if the newest log that the command listed is in a later epoch than that commit. On real processes, 2 of 2 runs kept all 20 rows.

**Rejected by argument.** Omitting every commit up to the end of the listed log: after a repeated command, an unlisted log could replace commits that the listed log holds.

**Cost.** Epochs can still be out of order. The returning replicas then stop with `CONFLICT` instead of rebuilding, and the operator must empty them.
Since [cluster generations](../cluster-generations.md), that also takes the loss of the topology file that records the earlier epoch.
