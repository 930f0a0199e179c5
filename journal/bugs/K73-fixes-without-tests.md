# K73: Six behaviours had no test

Verdict: partly fixed. Test: `BackgroundThrottleTest.fileCopyYieldsToRequestsUnlessCommitsWaitForIt`, `ForcedRecoveryScenarioTest.longSnapshotFailsIfItsRouterLearnsOfTheRecoveryDuringARead`, `StorageErrorIT.drainOutlivesAFailedStatOfItsMarker`, `BackupIT`

Found by a model that read the journal.

| Behaviour | Result |
|---|---|
| A file copy that commits wait for is not throttled | 32 MiB take 135 simulated ms instead of 329. The mutant `urgent-copy-is-throttled` fails the test. A first version showed no difference, since the simulated disk was slower than the throttle |
| A router checks a snapshot's epoch again at the reply | Passes. The mutant `snapshot-reply-skips-epoch-check` fails the test |
| A failed `stat` of the drain marker | The node keeps running and stays drained |
| A restore of a temporary table and of `CREATE TABLE ... SELECT` | The first stays hidden, and the second has its rows. Only a unit test shows that the hidden table is dropped |
| A slow and draining follower in a partition | **A bug:** [R171](R171-slow-draining-follower-oscillates.md) |

**Still untested:** a retired holder with a forced recovery, and a failed `stat` of the creation marker.
