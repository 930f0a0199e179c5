# K83: The launcher accepts another cluster's process with the same id and pid

Verdict: fixed. Test: `ProcessSignalIT.processOfAnotherClusterWithTheSameIdAndPidGetsNoSignal`

Found by a model that audited the launcher after a test's node had ended with no log line. That exit is still unexplained ([merge-tests.md](../merge-tests.md)).

**Cause.** With a shared data directory, the pid in a held lock file can be one of another machine or container. The launcher signalled the local process with that pid if its command line had the same `--id`, and all clusters use the same ids.

**Fix.** The process must also have the lock file open, which `/proc/PID/fd` shows (`DataDirectory.mayBeHeldBy`).

**Not covered.** Without `/proc` or the right to trace the process, only the command line is checked. Refusing there would make `cluster down` fail on such hosts.

**Cost.** A `stat` of each descriptor up to the lock file's, for each signal.
