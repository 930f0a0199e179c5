# N1: A read during a shortage of descriptors erases all five replicas

Verdict: fixed. Test: `EngineErrorsTest.readThatCannotOpenATableIsNoCorruption`

Found by a model tester of durability. RocksDB opens tables on first use. One SELECT under EMFILE made a replica log "Rebuilding", the
router failed the read over, and within 1 s all five had discarded their data.

**Cause.** Every failed read was taken for corruption, on the assumption that the table was already open.

**Fix.** `EngineErrors` classifies opens, reads and writes alike: only a failed integrity check, a missing file and a media error are
corruption. A missing file counts only while its directory is still there, so moving a running node's data discards nothing. Any other
error is 9002 in a shard program, so that the read fails over (`FailedReadTest`), and elsewhere an exit that keeps the data. A read of a
retained snapshot had the same fault, and released the snapshot.

The last step of a state transfer retried every I/O error without end, although RocksDB keeps all but ENOSPC. It now exits on those (`StateTransferTest`).

**Through a restart.** Opening and reading an engine with 0 to 60 free descriptors never reported corruption, before or after the fix.
It did delete retained snapshots, which has its own file.

**Cost.** A node can exit under EMFILE where it used to rebuild.
