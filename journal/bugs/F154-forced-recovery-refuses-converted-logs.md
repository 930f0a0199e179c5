# F154: after an upgrade, force-recovery refuses intact logs of one history

Verdict: fixed. Test: `ConsensusTest.candidateComparesACommitBeforeItsTermStartsWithTheLogEntry`

Found by a model tester of the fix of F137, commit 5c93f366, which caused it. It showed in 2 of 2 runs, and not in the controls. A cluster of 8202c94 changes a primary after its engines' last flush
and is upgraded, and one node does not return. `force-recovery` failed after 30 s: of four identical logs, the newest was "not known to have the commits of" the others.

**Cause.** A candidate's note named a voter only if the voter's commit was in a listed term or in the log's last term. A converted log lists no terms, and its commit is the engine's flushed entry, here of an earlier term.

**Fix.** The note also names a voter whose commit is still in the candidate's log, with equal term, index and position. That covers a commit more than 32 terms old too, which is the unit test's trigger.
No election rule changed. On real processes the upgrade case recovers with all rows in 4 of 4 runs, and a case with a replica 35 primary moves behind in 1 of 1.

**Rejected by argument.** `EntryLog.contains` alone accepts every purged index and ignores positions, so it would accept another history.

**What that cannot cover.** A commit that the newest log has purged, and whose term it does not list, cannot be compared. The command still refuses, and the operator stops or empties that replica.

**Cost.** A candidate may read one log record from disk for each vote response whose commit precedes its listed terms.
