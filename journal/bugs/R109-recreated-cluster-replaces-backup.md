# R109: A cluster that is created again replaces the latest state of its archive

Verdict: fixed. Tests: `BackupFaultIT.neverReplacesTheLatestStateByAnIncompleteOrEmptyOne`, `refusesARecreatedClusterThatHasATable`

Found by a model tester of the operator's tools, on real processes. After a disaster, the running `--follow` backed up the empty cluster, `restore` restored that, and prune deleted the only backup with data.

**Cause.** The topology file was a cluster's only identity, so the new cluster looked like a fork.

**Fix.** With cluster version 8, the catalog stores the generation that created its first table, and a restore keeps that. A backup refuses a cluster in which this differs from the archive's newest one, or is absent.
`--follow` waits, and starts a new stream once a restore is visible. The first fix refused only a cluster without any table, which an application's migrations end at once.

**Limit.** Two clusters that both got their first table before version 8 are not told apart.

**Cost.** Each backup reads one data file of the previous one. A cluster that is created again on purpose needs a new archive.
