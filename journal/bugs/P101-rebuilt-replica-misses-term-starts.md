# P101: A rebuilt replica can miss the list of term starts

Verdict: fixed. Test: `RevertedMajorityTest.replicaAcceptsNoSnapshotFromAPrimaryThatGotOneItself`

Found when the log archive changed that test's timing.

**Cause.** A snapshot erases the list, and the follower takes it from an append that continues its log. A heartbeat between the installation and the sender's notice of it names the
primary's base. The follower acknowledged that, and the primary stopped sending the list. As a later primary, the replica could not show an intact one that a reverted majority had lost
its commits, so that one accepted a snapshot instead of stopping. It takes a fault outside the model.

**Fix.** After each rewind, the primary sends the list until the follower acknowledges the entry from which it resumed.
