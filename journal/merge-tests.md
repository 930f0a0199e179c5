# Testing the merged tree

A model that wrote none of the merged product code ran these checks, on a 32-core machine whose load average was mostly 70 to 170.

## Decisions

- A test cluster releases its port block when it closes. One run of the suite starts 120 clusters, and all JVMs of a machine share 156 blocks.
- `b02c3719-killed.tar.gz` holds a partial export with a filter on an indexed column, and three unfinished index builds. Both sides had given the same
  number to different versions of those formats. The export resumes. A build stays write-only until its statement is repeated.

## Tests of b02c3719

A script compared the names of all test methods and mutants, and listed each removed or changed line with an assertion or a limit. All 133 mutants remain.

| Change | Finding |
|---|---|
| `MemoryLimitScenarioTest` had lost its limit of 100 ms on the lag | It passes, and is restored |
| `StateTransferLimitsTest` runs for 40 simulated seconds instead of 0.5 | Transfers are now paced. The limits on bytes are the same. Removing either limit from `SnapshotSender` fails its test |
| `BenchIT` no longer checks the share of local reads in a merged report | It checks that share in the report of one client |
| 47 expected failures in `OpenDifferenceIT`, `DumpExitCodeIT` and `StoredResultTest` are gone | Their bugs were closed. Their replacements were not read in this check |
| Eight other methods were renamed or replaced | Their code changed: spilling, change polling, moved replicas, typed histories |

## Real processes

| Check | Result |
|---|---|
| 27 statements of a marketplace against MySQL 8.4, without foreign keys, `CHECK`, generated columns or expression defaults | Equal rows, counts and tables. `GROUP_CONCAT` has the type `BLOB`, and `LONG_BLOB` in MySQL |
| 107 reproductions of earlier bugs | 105 pass. N11 and a forged token show as they are known to in b02c3719. Seven needed another run: three failed on four saturated cores (a moved primary, an election, a timeout), and four could not start while a port was in use |
| Three recorded histories with 32 faults and resizes, 425,000 reads and 7,000 writes, with global indexes, joins across shards and named cuts | No lost write, wrong read or lost cut. A stopping router gave error 1053, which is documented but new to the checker. An isolated router called a held cut unknown (9006) |

## Failures that depended on load

| Test | Cause |
|---|---|
| `PartitionIT` | A bug: a slow host handed its primary to a site that one router could not reach. See [slow-hosts.md](slow-hosts.md) |
| `ExportRecoveryIT` | `force-recovery` did not count replicas that were still starting |
| `OperatorStatusIT` | It expected one particular login to be refused. By reading, the capacity follows a periodic count of other descriptors |
| `OperatorStatusIT`, once | It killed a primary, and counted the replicas in service during the election. It now kills two followers |
| `SchemaVerificationIT`, once | Availability of 69 to 76%, during stalls of 3 s and a lost quorum at a load average above 100. The stalls were not traced further. It now runs alone, like `VerifyCoverageIT` |
| `ScenarioIT` and `BenchIT`, once | A node of the shared cluster ended with no log line, crash report or kernel message. See below |

Reading found two more races, which no run had shown. `DumpIT` enabled GTIDs on the MySQL server that `ClientDefectIT` uses at the same time, and
`ClientFailoverIT` gave HAProxy an unreserved ephemeral port.

## The node that ended silently

The first guess was that `findPid` returns the previous pid while a new process starts. That was wrong: b02c3719 had already closed that interval.
The kernel had killed no process for memory. Within about a second of the node's exit, a 33-minute series of test runs beside CPU load ended in another checkout.
Its cleanup probably signalled a pid that had been reused, since pids wrapped every few minutes. That is not proven.

| Finding of the audit | Change, tested by `ProcessSignalIT` |
|---|---|
| SIGTERM left no line in a node's log | Every node and router logs its shutdown |
| The launcher signalled the pid of a held lock file unchecked. One that a container or another machine wrote can be an unrelated process here | The process must have `--id ID` in its command line |

Comparing `/proc/PID/fd` with the lock file would be exact, but needs Linux and the right to trace the process.
[K83](bugs/K83-launcher-signals-another-cluster.md) added it where those are available.

## A race that only a fast machine lost

`ResizeIT.consolidatesSingleReplicaNodesAndReplacesARouter` removed a router with `--no-wait`, and expected it to be gone once a later `remove-node` had returned. A router counts as removed
only after 8 s without an answer. On a busy machine the moves took longer than that; on a less busy one the test failed. It now waits for that removal, with the same assertions.
