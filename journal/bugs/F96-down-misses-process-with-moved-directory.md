# F96: `cluster down` exits with 0 and leaves a node running whose directory was moved

Verdict: fixed. Test: `MovedDirectoryIT`

Found by a model tester of the operator's commands. After a running node's directory was moved away, `cluster down` printed "Processes stopped: 0", and the node went on, twice as primary (3 of 3).

**Cause.** The launcher found a process only by the lock file in its directory. Deleting the directory, or replacing it with a backup, had the same effect.

**Fix.** `cluster down` then looks for processes whose command line has a selected id and this topology file, and kills them. It requires that the process's port is open,
since an earlier cluster at the same path has the same command line. It sends no SIGTERM, because an orderly stop could write into whatever now has the directory's path.

That also killed the processes of another cluster, until [F116](F116-down-kills-another-cluster.md) required the cluster id.

**Rejected.** A second lock file beside the directory moves with the whole `DATA_DIR`. A process that stops when its lock file is gone does not notice that while it is paused, and adds a way for healthy nodes to stop.

**Processes started by hand.** The scan missed a relative `--config` and the form `--id=ID`, so `cluster down` still exited with 0. It now reads both forms of an option, and resolves the file against `/proc/PID/cwd`
(`downReportsProcessWithoutClusterIdAndSendsNoSignal`). `node` and `router` have no option `--data-dir`, which was suspected too.

**Not covered.** A process without a lock file that `replace-node` has given another host, or whose relative `--config` lies in the moved directory.

**Cost.** One scan of the process table for each `cluster down`.
