# X-nodes: A state transfer that does not fit fills the disk every second

Verdict: fixed. Test: `ReplicaCopyTest.imageThatDoesNotFitIsNotWrittenUntilItDoes`

Found by a model's reading of the code; not shown on real processes. The primary offers the state again 1 s after a failure, and each attempt filled the receiver's disk, which stops the log of all its replicas.

**Fix.** The source lists its [files](../copying-replicas.md) with their sizes. The receiver writes nothing unless they fit beside its node's other copies and a reserve.

**Cost.** While it waits, the source makes a checkpoint once a minute to report the size.
