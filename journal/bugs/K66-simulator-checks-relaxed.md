# K66: Checks of the simulator were relaxed after failing seeds

Verdict: breaks no promise. Test: `RandomFaultsTest`, `HiddenSuspensionTest`

Found by a model that read the history of the tests. Each change corrected a check that was wrong, as [changed-tests.md](../changed-tests.md), [replication-per-node.md](../replication-per-node.md) and [early-election.md](../early-election.md) explain.
To see whether the checks still find the bugs that they are for, a model ran mutants against them:

| Mutant | Caught by |
|---|---|
| `winner-defers-nothing` | `SnapshotsStayClosed` or `ExclusiveLease`; 41 seeds of one method of `RandomFaultsTest` fail |
| `next-entry-exceeds-lease` | `SinglePrimary`, seed 6 |
| `rollback-record-verifies-old-disk` | `SinglePrimary`, seed 17 |
| `no-freshness-check` | `BoundedStaleness`, seed 7 |

None of these runs ended with `PrimaryIsComplete`, so that check was not confirmed this way. The false `Freshness` failure of `Machine.getUndetectableNanos` ended with [R130](R130-lease-check-ignores-hidden-suspension.md).
