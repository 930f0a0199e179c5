# R194: `restore --end` refuses a standby whose upgrade is not finalized

Verdict: fixed. Test: `RestoreWriterTest.onlyAStandbyCanEndBeforeItsUpgradeIsFinalized`

Found by a model tester that read the code. `finalize-upgrade` needs every process, so a disaster during the standby's upgrade could leave it read-only, unless the old release's command was at hand.

**Cause.** One check of the cluster version covered both loading entries and ending a restore, which stores none.

**Fix.** At version 7 the command sends the request of 7db1afcd, and ends the restore if all shards have published the same state. A standby of 7db1afcd with one upgraded site then took writes on all routers (one run, by hand; the test covers only the decision).

**Cost.** Emptying an unpublished restore still needs `finalize-upgrade`, and version 7 cannot warn of a forced recovery.
