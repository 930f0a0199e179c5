# P602: A replica that was rebuilt from a snapshot can miss its primary's list of terms

Verdict: fixed. Test: `RevertedMajorityTest.replicaAcceptsNoSnapshotFromAPrimaryThatGotOneItself`

That test found it once the early election had changed its timing. When such a replica later led, an intact replica could not see that three others had been reverted, and accepted a snapshot instead of stopping with its data.

**Cause.** Inferred from the code, and from a trace that shows the short list. A follower adopted the list only from an append that continued its last entry. A heartbeat from before the snapshot's end does not,
and the answer to it makes the primary stop sending the list.

**Fix.** A follower whose log ends in the primary's term adopts the list from any append.
