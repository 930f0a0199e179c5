# X-replication: A peer's position far in the future is trusted

Verdict: breaks no promise. Test: `FuturePositionTest.positionThatIsACenturyAheadLosesNoWrite`

Found by a model, by reading. Positions only order entries and cuts, so a jump changes no order. It ages leases and proofs, which refuses reads until they are renewed, and raises a clock alarm, which the peers refute.
The test raises a primary's or a follower's clock by 100 years under writes, and then cuts all power. Commits resume within 3 s, and the log's invariants hold.

Only authenticated members are heard, and a client's token moves no clock. A limit on the jump would be wrong: an empty node must adopt the position of a cluster of any age.
