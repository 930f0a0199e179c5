# R109: A cluster that is created again replaces the latest state of its archive

Verdict: partly fixed. Test: `BackupFaultIT.neverReplacesTheLatestStateByAnIncompleteOrEmptyOne`

Found by a model tester of the operator's tools, on real processes. After a disaster, the running `--follow` backed up the empty cluster, `restore` restored that, and prune deleted the only backup with data.

**Cause.** The topology file is a cluster's only identity, so the new cluster looked like a fork.

**Fix.** A backup refuses a cluster that has never had a table if the archive has had one. `--follow` waits, and starts a new stream once a restore is visible.

**Limit.** Once a table is created in the new cluster, its state is archived as after any fork, and earlier points need `--to-time` or `--backup`. Such a cluster accepts no restore. The manual says to stop the service first.

**Cost.** One more read for each backup.
