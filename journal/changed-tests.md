# Second reading of changed tests

About 80 commits after 8202c94 changed 111 existing test and checker files. A model that wrote none of them read each edit that removed or
weakened a check, and asked whether the test still fails for the faults that it found before.

## Tests and checkers

| Edit | Finding | Now |
|---|---|---|
| `SlowScanScenarioTest` releases its cuts instead of letting their leases expire | Lost: nothing checked that the lease of a scan's cut frees its engine reader | A new test of the expiry |
| `SnapshotHolderIT` no longer checks an account's share of scans | The share rose from 48 to 768, and `SlowScanScenarioTest` checks it exactly. The test gained a check of the rows | Kept |
| `SnapshotHolderIT` wipes one holder before it kills another | Needed, since there are three holders. The assertion on `drain` is the same | Kept |
| `ResilienceScenarioTest` allows 45 ms instead of 10 with follower acknowledgements | Too wide: only one read, during a failover, took over 20 ms outside the wait for the election | Before and after the failover: 20 ms, and 10 ms for three reads in four. The default mode keeps 10 ms |
| The same test lets reads wait for 1 s after a silent loss of site b, instead of at most 6 reads | **A real loss of availability**: 25 to 29 reads wait. It is the price of yielding read-your-writes only without a primary, and journal/details/resilience.md states it | Kept. A killed site keeps the old limit |
| `RouterWritesScenarioTest` kills a primary that it used to pause | The same change. A new test requires the stronger result for the pause | Kept |
| The simulator lets leases, proofs and strong reads be older by the undetectable part of a suspension | That part is 0 for every suspension that was simulated before, so only new faults get the exemption. It is per session, not per statement, which is slightly wider than needed | Kept |
| Absences in locking scans at `READ COMMITTED` | Stricter: all were ignored before. Only a descending index scan beside a concurrent write is exempt from recency now | Kept |
| `HistoryChecker` (conflicts of readers), `SessionRecord` (restarted routers), `AccountsTest`, `WriteDifferentialIT` (error 1869) | Stricter: each lost an exemption or a wait | Kept |
| `MemoryLimitScenarioTest` bounds the mean and the maximum of the lag instead of one sample | The old test was wrong: at 8202c94 the lag also peaked at 104 ms, between its samples | Kept |
| The simulator takes only messages with a position as evidence of a suspension | The checker was wrong: a process can learn nothing from other frames | Kept |
| The log's freshness check exempts undetectable suspensions too | The exemption is 0 unless the wall clock is set back during the suspension, a step that the simulator used to undo | Kept |
| `ReplicationTest` measures the node's catch-up rate after 60 MiB; `OutcomeScenarioTest` waits 200 ms before its later writes | The limits and assertions are the same, and both tests still catch their mutants | Kept |
| `NettyNetworkTest` lost the test that nodes without a common shard ignore a replacement | Replicas now move, so any two nodes must agree on it. The refusal is still tested, and the changelog states the wider rule | Kept |
| `SlowHostScenarioTest` runs packet loss and starvation on shared nodes only | **Less strict, and the system was not fixed.** With one replica per node, uniform loss gives a false verdict in CI's seed. The other four cases pass in it | Fixed in the merge, below |
| Refusals removed from `ParserTest`, `unsupported.txt`, `ExecutionTest` and `TransactionTest` | Those statements now run | Kept |

### After the merge with b02c3719

| Test | Now |
|---|---|
| `ResilienceScenarioTest` | Every read within 10 ms, after a silent loss and after a kill of either site. The cases of follower acknowledgements left with that setting |
| `RouterWritesScenarioTest` | Pauses the primary again. The case of a token above the failover limit is deleted with the exception that it tested |
| `SlowHostPlacementScenarioTest`, formerly `SlowHostScenarioTest` | Loss and starvation run in both layouts |
| Absences in locking scans, and reads in a failover | No exemption |
| `ForcedRecoveryScenarioTest` | The four cases of withdrawn votes have equivalents for sealed votes, which stay |
| `AvailabilityDetectorTest` | Expects the 5 s of B5 instead of 0.5 s, from both sides |
| `ReadRoutingScenarioTest` | Measures a recovered node's share over 5 s instead of 0.5 s, with the same limit of 90%. Successive windows of 0.5 s gave 88 to 100%, and 94% on average, since each holds only 25 route updates |

Another model then read these:

| Edit | Finding | Now |
|---|---|---|
| `AvailabilityDetectorTest` | Stricter: it bounds the delay from both sides, within 100 ms | Kept |
| `ReadRoutingScenarioTest` | The longer window would miss a return that is about 0.2 s late. The assertion before it still requires the node's full share at once | Kept |
| `ForcedRecoveryScenarioTest` repeats a direct call that met a dead connection | Every case and assertion of b02c3719 remains, and the list of changes must now be available too | Kept |
| A simulated connection counts a message as a sign of life | The simulator was wrong: it reset connections that carried messages. No checker changed | Kept |
| The simulator rebuilds a node's only replica after an accepted loss | A conflict that was not accepted still fails the run. The real node rebuilds its whole directory there, so the simulator's path is that of a shared node | Kept |
| `SuspendedHostScenarioTest` replaces the expected failures of W1 and W2 | Stricter: it reads as a client does. But its own expected failure accepted any failed assertion, also one of its setup | Accepts only a stale read |

That model also made two edits, which no other has read. The integration tests run with a [higher margin for slow hosts](slow-hosts.md#test-clusters-on-a-busy-machine).
The two scenarios of [M603](bugs/M603-position-jump-hides-suspension.md) declare their position jump to the check of the log's leases; the check of reads does not excuse it.

## Exclusions of the differential test

Each was reproduced on MySQL 8.4.2, beside a form that must give the same result.

| Exclusion | MySQL | Verdict |
|---|---|---|
| A row comparison over a `LEFT JOIN` | `(a.n, b.s) < (7, 'a')` is 1 in the select list, and drops that row in `WHERE` | Its defect |
| 2^64 - 1 in a mixed list | `n IN (18446744073709551615, 2.5)` is 1 for -1, and the same with `OR` is 0 | Its defect |
| A fraction equal to a joined key | `ON b.k1 = -0.5` joins a row for which it selects `b.k1 = -0.5` as 0 | Its defect |
| `<=>` with irregular date text | Returns a row for which it selects the other condition as 0 | Its defect |
| A lengthening `REPLACE` | `REPLACE('aaa' in a column, 'a', 'bc')` is `bcb` with `DISTINCT` | Its defect |
| `AVG(YEAR(d) + ?)` | 99999.9999 instead of 10002023, with `GROUP BY`, a `DISTINCT` aggregate and a sort. Right in the simpler forms | Its defect. Narrowed to grouped statements |
| `COUNT(?)` | 0 in a grouped join with a `DISTINCT` aggregate. Right in the forms tried without one | Its defect. Narrowed to statements with such an aggregate |
| `CAST(? AS TIME)` of `'1.005'` | 0, unlike the literal | Its defect |
| `MD5` and `SHA1` of `GREATEST` | The digest of the other operand | Its defect |
| Widened: an unsigned parameter of `DIV` in a filter | Error 1690 with `id + 0 = 2`, and a row with `id = 2` | Depends on the plan |
| Widened: `AVG(ROUND(x, ?))` in groups | 13.0066666660000000 with an index, and 13.0066666666666667 without | Depends on the plan |
| `INTERSECT` and `EXCEPT` in subqueries | `k IN (SELECT ... INTERSECT SELECT ...)` accepts a value that only the left side has | Its defect. `nested.txt` checks three such statements against rows derived from the definitions, and `queries.txt` three that MySQL gets right |
| Seed 6 of `NestedQueryIT`, which CI leaves out | `WITH ROLLUP` over two keys and one row gives one row instead of three | Its defect |
| Subqueries in a lateral table; a row `NOT IN` over a common table | **Not reproduced**: it is right in four simple cases | Still excluded from the generator. `queries.txt` compares those cases |

## What the first whole run found

| Failure | Cause |
|---|---|
| A resumed export had 4,114 rows instead of 4,000 | A bug. The kill fell between a file's renaming and the write of the state, and the upgrade from format version 1 deleted only recorded files. The test now always leaves such a file |
| `SessionTokenTest`, inside Connector/J | The driver references listeners weakly, and the test's was collected |
| `ShellIT` | It sent an emoji in `utf8mb3`, which MySQL refuses too |
| `CompatibilityIT` | It expected error 1235 for a join across shards. It now checks the joined rows |

Wrong guess: that the router's check of four-byte text only repeated the binder's. The binder never marked a literal of a prepared statement, because it got the
connection's collation in its `utf8mb4` form. It now gets the `utf8mb3` one, and the router's copy is deleted.

## The budget of checkpoint descriptors

It no longer exists, so the tests of its refusals were removed: `CheckpointFreeDescriptorsTest`, and one each in `NamedCutScenarioTest` and `RetainedSnapshotScenarioTest`. `CheckpointDescriptorsTest` expected a start
to delete checkpoints. It now requires that all survive, and counts the open descriptors.

## Changed with the fixes since 7db1afcd

A model that had not written the change compared each with its predecessor, by reading, unless the row says otherwise.

| Test | Change | Second reading |
|---|---|---|
| `HotRowRetryScenarioTest`, `ResumedJobFenceTest` | Replaced with F146 and K12 | As strict |
| `RowLoaderTest`, `HistoryConflictIT`, `SiteLossMaintenanceIT` | Setup, and more steps | As strict |
| `ForcedRecoveryScenarioTest.returningHolderRefusesToScanCutOfDiscardedHistory` | Repeats its call during a reconnect backoff of 20 ms | As strict |
| `CutsDuringMovesIT` | Waits until the cut is recorded, and repeats `repair` once instead of for 60 s | Narrower, but asserts more |
| `readFromAnotherHostOfASmallSiteNeedsNoCheck` | Runs only with small sites (W1) | Follows the intended change |
| `LogDecoderTest`, and K13's case of `BackupFaultIT` | Demand a refusal of the times that the log cannot place | The first is as strict as the log allows. The second had stopped checking a time between the head and the first restart, and checks it again |
| `ArchiveTest.createBackup` gives a backup the position at which its first segment starts, instead of 0 | A prune now also compares positions (R190), and a backup at 0 needs every segment | As strict |
| `EngineFlush` uses a new id for each call | A replica refuses the id of a released cut (K36) | As strict |
| `CatalogRepairTest` | One case expects NULL instead of 1264 | Follows R144's design |
| `HotRowOverloadScenarioTest` | A longer queue, with R178 | Weaker: it allows 100 waiters instead of 30, and 300 steps to drain instead of 100. That is the cost of R178, whose two new cases demand that fixed pools are not refused |
| `MalformedMessageIT`, `StartPositionScenarioTest`, `EmptiedReplicaTest`, and the 27 expected failures of K68 | Corrected setup, more cases, or a narrower exception | `MalformedMessageIT` was weaker: two cases sent a position that is now refused before their report. They now send a large valid one. `StartPositionScenarioTest` is as strict; the others were not read |
| `DdlInDoubtScenarioTest.catalogLoadsWhileDdlOnAnotherTableIsInDoubt`, an expected failure | Replaced by `priorCatalogLoadsWhileDdlOnAnotherTableIsInDoubt`, which demands the cached catalog and a refused refresh | It demanded that a refresh return a catalog that may lack acknowledged DDL (F131). Stricter on safety, but it would pass if `CatalogRefresher` never called `loadPriorCatalog` |
| `StoredResultTest.fullMemoryBudgetRefusesOnlyLargeResultAndEndsCommand` | Its setup fills the budget with 80 owners instead of 10, for the second reserve of N35 | As strict |
| `EmptiedReplicaTest.forcedRecoveryOutlastsARestartBeforeEmptiedReplicasAreVerified`, the expected failure of R181 | It restarted at the first primary, which was when `force-recovery` returned. Its replacement restarts at the command's new end, and adds a power loss. `ForcedRecoveryIT.recoveryOutlastsARestartJustAfterTheCommand` restarts after the real command | Narrower: it passes without the fix, which only the integration test guards |
| `RandomOperationsIT` | The wait for verified voters before its restart is removed (R181). One of the next four runs then started a node whose removal had ended since the last status, and which rightly refused. The test now reads the stored placement before a start, as `cluster start` does | Stricter |
| `UnflushedBacklogTest`, `BackgroundThrottleTest.catchUpYieldsToItsReceiversRequests` | With N58, they measure a replay by the last entry before the log's gap. `catchUpThatCommitsWaitForIsNotRateLimited` disables gaps, since commits otherwise no longer wait. The limits are unchanged | As strict, but the case without gaps no longer runs with the defaults |
| `ReplicaCopyTest.copyKeepsItsTurnWhileItsSourceRestarts` | With N58, the replica is healthy before its files are deleted, so the test waits 20 ms for the next turn | As strict, but for 20 ms |
| K4's expected failure in `RevertedMajorityTest` | The holder applies nothing, since it would now apply its own branch before a gap | It also changed four passing cases, which now apply again |
| Every simulator seed | With N58, it also draws limits for gaps and delays their filling. Half of the site losses follow a catch-up that cannot end | No check changed. Half of all seeds have no limit on the log after a gap |
| `HostedReplica.isMissingData`, in the simulator | A reverted replica has also caught up once it has applied its whole log, and that ends in a later term than the forgotten entries | The simulator was wrong. In seed 206334 on fef2f8b9 the forgotten tail was uncommitted and the log never reached its index, so `PrimaryReverter` kept the routers from a new primary for good. That seed passes there with this change. No check changed. A second model agreed |
| `ExclusiveLease` in `LogInvariants` | A replica whose suspension is hidden from all its clocks may keep its lease until it gets the winner's position ([R130](bugs/R130-lease-check-ignores-hidden-suspension.md)) | It accepts that one case more. Its mutant fails as many seeds as before |
| `ProbeMemoryTest` | Lost `primariesShareTheQueueOfSteps` and `onlyTheNewestUnusedPermitsOfTheNodeStay` | Their subject, `WideStepLimit`, was deleted with the [wait-for graph](deadlock-detection.md) |
| R173's expected failure in `CleanRebootTest` | Accepts only a missing primary, instead of any failed assertion | Stricter. A second model agreed |
| K21's case in `NamedCutScenarioTest`, and `RetainedSnapshotTest` | Share their steps with new expected failures. The blocked move must now end after the release, and the checkpoints have a stored entry | Every assertion remains. A second model agreed |

### Cases that restore what those changes lost

Each of the new ones passed ten runs.

| Lost | Case | Seen to fail |
|---|---|---|
| The catch-up rate with the default gaps | `UnflushedBacklogTest.catchUpIsNotRateLimitedWhileCommitsWaitBeforeASkip` | If stalled commits lift no rate limit |
| The same | `UnflushedBacklogTest.commitsDoNotWaitForARateLimitedCatchUp` | If no skip is offered either |
| The wait of `force-recovery` (R181) | `RecoveryMonitorTest` | If it returns at the first primary, or counts an unverified voter |
| The call of `loadPriorCatalog` (F131) | `CatalogRefresherTest` | Without that call |
| A tight bound on a hot row's queue (R178) | `LockQueueAdmissionTest` | With a limit of 70 waiters or 3 s of grants instead of 64 or 2 s, which `HotRowOverloadScenarioTest` accepts |

## The short path

| Test | Change | Why |
|---|---|---|
| `ByteCacheTest` | Removed | Its subject is gone. `ResultTableTest` checks the replacement against a model, and on four threads |

## Ingestion

| Test | Change | Why |
|---|---|---|
| `ProgramBoundsTest` | Lists the seven program kinds of ingestion and import among those of tools | Only `restore`, `import` and the benchmark's loader send them. No second model has checked this change |
