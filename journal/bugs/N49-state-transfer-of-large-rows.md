# N49: The state transfer of large rows restarts without end

Verdict: fixed. Test: `ReplicaCopyTest.senderStaysWithinTheBufferOfASlowReceiver`

Found by a model tester of recovery. Two shards with rows of 16 MB sent 3,200 MB over a link of 10 MB/s, and rebuilt neither replica.

**Cause.** The window was eight chunks, and a chunk holds a whole row. All transfers to a node share a connection, which closes at 160 MiB of queued data.
The receiver's queue had the same bound: 8 transfers of 8 chunks of 20 MiB.

**Fix.** The window is also 2 MiB, and a chunk is sent only while the shared connection is writable. Checking that before the read is not enough: eight transfers
then read at once. The reproduction now sends the 448 MB once, in 53 s.

**Cost.** A large row waits for the acknowledgement of the one before it.

Replicas are now [copied as files](../copying-replicas.md), in chunks of 60 KiB whatever the rows. The copies to one node share 32 MiB of credit.
