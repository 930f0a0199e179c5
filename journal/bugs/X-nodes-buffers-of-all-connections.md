# X-nodes: Arriving requests and queued replies end a node

Verdict: fixed. Test: `RequestBuffersTest`, `CallTest`, `HeldResultScenarioTest`

Found by a model's reading, and shown on real processes with heaps of 256 MiB. 96 connections that wrote a row of 16 MB ended three of six nodes. With 24 threads per router, 96 that read one ended five.

## Cause

Each connection had a limit, but each thread of each router has a connection. A frame was allocated whole from its header, a read ran whenever its own connection had room, and a connection kept its largest send buffer while it was busy.

## Fix

`RequestBuffers` gives a sixteenth of the heap each to arriving requests, queued replies and injected links. A request over 64 KiB reserves its frame first. Without room its connection stops reading, in order of arrival, and is not
timed out meanwhile. A result over 64 KiB that does not fit becomes 9002. The outcome of a commit is always sent. No node exited in the same runs.

A sibling: a commit passes its locks on when it is appended, and the results of the next holders wait until it is applied. They are now charged to the budget of unanswered requests. That showed only in the simulator.

## Cost

A connection that waits also delays its router thread's small requests to that node. A refused result rolls back a transaction on primaries. A send buffer over 1 MiB is allocated again for each batch.
