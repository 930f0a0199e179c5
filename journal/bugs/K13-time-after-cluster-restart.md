# K13: `restore --to-time` is inexact for changes that were archived after a restart of the whole cluster

Verdict: partly fixed. Tests: `BackupFaultIT`; `LogDecoderTest.findsTheLastEntryBeforeARestartThatFollowsAnElection` is expected to fail

Found by a model that read the code.

**Cause.** A batch got its time from the present distance between the wall clock and the cluster's. Positions stand still while the cluster is down, so earlier changes were dated too late by that duration, and a restore omitted them.

**Fix.** A restart ends every shard's term. So the stream ends a batch at the last entry of its cursor's terms, and dates everything through it from its previous head.

**Still open.** If every shard had an election between the stream's stop and the restart, as with two restarts, the changes after the last of those elections are dated too late. The log has no wall times. Tokens are exact.

**Cost.** None. No format changes.
