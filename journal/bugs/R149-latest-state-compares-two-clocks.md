# R149: The latest state depends on the clocks of two machines

Verdict: fixed. Test: `ArchiveTest.latestStateDoesNotDependOnTheClockOfTheStream`

Found by a model tester of the operator's tools, by reading. If the clock of a stopped `backup --follow` was ahead, a restore preferred its stream to a later full backup. If it was behind, the restore ignored a stream that had passed that backup.

**Cause.** `getLatestRange` compared their wall times. Positions alone do not order them either, since they repeat after restored disks.

**Fix.** A manifest records where the newest stream ended just after its cut. That stream is later only if it has advanced since then, and past the cut.

**Cost.** One more read of the head. A manifest has a trailing field, which 7db1afcd ignores; for that release's manifests, the times still decide.
