# K4: The only holders of a diverged history are overwritten without a conflict

Verdict: open. Test: `RevertedMajorityTest.replicaAcceptsNoSnapshotThatLacksItsCommitAfterManyElections`, expected to fail.

Found by reading. The simulator shows it: three replicas are reverted, hold 40 elections and purge their logs. An intact replica then accepts their history, and reports no conflict.

**Cause.** A follower compares its last commit with the primary's entries and its last 32 term starts. Neither reaches the fork.

**Why it is open.** No fix was attempted. A purge could keep the entry ids that follow each absent member's last reported index, for a comparison before a copy.
