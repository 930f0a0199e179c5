# X: Concurrent `fault` commands remove each other's faults

Verdict: fixed. Test: `ConcurrentFaultsIT.concurrentCommandsKeepEachOthersFaults`

Found by a model. Eight concurrent `fault lag` commands all exited with 0, but only five lags remained: each read the faults file, added its own and sent the whole set.
A command now holds a lock on `faults.lock` beside the topology file until it has sent the set, and all eight remain. Commands on different machines have separate files, and still replace each other's set.

**Cost.** `fault` commands run one at a time, and wait for the lock with no timeout, so a suspended command blocks the others. The file `faults.lock` stays, and its file system must support locks.
