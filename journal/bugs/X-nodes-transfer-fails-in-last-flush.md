# X-nodes: A state transfer that fails in its last flush keeps its files

Verdict: fixed. Test: `StateTransferTest.importThatIsCorruptedOrFillsTheDiskIsAbortedAndKeepsTheReplica`, `ReplicaCopyTest.copyThatMeetsAFullDiskFreesItsFilesAndWaitsForSpace`

A lead of a model tester: on a full disk, a transfer kept 62 MB of files and retried its flush every second. It also kept its import permit, for which the node's other replicas wait.

**Cause.** The last flush was part of the switch to the new state, which may be durable after an error, and so can only be repeated. And after a failure on a disk that was already full, the next attempt required 0 free bytes.

**Fix.** The flush is a step of its own before the switch, and its failure aborts the transfer as that of any chunk does. The next attempt requires at least 256 KiB.

**Cost.** One more step for each transfer. A disk that fills between the flush and the switch, which writes a few kilobytes, still keeps files and permit until it has space.
