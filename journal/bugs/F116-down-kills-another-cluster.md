# F116: `cluster down` kills the processes of another cluster

Verdict: fixed. Test: `MovedDirectoryIT.downSkipsProcessOfAnotherClusterWithTheSameFileAndPorts`, `downReportsProcessWithoutClusterIdAndSendsNoSignal`

Found by a model tester of the fix of F96, which caused it. The topology file of a running cluster was overwritten with that of another cluster with the same ids and ports. `cluster down` then killed the running processes and exited with 0 (2 of 2).

**Cause.** The scan for processes without a lock file identified the cluster by the file's path and an open port.

**Fix.** The launcher puts the cluster id into the command line as a JVM property, and the scan kills only a process that has this cluster's id. If a process matches otherwise but has no id, the command fails and names its pid.

**Cost.** The operator must kill a process that has lost its lock file and was started by hand, by systemd or by an earlier release.
