# X-recovery: A start without the volume of the engines deletes the log's entries

Verdict: fixed. Test: `NodeEnginesTest.logWithoutAnyEngineIsRefusedAtEveryStart`

Found by a model, by reading the paths that rebuild a replica. If `state/replicas` is not mounted, a node creates empty engines. Each replica whose
log has been purged then starts after its engine, so it is rebuilt, which deletes its entries. After the mount, the unflushed writes are gone, on every
node with the same mistake.

**Fix.** Engines are created before the log, so a node with several replicas refuses to start if it has a log and no engine. A node with one
replica already moves its log to `damaged`.

**Cost.** After the loss of only that volume, the operator must delete `state/log`.
