# R206: A crash restores the stop records of replicas that have rejoined

Verdict: fixed. Test: `StopRecordsTest`

A model tester of the core suspected it by reading, and the unit test confirmed it. Nothing ran on real processes.

**Cause.** The files were rewritten only when a node's last record was removed. While one shard stayed unverified, a crash gave the others their records back, and they needed a witness or 11 minutes ([R173](R173-stop-record-delays-restart.md)).

**Fix.** Each removal rewrites the file in shared memory, and a start reads the log's copy only if that file is missing or damaged. Rewriting both was rejected by argument: it would block the event loop for two syncs per shard.

**Cost.** One write to shared memory for each replica that rejoins.
