# F28: A rebuilt node whose wall clock is behind exits at every start

Verdict: fixed. Test: `StoredInstancesTest.unverifiedInstanceWithASlowClockRestartsAboveItsPredecessor`

Found by a model tester of the fix of F16, which caused it. Two rebuilt nodes of a site that was cut off took instance numbers from clocks that were 1 h behind, and accepted each other.
When the site returned, each took its dead predecessor's higher number for a successor's, and halted.

A number could be raised only until the first handshake. A process that meets a higher number before any of its replicas is verified now stores it, reopens its log as a new instance,
and takes a number above it once a peer has reached it at its address. An old machine that the address no longer reaches gets none.

Cost: the node reopens its log and engines once, and an unverified old machine idles instead of exiting.
