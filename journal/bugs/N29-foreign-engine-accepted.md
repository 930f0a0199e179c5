# N29: A node accepts another cluster's engines

Verdict: fixed. Test: `NodeEnginesTest.engineOfAnotherClusterIsRefused`

Found by a model tester of durability. With `state/replicas` of a staging cluster beside its own log, a node stayed verified, and served the staging rows as primary.

**Cause.** An engine recorded neither its cluster nor its shard.

**Fix.** The file `OWNER` in each engine directory names both, and a mismatch ends the start. It causes no rebuild, since one wrong mount on three nodes would then
empty the shard. An engine whose `OWNER` is missing or fails its checksum is adopted, as those of earlier releases must be. Such an engine is still refused if the log has its last
entry at another position (`ForeignEngineTest`). So it is [if the log lacks that entry](X-recovery-unowned-engine-is-adopted.md).

**Cost.** A new file per engine, and one read of the log per replica at start.
