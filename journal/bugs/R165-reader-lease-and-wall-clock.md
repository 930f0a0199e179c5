# R165: A wall clock that jumps a day ahead ends a stopped backup's log lease

Verdict: not reproduced.

A model tester's lead, by reading: `ReaderLeases` expire by position. But no wall clock moves a position. `PositionClock` advances with the monotonic clock, and only counts the wall clock's steps as missed time.
On real processes, a `backup --follow` whose wall clock was 10 minutes ahead moved no position of the cluster. No node's wall clock was stepped.

If a lease does expire, the stream reports that it has lost the log, and starts a new one with a full backup.
