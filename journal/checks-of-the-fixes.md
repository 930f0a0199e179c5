# The last checks of the fixes since 7db1afcd

fa3e6310 has the final product code. 28c11867 differs from it only in [R226](bugs/R226-replay-never-ends-while-free-space-changes.md)'s fix. Each check ran once.

## Recorded requests, on fa3e6310

A model tester that wrote none of the fixes recorded clients' requests under faults, on nine cores that nothing else used, and checked 37 verdicts. It found no lost write and no wrong answer.

| Shards, and load | Duration | Operations | Acknowledged writes | Faults |
|---|---|---|---|---|
| 16, heavy | 273 s | 134,114 | 46,897 | 16 |
| 4, heavy, with large writes and shard key changes | 250 s | 102,244 | 36,531 | 15 |
| 64, light | 253 s | 36,271 | 2,437 | 15 |

Four site losses or partitions stopped writes at the surviving routers for at most 3.8 s, and one beside an emptied survivor for 15.6 s. Killing three nodes for 15 s stopped them for 19.9 s; a router that had been cut off for 13 s just before had a gap of 34.3 s.
Nine reads were too slow because the harness had suspended their routers. Readers' errors 1213 matched [R224](bugs/R224-router-pause-expires-snapshot.md), unavailable primaries or two [leads](leads.md).

The record has no backup, resize, forced recovery, TLS, real driver, disk fault, memory revert or overload.

## Simulator seeds, on fa3e6310

Of seeds 600,001 to 700,000, 99,998 passed. The other two exceed the limit of `Liveness` with [lock backlogs](bugs/K19-deadlock-lasts-40-seconds.md). None lost a write.

## The testers' reproductions, on 28c11867

Of 227 scripts, 220 passed. Four show what remains of R11, R15 and R80, and N11, which MySQL has too. Three no longer reach their triggers, so a model adapted copies, and ran them on 82fbfd18:

| Bug | 82fbfd18 | An older build |
|---|---|---|
| A drain that ignores learners | Refused | Shows on 7db1afcd |
| A catch-up that runs out of memory | A history of 17 MiB | 235 MiB, and two exits, on 8202c94 |
| A crash loop after a missing table file | The replica is rebuilt | Passes on 8202c94 too, so this copy is less strict |

## A rolling upgrade, on 28c11867

Real 7db1afcd processes were upgraded one by one, rolled back, upgraded again and finalized, under 19,029 checked operations. Rows, named cuts, resumed exports, index jobs and the archives of both releases were whole.
A second part passed with both mixed layouts under a site loss, a lost quorum, an old disk and a forced recovery.

The first part also compares 617 statements in each mixed layout with both releases, and **exited with an error**: three queries matched neither. By reading, they follow an `ALTER TABLE` that [R216](bugs/R216-unique-expression-key-before-finalization.md) refuses until finalization, and their rows are those of the unaltered table.
It already allowed three differences that an earlier run had shown: R158's rounding on old nodes, a query after another refused `ALTER TABLE`, and error 1265 instead of 1235.
Fixes that need cluster version 8 ran beside the old release only while inactive.

## Not repeated

The [cost of the fixes](cost-of-the-second-fixes.md) and the manual's figures are those of fef2f8b9. The [overload runs](overload-recovery.md) were not repeated on idle cores, and [`verify` on 256 shards](bugs/X-verify-default-rate-overloads-256-shards.md) failed its last run at the default rate.
