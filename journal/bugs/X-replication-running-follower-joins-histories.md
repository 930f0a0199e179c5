# X-replication: A running follower joins two histories of a reverted primary

Verdict: fixed. Test: `ConsensusTest.followerReportsAForkAtItsOwnTermAndIndexWithAnotherPosition`

Found by a model while it wrote a test for [the comparison of positions](X-recovery-restart-or-snapshot-hides-conflict.md). It is shown only with scripted messages: on real processes it takes a primary
that is reverted with its memory, undetected ([L1](L1-undetected-revert.md)), and returns before its followers' election timeout.

**Cause.** A follower compared no entry that had already matched in this term. If the primary then used those indexes again, the follower appended the new history to the old one, with no error.

**First fix.** The follower compared positions again, and stopped on a difference. That stopped the correct replicas, and an acknowledgement that reached the reverted primary first still counted for its new entries.

**Fix.** Entries are compared by [chained checksums](../chained-checksums.md). The follower keeps its log and keeps running, and the primary is deposed ([M101](M101-reverted-primary-commits-alone.md)).
