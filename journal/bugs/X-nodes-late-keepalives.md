# X: A busy process sends its keepalives late

Verdict: fixed. Test: `NettyNetworkTest.busyLoopSendsKeepalivesBetweenItsTasks`

Found by a model that looked for the cause of [F128](F128-large-sorts-get-9001.md). In the test, a peer closed the connection of an event loop whose tasks took 850 ms each, although the timeout is 2 s.

**Cause.** A tick counts as at most 250 ms, so that a process does not blame its peers for its own pause. The same count decided when a keepalive was due, so that took three ticks, however long they were.
The keepalive was then flushed only after the loop's next task.

**Fix.** The time since the last send counts in full, and a keepalive is flushed at once. Timeouts still count ticks.

**Cost.** At most one more keepalive for each connection after a stall.
