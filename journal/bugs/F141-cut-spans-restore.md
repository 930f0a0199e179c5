# F141: An open `READ ONLY` transaction reads two states across a restore of all nodes

Verdict: partly fixed. Test: `RestoredShardScenarioTest.restoredReplicasRefuseACutThatPrecedesTheirStart`

Found by a model tester of the operator's commands. Routers kept running while all nodes were restored from a cold backup. 64 of 120 open transactions read one sum before the restore and another after it, with no error.

**Cause.** The first entry after the restore closes every position since the backup, so replicas served a cut of the abandoned history from the restored rows.

**Fix.** A replica that starts unverified neither reads rows nor retains a snapshot at a cut below its process's start position, as in F93. On real processes, 0 of 120 transactions read two states; all got 9001.
After a restart without a restore, the replicas start verified and serve the cut.

**Rejected by argument.** Refusing only the cuts between the end of the stored log and a term that follows it directly: a replica with a shorter backup first receives the other replicas' entries, and so sees no such gap.

**What that cannot cover.** A restored replica that is verified and then restarts again while the cut is still in its history, and three machines that are reverted with their memory. Both need the trigger of L2.
`StartPositionScenarioTest.secondRestartServesNoCutOfTheAbandonedHistory` shows the first, and is expected to fail.

**Cost.** After a reboot, a rebuild or `cluster down`, a replica refuses such cuts too. The router asks the other replicas, or raises a cut that is not fixed yet.

**Later finds.** This fix caused F158. It missed two siblings, [F159](F159-cache-spans-restore.md) and [F160](F160-snapshot-spans-restore.md).
