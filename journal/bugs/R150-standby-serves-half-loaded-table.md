# R150: A standby serves a table that a dump is loading

Verdict: fixed. Test: `StandbyIT`

Found by reading, and shown on real processes by a model tester of the operator's tools. The source answered 1027, while a standby returned and exported part of the rows, and a restore to that point did not mention them.

**Cause.** A restore dropped table locks, as state of the source cluster.

**Fix.** A standby follows the source's locks. The end of a restore removes them, and names their tables in a warning.

**Cost.** If the loading router crashes, the standby refuses the table until a statement on the source has removed the expired lock.
