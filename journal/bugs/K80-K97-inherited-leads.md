# K24, K26, K80 to K97: Inherited leads

Verdict: not reproduced, except where a row says otherwise. Test: none

Model testers and developers saw each of these once, or found it by reading. A model went through them again, on three cores of a machine with a load average of about 85.

## Run again

| Id | Lead | Result |
|---|---|---|
| K82 | `verify --duration 4m --rate 200 --seed 4601` on 8 shards failed with `LOW_AVAILABILITY` | It failed again, with 32% of write transactions served and no other anomaly in 48,836 operations and 13 faults. With `--no-faults` for 40 s, it served 30%, and the two cores that were sampled had no idle time. Most failures were the client's "every connection was busy". So these runs lacked CPU. The rate was not tried on enough cores, and the outages on 256 shards were not traced |
| K96 | With a patch that was never kept, seed 354 ended with a shard that cannot commit | Seeds 354 and 384 pass. The patch no longer applies, so its case was not run. Seed 384, which failed the same check, had [a cause that is fixed](../copying-replicas.md) |
| K97 | A build of the startup cache ended with status 137 | One more build succeeded. That status is a SIGKILL from outside the JVM, and `cluster up` continues without a cache |
| K24 | Rows that a node loads from disk had no budget | [R61](R61-cold-large-rows-end-nodes.md) fixed that. With the default heap of 4 GiB, 400 readers of cold rows of 8 MB ended no node: 1,455 reads returned rows, 3,271 got 9002 and 256 got 9001 |

## Judged by reading, and not run

| Id | Lead | Judgement |
|---|---|---|
| K24 | Messages between replicas, a follower's outcomes, budgets of 1.5 times their capacity, and a guard's disk read on the event loop | Unconfirmed. [node-allocations.md](../node-allocations.md) bounds the first by the topology, and [memory-tree.md](../memory-tree.md) leaves an eighth of the heap free. No run has ended a node through them |
| K26 | After a bulk load a node is 3.5 to 4.1 GiB resident, and a lower memory limit killed it | No bug. The manual gives the heap of 4 GiB, says that a bulk load uses all of it, and lists what to add |
| K80 | Three tests of Django return rows in another order | Unexplained, since their names were not recorded. Without a total `ORDER BY`, the order of rows from several shards is not MySQL's, but nobody checked that these lack one |
| K84 | An isolated router called a held cut unknown | Since [R30](R30-isolated-site-serves-released-cut.md), a router without a majority says that instead (`IncrementalExportIT.minorityDoesNotResolveAName`) |
| K84 | A cut was lost after a move and four lost disks; `remove-node` stalled with 30 cuts | Both precede [the handover of cuts](../cuts-during-moves.md), which replaced that code. Four lost disks can take every holder of a cut |
| K86 | An added node lost its primaries in a stall of 3 s | Unexplained. [C18](C18-primaries-lost-under-cpu-starvation.md) has the same symptom |
| K88 | With 51,000 transactions in doubt, two primaries changed term | Unconfirmed. A quorum loss under 4,000 writers left only 3,068 |
| K94 | Gaps in generated ids differ from MySQL's; three of 4,600 `ALTER TABLE`s differ | No id repeated, and a repeated statement may leave a gap. MySQL refuses two of the three statements, and adds an undeclared prefix in the third |
| K95 | Six errors beside an index build; writes that waited 6 s; one TPC-H query of 40 s | Unexplained. Each is one observation of timing, which saturated cores cannot test |
| C9, C10 | Timeouts on slow disks | Their files have the later runs. A longer outage on cold data is still untried |
| C4, C13, C23 | A stall beside large rows; disconnects on a slow link; native aborts | Their files have the attempts that did not reproduce them. The aborts were in io_uring, which is removed |
