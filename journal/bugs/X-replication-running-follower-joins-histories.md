# X-replication: A running follower joins two histories of a reverted primary

Verdict: fixed. Test: `ConsensusTest.followerStopsAtItsOwnTermAndIndexWithAnotherPosition`

Found by a model while it wrote a test for [the comparison of positions](X-recovery-restart-or-snapshot-hides-conflict.md). It is shown only with scripted messages: on real processes it takes a primary
that is reverted with its memory, undetected ([L1](L1-undetected-revert.md)), and returns before its followers' election timeout.

**Cause.** A follower compared no entry that had already matched in this term. If the primary then used those indexes again, the follower appended the new history to the old one, with no error.

**Fix.** Of the entries that have matched, the last one that an append names is compared again. The follower stops and keeps its data, as it did after a timeout or a restart.

**Cost.** An append that repeats only older entries can take one read of the log. Such a revert now stops every follower that has a replaced entry, and an operator must act.
An acknowledgement that reaches the reverted primary before the follower has seen the conflict still counts for the new entries; that is part of L1.
