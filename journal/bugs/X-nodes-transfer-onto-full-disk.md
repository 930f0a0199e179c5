# X-nodes: A state transfer that does not fit fills the disk every second

Verdict: fixed. Test: `StateTransferTest.transferThatFilledTheDiskIsRepeatedOnlyWithMoreFreeSpace`

Found by a model's reading of the code; not shown on real processes. The primary offers the state again 1 s after a failure, and each attempt filled the receiver's disk, which stops the log of all its replicas.

**Fix.** After a failed attempt, the receiver writes nothing until it has a tenth more free space than that attempt had or wrote, or for 10 minutes.

**Cost.** The first attempt still fills the disk for a moment, since the offer carries no size. Each refused attempt sends up to 2 MiB and one row.
