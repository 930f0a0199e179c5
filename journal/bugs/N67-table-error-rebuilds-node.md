# N67: One EIO in one replica's flush discards every replica of the node

Verdict: fixed. Test: `EngineErrorsTest.backgroundErrorIsCorruptionOnlyIfAFileIsLost`, `EngineErrorsTest.failedFlushAndLaterWritesAreTranslated`

Found by a model tester of durability, who injected one EIO into the fsync of a table.

**Cause.** The error reached the process as a plain I/O error, and the process rebuilt the node for a media error of any file, even the faults file
(`MediaErrorIT.errorOfAFileThatHoldsNoDataRebuildsNothing`).

**Fix.** A media error of an engine is corruption of that replica. Only the log's own errors rebuild a node. At start, one failed fsync of the log was enough for
that; it is now retried for 5 s, as in a running node (`LogOpenerTest`).

**Cost.** A node with an unreadable log starts its rebuild 5 s later.
