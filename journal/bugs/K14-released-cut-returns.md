# K14: A holder that missed a release copies the cut again

Verdict: fixed. Test: `NamedCutScenarioTest.holderThatMissedTheReleaseDropsTheCutAfterAllItsPeersHaveRestarted`

A model saw it once in a `verify` run: a released cut was listed again, with a new lease.

**Cause.** Replicas remembered releases only in memory. A holder that was down at the release, and whose peers had all restarted, could not tell that from being the last holder.

**Fix.** The primary records the release in the shard's log ([R13](R13-removal-deletes-last-cut-copy.md)). A holder drops the cut when it applies that entry, and no replica accepts its offer.

A release that finds no primary is recorded by the next one, if any running replica still remembers it.

**Cost.** A few log entries for each cut and shard, with cluster version 8.
