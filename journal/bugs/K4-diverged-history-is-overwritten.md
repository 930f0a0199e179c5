# K4: The only holders of a diverged history are overwritten without a conflict

Verdict: partly fixed. Test: `RevertedMajorityTest.replicaAcceptsNoSnapshotThatLacksItsCommitAfterManyElections`, `RevertedMajorityTest.replicaAcceptsNoSnapshotFromAnotherBranchOfItsTerm`; `replicaWithAShortBranchAcceptsNoSnapshotFromAnotherBranchOfItsTerm` is expected to fail

Found by reading. The simulator shows it: three replicas are reverted, and purge their logs. An intact replica then accepts their snapshot, and reports no conflict.
That happened after 40 elections, and with none if the reverted primary continued its term.

**Cause.** A follower compared its last commit with the primary's entries and its last 32 term starts. Neither reached the fork.

**Fix.** Every node already knows the commit index that each peer has stored.

- A log keeps the term starts from the lowest of those on, up to 1,024.
- While a member is unreachable, each replica keeps the ids of the entries 1, 2, 4, 8 and so on after that member's index. These samples travel with the term starts.
  A returning replica finds a fork if it has another entry at a sample's index, or if a sample and its own last commit differ in their order by index and by position.
  The second test needs no entry, and holds whenever the reverted clocks have caught up with a router's or the wall clock. No true history fails either test.
- A retired replica whose term the primary no longer lists is kept, with a warning. Emptying its node ends that.

**Rejected by argument.** A marker entry at each loss of a member: a snapshot skips markers, and a list that lacks one would report a false conflict.

**What remains.** All of it needs three reverted replicas, which [L2](L2-three-restored-replicas.md) already excludes from the promises.

- A fork within one term is missed if the intact branch ends before the next sample. It is also missed if the reverted clocks never caught up and the intact replica has purged the sampled entry.
- Over 1,024 elections during one absence.
- A commit that the intact replica had not stored looks like any uncommitted entry. No fix exists for that.

**Cost.** About 25 bytes for each id, in the log, in votes and in appends to a follower that is behind. Samples need cluster version 8.
