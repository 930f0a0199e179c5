# F137: force-recovery empties replicas and then reports only a timeout

Verdict: partly fixed. Test: `ForcedRecoveryHistoryIT.logsOfDifferentHistoriesAreRefusedUntilOneIsRemoved`, `UndetectableFaultTest.replicaThatMissedAForcedRecoveryKeepsItsWrite` (expected to fail)

Found by a model tester of the operator's commands, on 9fd846e0. It showed in 4 of 4 runs, and not in the control. It needs a node restored from the wrong backup, and `--accept-data-loss`.
The other replicas discarded their acknowledged writes, and the command failed with "elected no primary". In the rebuilt case it reported success instead, and those writes were gone with no copy in `damaged`.
The sentence "all five replicas recover by themselves" in its output was false for this case and for F124.

**Cause.** The command described a union of logs, but selected one, and never checked that it has the commits of the others. Those rebuild, which drops their acceptance.

**Fix.** A candidate already compares its log with each voter's last commit. Its note now also names the voters whose commits it has. The command changes nothing until the newest log's note names every other
running log. It refuses a known contradiction with the nodes and both ways out, and an incomplete comparison after 30 s. It names the one log from which the shard continues.
The exception is F124: a verified replica in a later recovery epoch was not restored, so the older commits were given up before. The command names the replicas that it can empty then, and again if it times out.

**Rejected by argument.** Sending the acceptance again to rebuilt replicas only completes the wrong recovery. An option that overrides the refusal would let a mistake empty intact replicas; moving directories away is reversible.
The list of terms in the status would spare the command reading a note, but changes a message.

**What that cannot cover.** A replica that is stopped during the command is not compared, and discards its extra writes when it returns, as the command states.

**Cost.** The operator must stop or empty a running replica that the newest one cannot reach, or whose last commit it has purged and is in no listed term (F154). The same holds for one that missed a real forced recovery,
if the newest replica is unverified. `DiskRuleTest.replicaOnAnOldDiskDoesNotVote` expects the longer note.
