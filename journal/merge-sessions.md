# Merging sessions and exports

The branch with joins, named cuts and named locks predates many fixes of the session and export code. This file has the decisions of their merge.

## Overlaps

| Problem | Kept | Why |
|---|---|---|
| Stale accounts | `AccountFreshness`, and the branch's `RevocationBarrier` | `AccountLease` would repeat F100. A catalog read is valid for 2 s and can be 5 s stale, so the barrier waits 7.35 s for a silent router instead of 4.7 s |
| Cut-off routers | One `ClientGate`, which also asks `Cluster.isCutOff` | Two loops closed the same sessions. The gate spares a login only with an administrator's password, so that a refusal reveals no account name |
| Open files | `DescriptorBudget` | It follows the descriptors that the router opens later. The branch computed a limit once |
| `LOCK TABLES` | The branch | The release locked nothing |
| `ExportJob.VERSION` | 3 | Both sides had used 2. Jobs of versions 1 and 2 resume as scans of the primary key |

The barrier makes every router read a change. That would have let `AccountFreshnessTest` and `StaleAccountTest` pass without the code that they test, so they turn it off.

## Earlier mistakes that the new code repeated

These were found by reading the new paths against the fixed bugs.

| Like | New path | Fix | Test |
|---|---|---|---|
| N10 | A dump took error 1027 for a probe | No transient error is a probe | `TableLockTest` |
| F57 | 1027 hid an implicit commit | It becomes 9007 | `TableLockTest` |
| F57 | `ANALYZE TABLE` commits and ends with rows, so the next rollback was reported as 9007 | The end of a result reports the commit too | `ImplicitCommitErrorTest` |
| Stale accounts | `LOCK TABLES` and `retain_snapshot` checked no freshness, and the latter no rights at `BEGIN` | Both need current accounts | `AccountFreshnessTest` |
| W1 | A named lock's lease ignored detected suspensions | It uses the proof time | `NamedLockTest` |
| F84 | Exports of named cuts had no recovery epoch | The holders supply it, and both cuts are checked | `ExportRecoveryIT` |
| F84 | `RecoveryCheck` counted learners and replaced voters | Replicas report their configuration, and each half of the newest needs a quorum | `RecoveryCheckTest` |
| F1 | With `--cut`, `start_time` was that of the export | A named cut's id is its wall time | `ExportStartTimeIT` |

For F1, deriving the time from the cut's position was rejected: positions stop while the cluster is down, and follow its fastest clock. A new field would have changed the stored description of a cut.
For `RecoveryCheck`, four of six members would be safe without a new field, but would block a manifest during a site loss that coincides with a move.

[named-locks.md](named-locks.md) has the fence and the deadlock detection of `GET_LOCK`.

## SHOW takes the snapshot

In MySQL 8.4, a statement that reads the data dictionary consumes `SET TRANSACTION`, opens a transaction if autocommit is off, and takes its snapshot. `DictionaryAccess` lists them, and
`DictionaryReadIT` compares 30 statements on both servers. The router reads one key in the transaction's session before it answers, as it does for the fence of a named lock.
If that read is refused, the statement gets SQLSTATE HY000 and the transaction continues, since drivers discard such errors.

The cost is that the snapshot ages from the `SHOW`: a replica transaction that starts with it gets 9001 after 5 s, as after a `SELECT`.
