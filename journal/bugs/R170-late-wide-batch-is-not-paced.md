# R170: Locking statements whose first batch is narrow are not paced

Verdict: partly fixed. Test: `WideBurstScenarioTest.burstIsPacedIfItsFirstBatchesAreNarrow`, and `burstStopsWhileTheNodesAnswerNothing` (expected to fail)

Found by a model's reading of the fix of [R58](R58-waiting-scans-depose-primaries.md), and reproduced by a model on 256 shards and six cores. 1,800 statements `UPDATE items ... WHERE owner = (SELECT label FROM small WHERE id = ?)` arrived in 6 s.
All timed out after 5 s, and 205 primaries stepped down.

**Cause.** Only a statement's first batch waited for the pacer, and here that reads one shard.

**Fix.** A statement's first batch of 64 or more shards waits, whichever it is.

**Cost.** Such statements, which include the deletion of a parent whose children are on all shards, have R58's limit of about ten a second for each event loop on 256 shards. They keep their earlier locks while they wait.

**What is left.** The pacer's rate is fixed, and those six cores served only 7 of these statements a second, so the burst was 40 times their capacity. With the fix, 61% got 9002 and the others timed out.
On a cluster that had run for under a minute, 173 primaries still stepped down, and a closed loop of 10 s that started next took 2 minutes. None stepped down in a second burst of half the length. Each is one run, on a busy machine.
The pacer also has no share for each account.

**Failed attempt.** [A patch](../alternatives/wide-statements-await-replies.patch) starts a paced statement only while its event loop has under 512 unanswered requests. The expected failure then passes.
But a router cannot tell a request that waits for a lock from one that waits for CPU: 20 statements behind one lock holder made an unrelated one get 9002 on idle nodes. `statementsThatWaitForLocksDoNotRefuseOthers` now guards that.

Not tried: the `GetLockWaits` requests of `DeadlockMonitor` wait for no lock, so their delay measures the nodes' backlog. They begin only 0.4 to 0.8 s into a burst, and the simulator has no CPU cost with which to judge such a control.
